package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
)

// versionAt returns what a reader gets of the essay within 30 s, or "".
func (e *essays) versionAt(reader *localmesh.Router) string {
	soon, cancel := context.WithTimeout(e.ctx, 30*time.Second)
	defer cancel()
	got, err := reader.Forgetful().Get(soon, "socks5h", "http://"+e.main+"/lamps.txt")
	if err != nil {
		return ""
	}
	return string(got)
}

// Two groups of routers are joined by one more, which fails. The edit comes at that very moment.
func TestNoSplitYieldsTwoVersions(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, sizes := range [][2]int{{2, 3}, {3, 2}, {4, 4}, {4, 13}, {13, 4}, {9, 9}} {
		for _, away := range []bool{false, true} {
			inVirtualTimeAs(t, fmt.Sprint(sizes, " follower away: ", away), func(t testing.TB) {
				bridge := sizes[0]
				var links [][2]int
				for i := range sizes[0] + sizes[1] {
					links = append(links, [2]int{i, i + 1})
					if i > bridge+1 && i < sizes[0]+sizes[1] || i > 0 && i+1 < bridge {
						links = append(links, [2]int{i - 1, i + 1})
					}
				}
				w := newWorld(t, sizes[0]+1+sizes[1], links)
				w.ctx = t.Context() // the world's own is too short
				first, second := w.mesh[0], w.mesh[len(w.mesh)-1]
				e := w.publishEssays(first)
				e.invite(first, second)
				time.Sleep(30 * time.Second)
				if away {
					second.Kill()
					time.Sleep(30 * time.Second)
				}
				w.mesh[bridge].Kill()
				e.put("lamps.txt", "On lamps, corrected")
				if away {
					w.check(second.Start(w.ctx))
				}
				got := []string{e.versionAt(w.mesh[1]), e.versionAt(w.mesh[len(w.mesh)-2])}
				if t.Logf("the two sides get %q", got); !slices.Contains(got, "") {
					t.Error("both are served")
				} else if sizes[0] > 2*sizes[1] && got[0] != "On lamps, corrected" || sizes[1] > 2*sizes[0] && got[1] != "On lamps" {
					t.Error("the much larger side is not served")
				}
				w.check(w.mesh[bridge].Start(w.ctx))
				time.Sleep(time.Minute)
				first.Kill()
				w.reads(w.mesh[len(w.mesh)-2], e.main, "lamps.txt", "On lamps, corrected")
			})
		}
	}
}

// Of three routers, the one that is no holder has the only other copy of the signpost, and loses it.
func TestAnArbiterOnAnOldDiskLetsNoFollowerServe(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for loss, prepare := range map[string]func(*world, *localmesh.Router) func(){
		"a copy": (*world).copyDisk,
		"no records": func(w *world, r *localmesh.Router) func() {
			return func() {
				r.Kill()
				w.check(os.Remove(filepath.Join(r.Dir, "claims.db")))
				w.check(r.Start(w.ctx))
			}
		},
	} {
		inVirtualTimeAs(t, loss, func(t testing.TB) {
			w := newWorld(t, 3, localmesh.Ring(3, 1))
			w.ctx = t.Context()
			first, second, arbiter := w.mesh[0], w.mesh[1], w.mesh[2]
			e := w.publishEssays(first)
			e.invite(first, second)
			time.Sleep(30 * time.Second)
			putBack := prepare(w, arbiter)
			second.Kill()
			time.Sleep(30 * time.Second)
			e.put("lamps.txt", "On lamps, corrected")
			w.reads(arbiter, e.main, "lamps.txt", "On lamps, corrected")
			first.Kill()
			putBack()
			w.check(second.Start(w.ctx))
			time.Sleep(time.Minute)
			if got := e.versionAt(arbiter); got != "" {
				t.Errorf("the reader gets %q", got)
			}
			// Once the arbiter has heard all its friends, it counts again.
			w.check(first.Start(w.ctx))
			time.Sleep(time.Minute)
			first.Kill()
			w.reads(arbiter, e.main, "lamps.txt", "On lamps, corrected")
		})
	}
}

func TestBothMembersAreToldWhenArbitersHoldThemBack(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 9)
		w.ctx = t.Context()
		second, reader, e := w.mesh[2], w.mesh[1], w.publishEssays(first)
		e.invite(first, second)
		time.Sleep(30 * time.Second)
		w.mesh[2:].Kill()
		e.put("lamps.txt", "On lamps, corrected")
		for _, c := range []struct {
			holder     *localmesh.Router
			says, then string
		}{{first, "Readers cannot get your latest changes to essays", "On lamps, corrected"}, {second, "most of the mesh's steadiest routers", "On lamps"}} {
			got := e.versionAt(reader)
			for _, command := range []string{"status", "doctor"} {
				if out, err := c.holder.Output(w.ctx, command); got != "" || !strings.Contains(strings.Join(strings.Fields(fmt.Sprint(out, err)), " "), c.says) {
					t.Errorf("the reader gets %q, and %s says %s, %v", got, command, out, err)
				}
			}
			w.run(c.holder, "confirm", "essays")
			w.reads(reader, e.main, "lamps.txt", c.then)
			if c.holder == first {
				first.Kill()
				inMemory(reader).CutOff(true) // so that no friend keeps the signpost for the follower
				reader = w.mesh[3]
				w.check(reader.Start(w.ctx))
				w.check(second.Start(w.ctx))
				time.Sleep(time.Minute)
			}
		}
	})
}

// Each router starts at night, when two thirds of those that it remembers are off.
func TestMembersCanDoEverythingAtNight(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, _ := newRing(t, 18)
		w.ctx = t.Context()
		awake, e := w.mesh[:6], w.publishEssays(owner)
		ben := w.run(owner, "link", "add", "essays", "ben")
		time.Sleep(30 * time.Second)
		w.mesh.Kill()
		w.check(awake.Each(func(r *localmesh.Router) error { return r.Start(w.ctx) }))
		reader, second := awake[3], awake[4]
		w.reads(reader, ben, "lamps.txt", "On lamps")
		w.run(owner, "link", "remove", "essays", "ben")
		w.opensNothing(reader, ben)
		w.run(owner, "rekey", "essays")
		w.run(owner, "claim", "poems")
		w.run(owner, "friend", "remove", w.mesh[17].Name)
		e.invite(owner, second)
		e.put("lamps.txt", "On lamps, corrected")
		w.inStep(owner, second)
		time.Sleep(10 * time.Second)
		owner.Kill()
		time.Sleep(time.Minute)
		w.reads(reader, e.main, "lamps.txt", "On lamps, corrected")
	})
}
