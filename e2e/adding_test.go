package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/cli"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/memhost"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/sealed"
)

const onlyOnThisDisk = "only on this disk"

// said runs a command that must succeed, in virtual time, and returns what it says beside its result.
func (w *world) said(r *localmesh.Router, args ...string) string {
	w.Helper()
	return w.saidWith(0, r, args...)
}

func (w *world) saidWith(want int, r *localmesh.Router, args ...string) string {
	w.Helper()
	var out, said strings.Builder
	if status := cli.Run(w.ctx, w.host.(*memhost.Host).Network(), &out, &said, append([]string{"--dir", r.Dir}, args...)); status != want {
		w.Fatalf("wick %v exits with %d: %s", args, status, &said)
	}
	return said.String()
}

func TestAnOldDiskGetsBackWhatWasAddedJustBeforeAKill(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for command, shown := range map[string][2]string{
		"set limit_mbit 50":                 {"set limit_mbit", "= 50"},
		"link add essays ada":               {"link list", `ada \(paused\)`},
		"serve essays 81 FOLDER":            {"status", `port 81 .*, paused`},
		"publish FOLDER --as poems":         {"status", `The site poems is not on this router`},
		"second-router invite essays attic": {"status", `attic .*, paused`},
		"friend add later CARD":             {"status", `later +paused`},
		"invite guest --at 192.0.2.1:7":     {"status", `A later invitation for guest`},
		"nickname add verse MAIN":           {"status", `words\s+from\s+r1`},
	} {
		inVirtualTimeAs(t, command, func(t testing.TB) {
			w := newWorld(t, 3, [][2]int{{0, 1}})
			owner, later := w.mesh[0], w.mesh[2]
			e := w.publishEssays(owner)
			w.run(later, "friend", "add", "owner", w.run(owner, "card")) // so that it is up at once, and unknown to the old disk
			putBack := w.copyDisk(owner)
			w.steadyPace()
			args, began := filled(command, strings.NewReplacer("FOLDER", e.folder, "MAIN", e.main, "CARD", w.run(later, "card")).Replace), time.Now()
			if said := w.said(owner, args...); strings.Contains(said, onlyOnThisDisk) || time.Since(began) > 21*time.Second { // four pages, and the gap after them
				t.Errorf("after %v it says %q", time.Since(began), said)
			}
			putBack()
			w.shows(owner, shown[0], shown[1])
		})
	}
}

func TestACommandSaysAtOnceThatWhatItAddsIsOnlyOnThisDisk(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for reason, mishap := range map[string]func(w *world, owner, friend *localmesh.Router){
		"not running":     func(_ *world, owner, _ *localmesh.Router) { owner.Kill() },
		"no friend is up": func(_ *world, _, friend *localmesh.Router) { friend.Kill() },
		"costly line": func(w *world, _, friend *localmesh.Router) {
			w.run(friend, "set", "monthly_gb", "2")
			time.Sleep(10 * time.Second)
		},
		"no room": func(w *world, owner, _ *localmesh.Router) {
			folder := filepath.Join(w.TempDir(), strings.Repeat(strings.Repeat("x", 99)+"/", sealed.PageSize/100))
			w.check(os.MkdirAll(folder, 0o700))
			w.saidWith(3, owner, "publish", folder, "--as", "essays")
		},
		"can write to their disk": func(w *world, _, friend *localmesh.Router) {
			w.check(os.RemoveAll(filepath.Join(friend.Dir, "sealed")))
			w.write(filepath.Join(friend.Dir, "sealed"), "no folder")
		},
	} {
		inVirtualTimeAs(t, reason, func(t testing.TB) {
			w, owner, friend := newPair(t)
			w.run(owner, "set", "limit_mbit", "60")
			mishap(w, owner, friend)
			for range 2 { // a repeat adds nothing, and is no safer
				began := time.Now()
				status := map[string]int{"no room": 3}[reason] // which no wait mends
				if said := w.saidWith(status, owner, "set", "limit_mbit", "50"); !strings.Contains(said, onlyOnThisDisk) || !strings.Contains(said, reason) || time.Since(began) > 5*time.Second {
					t.Errorf("after %v it says %q", time.Since(began), said)
				}
			}
		})
	}
}

func TestAFriendWhoAnswersNoPageHoldsUpNoCommand(t *testing.T) {
	long.Test(t)
	for name, hears := range map[string]func([]byte) bool{
		"nothing": func([]byte) bool { return false },
		"no page": func(message []byte) bool { return sealed.ReadPage(message) == nil },
	} {
		inVirtualTimeAs(t, name, func(t testing.TB) {
			w := newWorld(t, 3, [][2]int{{0, 1}})
			owner, deaf := w.mesh[0], w.mesh[2]
			deaf.Kill()
			w.host.(*memhost.Host).Configure = func(_ string, config *node.Config) {
				receive := config.Sealed
				config.Sealed = func(in node.Sequence, message []byte) {
					if hears(message) {
						receive(in, message)
					}
				}
			}
			w.check(deaf.Start(w.ctx))
			w.check(localmesh.Befriend(w.ctx, owner, deaf))
			w.shows(owner, "friend list", deaf.Name+" +up")
			began := time.Now()
			if said := w.said(owner, "set", "limit_mbit", "50"); said != "" {
				t.Errorf("after %v it says %q", time.Since(began), said)
			}
		})
	}
}

