package holders

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func TestAReturningFollowerTakesFromOneThatLacksALargeFile(t *testing.T) {
	play(t, func(t *testing.T) {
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
	long.Test(t)
	for name, hamper := range map[string]func(*holder){
		"damaged": func(h *holder) { h.write("b.txt", "with a note") },
		"slow":    func(h *holder) { h.slowWalk.Store(int64(time.Hour)) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(t *testing.T) {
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
				time.Sleep(8 * time.Second)
				if !third.takesVisitors() {
					t.Error("it leaves readers to a holder that is gone")
				}
				third.stop()
				time.Sleep(time.Hour) // for the walk to end
			})
		})
	}
}

func TestLooksThatMissTheFollowerAheadLetNoOldFileOut(t *testing.T) {
	long.Test(t)
	withAndWithoutSignposts(t, func(t *testing.T, split bool) {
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
	long.Test(t)
	play(t, func(t *testing.T) {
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
	long.Test(t)
	withAndWithoutSignposts(t, func(t *testing.T, split bool) {
		first, second, third := threeWithOneAway(t)
		first.m.setSplit(split)
		first.put("later")
		second.serves("later")
		must(0, os.Rename(first.folder, first.folder+"-away"))
		second.serves("later")
		third.start().servesOnly("later")
		third.serves("later")
		if first.takesVisitors() {
			t.Error("the first holder takes visitors that it must refuse")
		}
		must(0, os.Rename(first.folder+"-away", first.folder))
		first.put("the last")
		third.serves("the last")
		if !first.takesVisitors() {
			t.Error("the first holder does not serve again")
		}
	})
}

func TestInStepIsNeverSaidOfAFollowerThatLacksAChange(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		first.slowWalk.Store(int64(time.Second / 4))
		second.serves("one")
		for _, text := range []string{"second", "the third", "and the fourth"} {
			first.put(text)
			for !first.inStep() {
				time.Sleep(100 * time.Millisecond)
			}
			if got := second.read("a.txt"); got != text {
				t.Errorf("it is in step with %q, not %q", got, text)
			}
		}
		second.stop()
		time.Sleep(time.Second)
	})
}

func TestInStepIsNeverSaidOfAFollowerThatMayHaveAChangeWhichWasUndone(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		first.write("b.txt", "by mistake")
		for second.read("b.txt") == "" {
			time.Sleep(100 * time.Millisecond)
		}
		second.silent.Store(true) // so its last word stays the same
		must(0, os.Remove(filepath.Join(first.folder, "b.txt")))
		time.Sleep(time.Millisecond)
		if first.inStep() {
			t.Error("it is in step with a file that was deleted")
		}
	})
}

func TestAFollowerThatCannotStoreLinksStillFollowsTheFiles(t *testing.T) {
	play(t, func(t *testing.T) {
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
		second.servesOnly("later")
		if second.describe().Problem == "" {
			t.Error("it names no problem")
		}

		must(0, os.Rename(first.folder, first.folder+"-away"))
		for range 4 {
			second.serves("later")
		}
		must(0, os.Rename(first.folder+"-away", first.folder))
		second.readOnly.Store(false)
		second.serves("later")
		if len(second.block().Links.Readers) != 1 || !first.inStep() {
			t.Error("it does not take the links once it can")
		}
	})
}

func TestAReturningFollowerTriesThreePicksForEachHolder(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		first.stop()
		second.stop()
		third.picked = [256]bool{}
		third.start().serves("one")
		third.stop()
		longest, run := 0, 0
		for _, picked := range third.picked {
			run++
			if !picked {
				run = 0
			}
			longest = max(longest, run)
		}
		if longest < 3*int(third.picks()) {
			t.Errorf("it has tried only %d picks in a row", longest)
		}
	})
}

func TestThreeFollowersKeepAPageUpWhoseEditNoneHasCopied(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		fourth := first.invite()
		fourth.serves("one")
		first.stuck.Store(new("a.txt"))
		first.put("later")
		first.stamp()
		third.start().until(third.takesVisitors)
		first.stop()
		for range 3 {
			time.Sleep(longestLag)
			for i, h := range []*holder{second, third, fourth} {
				if got := h.shows("a.txt"); got != "one" {
					t.Errorf("follower %d shows %q", i+1, got)
				}
			}
		}
	})
}
