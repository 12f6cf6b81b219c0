package holders

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/member/home"
)

// endless is the name of a file that is listed, and never comes.
const endless = "film.bin"

type hampered struct {
	*folder.Handler
	of *holder
}

func (f hampered) Tag() (string, error) {
	tag, err := f.Handler.Tag()
	time.Sleep(time.Duration(f.of.slowWalk.Load()))
	return tag, err
}

func (f hampered) ServeHolder(w http.ResponseWriter, r *http.Request) {
	if stuck := f.of.stuck.Load(); strings.HasSuffix(r.URL.Path, endless) || stuck != nil && strings.HasSuffix(r.URL.Path, *stuck) {
		<-r.Context().Done()
		return
	}
	f.Handler.ServeHolder(w, r)
}

func (h *holder) write(name, text string) {
	must(0, os.WriteFile(filepath.Join(h.folder, name), []byte(text), 0o600))
}

func (h *holder) read(name string) string {
	text, _ := os.ReadFile(filepath.Join(h.folder, name))
	return string(text)
}

func (h *holder) leads() bool { return h.Leads(&h.State().Blocks[0]) }

// servesOnly expects that for a minute a follower answers with a text, or not at all.
func (h *holder) servesOnly(want string) {
	h.m.Helper()
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
		if got := h.read("a.txt"); h.Ready() && got != want && h.read("a.txt") == got {
			h.m.Fatalf("after %v it serves %q", time.Since(began), got)
		}
	}
}

func TestAReturningFollowerTakesFromOneThatLacksALargeFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		first.m.setSplit(true)
		first.write(endless, strings.Repeat("film", 1<<20))
		first.put("later")
		time.Sleep(10 * time.Second)
		first.stop()
		second.serves("later")
		third.start().servesOnly("later")
		second.stop()
		third.serves("later")
	})
}

func TestAReturningFollowerLeavesReadersToOneThatCannotBeCopied(t *testing.T) {
	for name, hamper := range map[string]func(*holder){
		"damaged": func(h *holder) { h.write("b.txt", "with a note") },
		"slow":    func(h *holder) { h.slowWalk.Store(int64(time.Hour)) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				first, second, third := threeWithOneAway(t)
				first.m.setSplit(true)
				first.put("later")
				first.write("b.txt", "another")
				second.serves("later")
				first.stop()
				hamper(second)
				second.serves("later")
				third.start().servesOnly("later")
				second.serves("later")
				second.slowWalk.Store(0)
				second.stop()
				if time.Sleep(8 * time.Second); !third.Ready() {
					t.Error("it leaves readers to a holder that is gone")
				}
				third.stop()
				time.Sleep(time.Hour) // for the walk to end
			})
		})
	}
}

func TestLooksThatMissTheFollowerAheadLetNoOldFileOut(t *testing.T) {
	withAndWithoutFloors(t, func(t *testing.T, split bool) {
		first, second, third := threeWithOneAway(t)
		first.m.setSplit(split)
		first.put("later")
		first.write("b.txt", "another")
		second.serves("later")
		first.stop()
		second.write("b.txt", "with a note")
		third.start().servesOnly("later")
		third.m.mu.Lock()
		third.misled = third.m.lookSize()
		third.m.mu.Unlock()
		third.servesOnly("later")
	})
}

// lookSize runs under the mesh's lock.
func (m *mesh) lookSize() int { return len(m.up[0].state.Blocks[0].Holders) + 1 }

func TestALoneFollowerYieldsAtOnceToOneThatReturnsWithLaterFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		first.m.setSplit(true)
		first.put("later")
		second.serves("later")
		first.stop()
		second.stop()
		third.start().serves("one")
		time.Sleep(3 * time.Hour)
		for looked := third.visits.Load(); third.visits.Load() == looked; { // its next look is then a minute away
			time.Sleep(time.Second)
		}
		second.start()
		time.Sleep(time.Second)
		third.servesOnly("later")
		third.serves("later")
	})
}

func TestOnlyTheBestFollowerStandsInForALostFolder(t *testing.T) {
	withAndWithoutFloors(t, func(t *testing.T, split bool) {
		first, second, third := threeWithOneAway(t)
		first.m.setSplit(split)
		first.put("later")
		second.serves("later")
		must(0, os.Rename(first.folder, first.folder+"-away"))
		second.serves("later")
		third.start().servesOnly("later")
		if third.serves("later"); first.leads() {
			t.Error("the first holder takes visitors that it must refuse")
		}
		must(0, os.Rename(first.folder+"-away", first.folder))
		first.put("the last")
		if third.serves("the last"); !first.leads() {
			t.Error("the first holder does not serve again")
		}
	})
}

func TestInStepIsNeverSaidOfAFollowerThatLacksAChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		first.slowWalk.Store(int64(tagWait / 4))
		second.serves("one")
		for _, text := range []string{"second", "the third", "and the fourth"} {
			first.put(text)
			for !Followers(t.Context(), first.Sites(first.Block))[0].InStep {
				time.Sleep(100 * time.Millisecond)
			}
			if got := second.read("a.txt"); got != text {
				t.Errorf("it is in step with %q, not %q", got, text)
			}
		}
		second.stop()
		time.Sleep(tagWait)
	})
}

func TestInStepIsNeverSaidOfAFollowerThatMayHaveAChangeWhichWasUndone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		first.onlyFiles.Store(true) // so its last word stays the same
		first.write("b.txt", "by mistake")
		for second.read("b.txt") == "" {
			time.Sleep(100 * time.Millisecond)
		}
		must(0, os.Remove(filepath.Join(first.folder, "b.txt")))
		if time.Sleep(time.Millisecond); Followers(t.Context(), first.Sites(first.Block))[0].InStep {
			t.Error("it is in step with a file that was deleted")
		}
	})
}

func (h *holder) addReader(name string) {
	must(0, h.Update(func(s *home.State) error {
		_, err := s.Blocks[0].AddReader(name, home.Mesh{})
		return err
	}))
}

func TestAFollowerThatCannotStoreLinksServesOnlyIfNobodyElseDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.readOnly.Store(true)
		first.stop()
		second.serves("one")
		first.addReader("ada")
		first.put("later")
		first.start()
		time.Sleep(longestLag)
		if second.servesOnly("later"); second.describe().Problem == "" {
			t.Error("it names no problem")
		}

		must(0, os.Rename(first.folder, first.folder+"-away"))
		second.waits()
		second.Confirm()
		for range 4 {
			second.serves("one")
		}
		must(0, os.Rename(first.folder+"-away", first.folder))
		second.readOnly.Store(false)
		second.serves("later")
	})
}

func TestAReturningFollowerTriesThreePicksForEachHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		first.stop()
		second.stop()
		third.picked = [256]bool{}
		third.start().serves("one")
		third.stop()
		longest, run := 0, 0
		for _, picked := range third.picked {
			if run++; !picked {
				run = 0
			}
			longest = max(longest, run)
		}
		if longest < 3*int(third.picks()) {
			t.Errorf("it has tried only %d picks in a row", longest)
		}
	})
}
