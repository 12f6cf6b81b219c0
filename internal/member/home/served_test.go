package home

import (
	"os"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/member/store"
)

func TestARestoredBlockOfAnEarlierReleaseCountsAsServed(t *testing.T) {
	d := granting(t)
	alter(t, d, func(_ *State, b *Block) { b.Copied = true })
	untried := func() bool {
		s := must(d.State())
		return s.Untried(s.Block("essays"))
	}
	if !untried() {
		t.Fatal("this release's counts as served before it is")
	}
	put(t, d, store.StateFile, strings.Replace(string(must(os.ReadFile(d.Path(store.StateFile)))), `"version": 9`, `"version": 4`, 1))
	if alter(t, d, func(s *State, _ *Block) { s.Nicknames = nil }); untried() {
		t.Error("a rekey would spare its ports")
	}
}
