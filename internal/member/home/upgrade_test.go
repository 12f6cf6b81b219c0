package home

import (
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/store"
)

func TestAStateOfVersion7IsRewrittenWithAllItsDecisionsAndNotices(t *testing.T) {
	d, stored := copyOf(t, "testdata/0.6.0"), &State{}
	check(t, store.DecodeJSON(store.StateFile, must(os.ReadFile(d.Path(store.StateFile))), stored, stateVersion))
	check(t, d.Update(func(*State) error { return nil }))
	if text := string(must(os.ReadFile(d.Path(store.StateFile)))); stored.Version != 7 || !strings.Contains(text, `"version": 9`) {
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

func TestAStateOfVersion8IsRewrittenWithOnlyItsVersionChanged(t *testing.T) {
	d, stored := copyOf(t, "testdata/0.7.0"), &State{}
	check(t, store.DecodeJSON(store.StateFile, must(os.ReadFile(d.Path(store.StateFile))), stored, stateVersion))
	check(t, d.Update(func(*State) error { return nil }))
	s := must(d.State())
	if stored.Version != 8 || s.Version != 9 || len(stored.Granted) == 0 {
		t.Errorf("version %d has become %d", stored.Version, s.Version)
	}
	if stored.Version, stored.Unchecked = s.Version, s.Unchecked; !reflect.DeepEqual(s, stored) {
		t.Errorf("it was %+v, and is %+v", stored, s)
	}
	if h := d.Histories(); h.Version != 1 || len(h.Marks) == 0 || !slices.Equal(h.After(must(d.Config())).Items(), h.Items()) {
		t.Errorf("its histories are %+v", h)
	}
}

// That release took each of these back by a notice of its own, and left the port's as it was.
func TestAnOptionThatRelease07HasTakenBackStaysSo(t *testing.T) {
	for _, option := range []string{"insist", "show link"} {
		d := copyOf(t, "testdata/0.7.0")
		before := must(d.State())
		b := before.Block("essays")
		port := *find(b.Services, func(s *Service) bool { return s.Insist && s.ShowLink })
		at := before.Granted[grantID(option, serviceID(b.Address, port))].Address(network)
		check(t, d.Heed(Mesh{Network: network, Has: func(a claim.Address) bool { return a == at }}))
		port.Insist, port.ShowLink = option != "insist", option != "show link"
		if s := must(d.State()); !slices.Contains(s.Block("essays").Services, port) || len(s.Losses) != 1 {
			t.Errorf("without %s, it has %+v and %+v", option, s.Block("essays").Services, s.Losses)
		}
	}
}
