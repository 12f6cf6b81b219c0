package holders

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/long"
)

func TestInStepIsTrueAfterOneSlowWalkAndStillSaidOfALargeFolder(t *testing.T) {
	for _, staysSlow := range []bool{false, true} {
		play(t, func(t *testing.T) {
			first := newFirst(t)
			second := first.invite()
			second.serves("one")
			inStep := func() bool { return first.inStep() }
			awaitStep := func() {
				for began := time.Now(); !inStep(); time.Sleep(100 * time.Millisecond) {
					if time.Since(began) > time.Minute {
						t.Fatalf("the walks stay slow: %v, and it is never in step", staysSlow)
					}
				}
			}
			awaitStep()
			time.Sleep(time.Millisecond)
			first.slowWalk.Store(int64(2 * time.Second))
			inStep()
			if !staysSlow {
				first.slowWalk.Store(0)
			}
			time.Sleep(2 * time.Second)
			first.put("later")
			awaitStep()
			if !staysSlow && second.read("a.txt") != "later" {
				t.Errorf("it is in step with %q", second.read("a.txt"))
			}
			second.stop()
			time.Sleep(3 * time.Second)
		})
	}
}

// Hashing takes no virtual time, so slow walks stand in for those that wait for a hash.
func TestInStepIsTrueAfterALargeFileWasHashed(t *testing.T) {
	const hashWait = 2 * time.Second
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		inStep := func() bool { return first.inStep() }
		first.slowWalk.Store(int64(hashWait))
		for range 3 {
			time.Sleep(time.Millisecond)
			inStep()
			time.Sleep(hashWait)
		}
		first.slowWalk.Store(0)
		time.Sleep(10 * time.Second)
		synctest.Wait()
		first.put("later")
		if inStep() && second.read("a.txt") != "later" {
			t.Errorf("it is in step with %q", second.read("a.txt"))
		}
	})
}

func TestAFollowerIsNotInStepByAnEarlierScan(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		first.write("b.txt", "to be withdrawn")
		second := first.invite()
		second.serves("one")
		if !first.inStep() || !second.describe().InStep {
			t.Fatal("it is not in step")
		}
		first.remove("b.txt")
		if second.describe().InStep && second.shows("b.txt") != denied {
			t.Error("it says that it is in step, and serves a deleted page")
		}
		second.serves("one")
		first.slowWalk.Store(int64(2 * scanWait))
		if there, here := first.Followers(t.Context())[0].Step, second.describe().Step; there != control.Checking || here != control.Checking {
			t.Errorf("the first holder says %q, and the follower %q", there, here)
		}
	})
}

func TestAFirstCopyNamesNoProblem(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first := newFirst(t)
		for i := range 40 {
			first.write(fmt.Sprint(i, ".bin"), strings.Repeat(fmt.Sprint(i), 300_000))
		}
		first.invite().serves("one")
		third := first.invite()
		for f := third.describe(); !f.InStep; f = third.describe() {
			if f.Problem != "" || f.Copied && len(siteIn(third.folder)) < 41 {
				t.Fatalf("it is %+v", f)
			}
			time.Sleep(50 * time.Millisecond)
		}
	})
}

func TestAFollowerSaysThatItPreparesOnlyUntilItHasComparedItsCopy(t *testing.T) {
	play(t, func(t *testing.T) {
		second, prepared := newFirst(t).invite(), false
		for range 100 {
			time.Sleep(50 * time.Millisecond)
			prepared = prepared || second.describe().Preparing
		}
		second.serves("one")
		if f := second.describe(); !prepared || f.Preparing {
			t.Errorf("it has said so: %v, and is %+v", prepared, f)
		}
	})
}
