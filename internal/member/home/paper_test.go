package home

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/phrase"
	"lanternwick.org/wick/internal/member/sealed"
)

func TestAPhraseThatWasNeverStoredBringsSecretLinksBack(t *testing.T) {
	d, seed := granting(t), phrase.Seed{7}
	kept, removed := claim.BlockKey{1}.MainLink(network).Host(), claim.BlockKey{2}.MainLink(network).Host()
	alter(t, d, func(s *State, _ *Block) { s.TrustPaper(seed) })
	old := copyOf(t, d.Path(""))
	alter(t, d, func(s *State, _ *Block) {
		s.Nicknames = []Nickname{{"gazette", "www." + kept}, {"gossip", removed}}
		s.Subscriptions = []Subscription{{kept + ":81", "The #1 Gazette"}}
		s.Forwards = []Forward{{Listen: "127.0.0.1:2222", Host: kept, Port: 22}}
	})
	must(old.Recall(Key{1}, itemsOf(d), meshOf(d)))
	if s := must(old.State()); strings.Contains(fmt.Sprint(s, itemsOf(d)), kept) || !slices.Equal(s.Remarks(config.Default()), []string{boxes{}.remedy()}) {
		t.Fatalf("without the phrase, the old disk has %+v", s)
	}
	alter(t, d, func(s *State, _ *Block) { s.Nicknames = s.Nicknames[:1] })
	alter(t, old, func(s *State, _ *Block) {
		if opened, left := s.OpenLinks(phrase.Seed{8}, meshOf(d)); opened != 0 || left != 4 {
			t.Errorf("another phrase opens %d, and leaves %d", opened, left)
		}
		s.OpenLinks(seed, meshOf(d))
	})
	got, want := must(old.State()), must(d.State())
	if remarks := got.Remarks(config.Default()); !slices.Equal(got.Nicknames, want.Nicknames) || !slices.Equal(got.Subscriptions, want.Subscriptions) ||
		len(got.Forwards) > 0 || len(remarks) != 1 || !strings.HasSuffix(remarks[0], kept+":22") {
		t.Errorf("it has %v, %v and %v, and says %q", got.Nicknames, got.Subscriptions, got.Forwards, remarks)
	}
	if strings.Contains(fmt.Sprint(itemsOf(old)), kept) {
		t.Error("friends are now sent the link")
	}
	check(t, own(d, func(o Owner) error { o.AddSeed(seed); return nil }))
	if slices.ContainsFunc(itemsOf(d), func(i sealed.Item) bool { return isShortcut(i) && strings.Contains(i.Name, boxed) }) {
		t.Error("links are boxed for a phrase that is on the disk")
	}
}

func TestADiskFromBeforeThePhraseBoxesLinksOnceItHasOpenedOne(t *testing.T) {
	for _, stored := range []bool{false, true} {
		d, seed := must(Create(t.TempDir(), config.Default())), phrase.Seed{7}
		old := copyOf(t, d.Path(""))
		check(t, d.Update(func(s *State) error {
			s.TrustPaper(seed)
			s.Nicknames = []Nickname{{"gazette", claim.BlockKey{1}.MainLink(network).Host()}}
			return nil
		}))
		must(old.Recall(Key{1}, itemsOf(d), meshOf(d)))
		check(t, own(old, func(o Owner) error {
			if o.OpenLinks(phrase.Seed{8}, meshOf(d)); o.State.Paper != (Key{}) {
				t.Error("it trusts a phrase that has opened nothing")
			}
			if stored {
				o.Ring.Removed, o.Ring.Own = true, markOf(seed)
			}
			o.OpenLinks(seed, meshOf(d))
			return nil
		}))
		if boxes := slices.ContainsFunc(itemsOf(old), func(i sealed.Item) bool { return isShortcut(i) && strings.Contains(i.Name, boxed) }); boxes == stored {
			t.Errorf("the phrase was stored: %v; links are boxed: %v", stored, boxes)
		}
	}
}

func TestAnOldDiskBoxesNoLinkForAPhraseThatWasReplaced(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		d := granting(t)
		trust := func(seed phrase.Seed) {
			check(t, d.RemoveKeys("local", func(s *State, _ *Keyring) error { s.TrustPaper(seed); return nil }))
		}
		trust(phrase.Seed{7})
		old := copyOf(t, d.Path(""))
		if replaced {
			trust(phrase.Seed{8})
		} else {
			check(t, own(d, func(o Owner) error { o.AddSeed(phrase.Seed{9}); return nil }))
			trust(phrase.Seed{7})
		}
		must(old.Compare(itemsOf(d), meshOf(d)))
		if s := must(old.State()); (s.Paper == Key{}) != replaced {
			t.Errorf("if the phrase was replaced (%v), the old disk boxes links for %x", replaced, s.Paper)
		}
	}
}
