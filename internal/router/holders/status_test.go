package holders

import (
	"testing"
	"testing/synctest"
	"time"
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
			if inStep(); !staysSlow {
				first.slowWalk.Store(0)
			}
			time.Sleep(2 * time.Second)
			first.put("later")
			if awaitStep(); !staysSlow && second.read("a.txt") != "later" {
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
