package home

import (
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

func TestAnOldDiskTakesNoLostNicknameForItsOnlyFriend(t *testing.T) {
	d := newDir(t)
	check(t, d.Update(func(s *State) error {
		s.Nicknames = []Nickname{{"verse", claim.Address{1}.Host()}}
		return s.AddFriend("ben", Key{1}, nil)
	}))
	old := must(d.State())
	check(t, d.Update(func(s *State) error { s.Nicknames = nil; return nil }))
	if old.Heed(meshOf(d)); len(old.Losses) != 1 || old.Losses[0].LastFriend != nil {
		t.Errorf("it has lost %+v", old.Losses)
	}
}
