package home

import (
	"encoding/binary"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/phrase"
)

// A member with no phrase on paper has no secret that an old disk lacks. Their secret links are then boxed for words
// that a friend's router can print, and that its member gives only to a person whom they know: journal/saved-at-a-friend.md.

// mostCustodians is how many friends' boxes leave an item small enough for a short page.
const mostCustodians = 2

// WordsFor returns the seed that opens the links which a friend has boxed for this router.
func (d *Dir) WordsFor(friend Key) phrase.Seed {
	raw := claim.Derive(d.secret, "wick custody 1", friend[:])
	return phrase.Seed(raw[:])
}

// FormerWords outlast a friend's removal, since one who has renewed is removed and added again, and has links that were boxed for the earlier key.
// They do not say whose they were, unless somebody guesses the name.
type FormerWords struct {
	For   Key         `json:"for"`
	Words phrase.Seed `json:"words"`
	At    Moment      `json:"at"`
}

// formerWordsKept is how long they wait for a friend of that name, as the friend's pages do.
const formerWordsKept = 30 * 24 * time.Hour

func (d *Dir) nameKey(name string) Key {
	return claim.Derive(d.secret, "wick former friend 1", []byte(name))
}

// keepFormerWords follows each change of the friends.
func (d *Dir) keepFormerWords(s *State, before []Friend) {
	now := time.Now()
	for _, f := range before {
		if words := d.WordsFor(f.Key); s.friendWith(f.Key) == nil {
			s.FormerWords = append(slices.DeleteFunc(s.FormerWords, func(w FormerWords) bool { return w.Words == words }), FormerWords{d.nameKey(f.Name), words, momentOf(now)})
		}
	}
	s.FormerWords = slices.DeleteFunc(s.FormerWords, func(w FormerWords) bool {
		f := find(s.Friends, func(f *Friend) bool { return d.nameKey(f.Name) == w.For })
		return f == nil && w.At < momentOf(now.Add(-formerWordsKept)) || f != nil && d.WordsFor(f.Key) == w.Words
	})
}

// AllWordsFor returns the present words for a friend, and then those for earlier cards under that name, the latest first.
func (d *Dir) AllWordsFor(s *State, f *Friend) []phrase.Seed {
	all := []phrase.Seed{d.WordsFor(f.Key)}
	for _, w := range slices.Backward(s.FormerWords) {
		if w.For == d.nameKey(f.Name) {
			all = append(all, w.Words)
		}
	}
	return all
}

// CustodyFor returns the public key of the seed that WordsFor returns.
func (d *Dir) CustodyFor(friend Key) Key {
	public, _ := paperKeys(d.WordsFor(friend))
	return *public
}

// NeedsCustody reports whether the public key that a friend has sent is news, and the state has a link to box for it.
func (s *State) NeedsCustody(friend, custody Key) bool {
	f := s.friendWith(friend)
	return f != nil && custody != Key{} && f.Custody != custody && s.linksForCustody() > 0
}

// linksForCustody counts the secret links that no phrase on paper would bring back.
func (s *State) linksForCustody() (n int) {
	for _, g := range s.shortcutGrants() {
		if secret, _ := secretIn(g.host); secret != "" && s.Paper == (Key{}) {
			n++
		}
	}
	return n
}

// UnboxedLinks counts the secret links that the sealed copy lacks, since nobody could keep the words for them.
func (s *State) UnboxedLinks() int {
	if len(s.custodians()) > 0 {
		return 0
	}
	return s.linksForCustody()
}

// NoteCustody stores that key.
func (d *Dir) NoteCustody(friend, custody Key) error {
	return d.Update(func(s *State) error {
		if f := s.friendWith(friend); f != nil {
			f.Custody = custody
		}
		return nil
	})
}

// custodians returns the oldest of the friends for whom links may be boxed.
func (s *State) custodians() []Friend {
	able := slices.DeleteFunc(s.Peers(), func(f Friend) bool { return f.Unconfirmed || f.Custody == Key{} })
	return able[:min(len(able), mostCustodians)]
}

// packedLink is a link's bytes, which are fewer than its letters.
func packedLink(link claim.Link) []byte {
	packed, _ := binary.Append(nil, binary.BigEndian, link) // it has only arrays
	return packed
}

func unpackedLink(packed []byte) (link claim.Link, ok bool) {
	_, err := binary.Decode(packed, binary.BigEndian, &link)
	return link, err == nil
}
