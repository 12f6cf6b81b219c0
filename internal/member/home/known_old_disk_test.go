package home

import (
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
)

// Its member has no phrase that was never stored.
func TestAnOldDiskGetsBackASecretLink(t *testing.T) {
	d := granting(t)
	old := copyOf(t, d.Path(""))
	alter(t, d, func(s *State, _ *Block) {
		s.Nicknames = append(s.Nicknames, Nickname{Name: "gazette", Host: claim.BlockKey{1}.MainLink(network).Host()})
	})
	must(old.Recall(Key{1}, itemsOf(d), meshOf(d)))
	knownbug.Expect(t, "old-disk-loses-secret-links", breachIf(len(must(old.State()).Nicknames) == 0, "the link is gone"))
}