func TestAPageCountsOnlyAtAFriendWhomAnOldDiskWouldAsk(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w := newWorld(t, 3, [][2]int{{0, 1}, {1, 2}})
		owner, old, later := w.mesh[0], w.mesh[1], w.mesh[2]
		w.publishEssays(owner)
		old.Kill()
		w.check(localmesh.Befriend(w.ctx, owner, later))
		w.shows(owner, "friend list", later.Name+" +up", old.Name+" +down")
		if said := w.said(owner, "link", "add", "essays", "dora"); !strings.Contains(said, onlyOnThisDisk) {
			t.Errorf("it says %q", said)
		}
		w.check(old.Start(w.ctx))
		time.Sleep(time.Minute)
		old.Kill()
		owner.Kill()
		w.check(owner.Start(w.ctx))
		w.shows(owner, "friend list", later.Name+" +up")
		if said := w.said(owner, "set", "limit_mbit", "50"); strings.Contains(said, onlyOnThisDisk) {
			t.Errorf("once the old friend has known of the new one, it says %q", said)
		}
	})
}

// restartWithSites gives the first router so many sites with a folder each, whose paths have about so many letters.
func (w *world) restartWithSites(t testing.TB, sites, letters int) *home.Dir {
	owner, folder := w.mesh[0], t.TempDir()
	folder = filepath.Join(folder[:min(len(folder), 24)], strings.Repeat("x", letters-24))
	owner.Kill()
	dir, err := home.Open(owner.Dir)
	w.check(err)
	w.check(dir.UpdateOwner("local", func(o home.Owner) error {
		for n := range sites {
			w.check(o.Mint(fmt.Sprint("site-", n), home.AsBefore))
			o.State.Blocks[n].Publish(home.Service{Port: 80, Folder: filepath.Join(folder, fmt.Sprint(n)), Listed: true})
		}
		return nil
	}))
	w.check(owner.Start(w.ctx))
	w.check(owner.Await(w.ctx, func(s control.Status) bool { return s.CaughtUp }))
	return dir
}

// expect300SitesBack adds a reader once the pages have had their time, and puts the disk from before all sites back.
func (w *world) expect300SitesBack(t testing.TB, dir *home.Dir, putBack func()) {
	time.Sleep(3 * time.Minute)
	if said := w.said(w.mesh[0], "link", "add", "site-7", "dora"); strings.Contains(said, onlyOnThisDisk) {
		t.Fatalf("it says %q", said)
	}
	putBack()
	time.Sleep(30 * time.Second)
	state, err := dir.State()
	if w.check(err); len(state.Recalled.Waiting) != 2*300+1 {
		t.Errorf("%d sites, ports and readers have returned", len(state.Recalled.Waiting))
	}
}

func TestFriendsKeepAllThatAnOwnerOf300SitesAdds(t *testing.T) {
	long.Heavy(t)
	inVirtualTime(t, func(t testing.TB) {
		w := newWorld(t, 3, [][2]int{{0, 1}, {0, 2}, {1, 2}})
		w.lastFor(10 * time.Minute)
		putBack := w.copyDisk(w.mesh[0])
		dir, began := w.restartWithSites(t, 300, 24), time.Now()
		if said := w.said(w.mesh[0], "set", "limit_mbit", "50"); !strings.Contains(said, "takes the router about") || time.Since(began) > 5*time.Second {
			t.Errorf("behind all those, after %v it says %q", time.Since(began), said)
		}
		w.expect300SitesBack(t, dir, putBack)
	})
}

func TestAnOnlyFriendKeepsAllThatAnOwnerOf300SitesAdds(t *testing.T) {
	long.Heavy(t)
	inVirtualTime(t, func(t testing.TB) {
		w := newWorld(t, 3, [][2]int{{0, 1}, {1, 2}})
		w.lastFor(10 * time.Minute)
		putBack := w.copyDisk(w.mesh[0])
		w.expect300SitesBack(t, w.restartWithSites(t, 300, 24), putBack)
	})
}

func TestAnAdditionThatFriendsHaveNoRoomForIsNoSuccess(t *testing.T) {
	long.Heavy(t)
	inVirtualTime(t, func(t testing.TB) {
		w := newWorld(t, 3, [][2]int{{0, 1}, {1, 2}})
		w.restartWithSites(t, 260, 250)
		if said := w.saidWith(3, w.mesh[0], "link", "add", "site-7", "dora"); !strings.Contains(said, onlyOnThisDisk) {
			t.Errorf("it says %q", said)
		}
		w.run(w.mesh[0], "link", "remove", "site-7", "dora")
	})
}
