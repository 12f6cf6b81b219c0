package holders

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAFollowerThatNoFloorReachesServesNoOldFile(t *testing.T) {
	var breach error
	synctest.Test(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		first.m.setSplit(true)
		first.put("later")
		second.serves("later")
		first.stop()
		second.stop()
		third.start()
		if time.Sleep(time.Minute); third.Ready() && third.read("a.txt") != "later" {
			breach = fmt.Errorf("it serves %q", third.read("a.txt"))
		}
	})
	knownbug.Expect(t, "follower-alone-serves-old-files", breach)
}
