package replica

import (
	"errors"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAFollowerCountsItsFormerArbitersWhileAnotherCouldGiveThemToAnOldDisk(t *testing.T) {
	story := "2; crash 1, 2s; other doors last longer, 500ms; split 2 off with 11100, 2s; restore 0 with its folder, 3 events; restart 1, a record; edit a, 1 events"
	if w := parseStory(t, story).play(); w.broken != "" {
		t.Errorf("%s is broken: %s", w.broken, w.detail)
	}
}

func TestAnUnnoticedSnapshotCountsAFollowersPresentArbiters(t *testing.T) {
	var breach error
	if w := parseStory(t, "1; other doors last longer, 16s; split 1 off with 11100, 8 events; snapshot of 0, 500ms; edit a, 3 events").play(); w.broken != "" {
		breach = errors.New(w.detail)
	}
	knownbug.Expect(t, "unnoticed-snapshot-counts-old-arbiters", breach)
}
