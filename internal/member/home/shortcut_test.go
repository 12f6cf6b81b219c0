package home

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/config"
)

func TestAnOldDiskGetsBackItsShortcutsAndNamesThoseWithSecretLinks(t *testing.T) {
	d, open, secret := granting(t), claim.Address{1}.Host(), claim.BlockKey{1}.MainLink(network).Host()
	add := func(name, host string) {
		alter(t, d, func(s *State, _ *Block) {
			s.Nicknames = append(s.Nicknames, Nickname{name, host})
			s.Forwards = append(s.Forwards, Forward{Listen: name + ":1", Host: host, Port: 80})
			check(t, s.Subscribe(Subscription{Host: host}))
		})
	}
	add("earlier", claim.Address{2}.Host())
	old := copyOf(t, d.Path(""))
	add("unwanted", claim.Address{3}.Host())
	stale := itemsOf(d)
	alter(t, d, func(s *State, _ *Block) { s.Nicknames, s.Forwards, s.Subscriptions = nil, nil, nil })
	add("gazette", open)
	add("diary", secret)
	if strings.Contains(fmt.Sprint(itemsOf(d)), secret[24:]) {
		t.Error("friends keep a secret link")
	}
	check(t, old.Heed(meshOf(d)))
	must(old.Recall(Key{1}, append(itemsOf(d), stale...), meshOf(d)))
	s := must(old.State())
	if !slices.Equal(s.Nicknames, []Nickname{{"gazette", open}}) || !slices.Equal(s.Subscriptions, []Subscription{{Host: open}}) || len(s.Forwards) > 0 {
		t.Errorf("it has %v, %v and %v", s.Nicknames, s.Subscriptions, s.Forwards)
	}
	remarks := s.Remarks(config.Default())
	for _, wanted := range []string{"nickname add diary", `"diary", which you followed`, open + ":80", "LINK:80"} {
		if len(remarks) != 4 || !strings.Contains(fmt.Sprint(remarks), wanted) {
			t.Errorf("the member is told %q, with no %s", remarks, wanted)
		}
	}
}

func TestAnOldDiskKeepsASecretLinkThatWasGivenAnotherName(t *testing.T) {
	d, secret := granting(t), claim.BlockKey{1}.MainLink(network).Host()
	alter(t, d, func(s *State, _ *Block) { s.Nicknames = []Nickname{{"dairy", secret}} })
	old := copyOf(t, d.Path(""))
	alter(t, d, func(s *State, _ *Block) {
		s.Nicknames, s.Subscriptions = []Nickname{{"diary", "www." + secret}}, []Subscription{{secret + ":81", "A diary"}}
	})
	check(t, old.Heed(meshOf(d)))
	must(old.Recall(Key{1}, itemsOf(d), meshOf(d)))
	if s, later := must(old.State()), must(d.State()); !slices.Equal(s.Nicknames, later.Nicknames) || !slices.Equal(s.Subscriptions, later.Subscriptions) {
		t.Errorf("it has %v and %v", s.Nicknames, s.Subscriptions)
	}
}
