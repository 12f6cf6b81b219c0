package replica

import (
	"errors"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAnOldDiskThatOneFollowerHasConfirmedCountsTheOthersPresentArbiters(t *testing.T) {
	var breach error
	if w := parseStory(t, "2; other doors last longer, 8 events; edit b, 2s; split 2 off with 11001, 10s; edit a, 30s; restore 0 with its folder, 500ms").play(); w.broken != "" {
		breach = errors.New(w.detail)
	}
	knownbug.Expect(t, "confirmed-old-disk-counts-old-arbiters", breach)
}
