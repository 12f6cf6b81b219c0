package holders

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestInStepIsTrueAfterOneSlowWalkAndStillSaidOfALargeFolder(t *testing.T) {
	for _, staysSlow := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			first := newFirst(t)
			second := first.invite()
			second.serves("one")
			inStep := func() bool { return Followers(t.Context(), first.Sites(first.Block))[0].InStep }
			awaitStep := func() {
				for began := time.Now(); !inStep(); time.Sleep(100 * time.Millisecond) {
					if time.Since(began) > time.Minute {
						t.Fatalf("the walks stay slow: %v, and it is never in step", staysSlow)
					}
				}
			}
			awaitStep()
			time.Sleep(time.Millisecond)
			first.slowWalk.Store(int64(2 * tagWait))
			if inStep(); !staysSlow {
				first.slowWalk.Store(0)
			}
			time.Sleep(2 * tagWait)
			first.put("later")
			if awaitStep(); !staysSlow && second.read("a.txt") != "later" {
				t.Errorf("it is in step with %q", second.read("a.txt"))
			}
			second.stop()
			time.Sleep(3 * tagWait)
		})
	}
}
