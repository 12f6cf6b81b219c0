package daemon

import (
	"os"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
)

func TestOnlyAFileOfClaimsThatWasEmptiedCountsAsLost(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t *testing.T) {
		dir := newDir(t)
		start(t, dir, Options{}).stop()
		for _, want := range []int32{diskPresent, diskLostRecords} {
			r := start(t, dir, Options{})
			if r.stop(); r.diskState.Load() != want {
				t.Errorf("the disk's state is %d, and not %d", r.diskState.Load(), want)
			}
			check(t, os.Truncate(dir.Path(archiveFile), 0))
		}
	})
}
