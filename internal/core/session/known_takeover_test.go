package session

import (
	"fmt"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestADownloadThatHasMovedCanMoveBack(t *testing.T) {
	r, all, s, _ := twoHolders(TCP)
	first, answer := all[0], webAnswer("10:00:00", 1)
	all[0] = nil
	r.breakPaths()
	r.step(2 * second)
	r.give(r.accepted[1], answer[:9000])
	all[0], all[1] = first, nil
	r.breakPaths()
	var breach error
	if r.step(30 * second); !s.attached() && len(r.accepted) == 2 {
		breach = fmt.Errorf("30 s after its second holder was lost, the stream still waits with %d bytes", s.in.Len())
	}
	knownbug.Expect(t, "second-outage-is-not-taken-over", breach)
}
