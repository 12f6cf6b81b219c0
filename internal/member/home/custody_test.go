package home

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/config"
)

// Its member has no phrase that was never stored.
func TestAnOldDiskGetsBackASecretLinkOnlyByAConfirmedFriendsWords(t *testing.T) {
	long.Test(t)
	d, us, host := must(Create(t.TempDir(), config.Default())), Key{9}, "www."+claim.BlockKey{1}.MainLink(network).Host()
	friends := map[string]*Dir{}
	for i, name := range []string{"stranger", "ada", "ben", "cy"} {
		friends[name] = newDir(t)
		check(t, d.Update(func(s *State) error {
			err := s.AddFriend(name, Key{byte(i + 1)}, nil)
			s.Friend(name).Unconfirmed = name == "stranger"
			return err
		}))
		check(t, d.NoteCustody(Key{byte(i + 1)}, friends[name].CustodyFor(us)))
	}
	before := copyOf(t, d.Path(""))
	check(t, d.Update(func(s *State) error { s.Nicknames = []Nickname{{"gazette", host}}; return nil }))
	for name, friend := range friends {
		old := copyOf(t, before.Path(""))
		must(old.Recall(Key{1}, itemsOf(d), meshOf(d)))
		if s := must(old.State()); strings.Contains(fmt.Sprint(s, itemsOf(d)), host[4:]) || !strings.Contains(fmt.Sprint(s.Remarks(config.Default())), "words from ada or ben") {
			t.Fatalf("without any words, the old disk has %+v", s)
		}
		check(t, own(old, func(o Owner) error {
			if opened, _ := o.OpenLinks(friend.WordsFor(Key{10}), meshOf(d)); opened > 0 {
				t.Error("the words for another router open it")
			}
			o.OpenLinks(friend.WordsFor(us), meshOf(d))
			return nil
		}))
		if s := must(old.State()); slices.Equal(s.Nicknames, []Nickname{{"gazette", host}}) != (name == "ada" || name == "ben") || s.Paper != (Key{}) {
			t.Errorf("with the words of %s it has %v, and takes them for paper: %v", name, s.Nicknames, s.Paper != Key{})
		}
	}
}
