package home

import (
	"maps"
	"os"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/member/store"
)

func TestAStateOfVersion7IsRewrittenWithAllItsDecisionsAndNotices(t *testing.T) {
	d, stored := copyOf(t, "testdata/0.6.0"), &State{}
	check(t, store.DecodeJSON(store.StateFile, must(os.ReadFile(d.Path(store.StateFile))), stored, stateVersion))
	check(t, d.Update(func(*State) error { return nil }))
	if text := string(must(os.ReadFile(d.Path(store.StateFile)))); stored.Version != 7 || !strings.Contains(text, `"version": 8`) {
		t.Errorf("version %d has become:\n%s", stored.Version, text)
	}
	s := must(d.State())
	b := s.Block("essays")
	if s.Friend("ada") == nil || s.Invitation("cy") == nil || len(b.Services) != 1 || len(b.Holders) != 1 || len(b.Links.Revoked) != 1 ||
		b.ReaderOf(must(s.Resolve("verse.wick"))) != "ben" || len(s.Choices["limit_mbit"]) != 1 {
		t.Errorf("it has %+v", s)
	}
	keys := b.exposureID(SlotKeys) // the one grant that is new
	if stored.Granted[keys] = s.Granted[keys]; s.Granted[keys] == (Notice{}) || !maps.Equal(s.Granted, stored.Granted) || len(s.Withdrawn) != len(stored.Withdrawn) {
		t.Errorf("its notices were %v, and are %v", stored.Granted, s.Granted)
	}
}
