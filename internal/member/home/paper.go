package home

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strings"

	"golang.org/x/crypto/nacl/box"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/phrase"
	"lanternwick.org/wick/internal/member/sealed"
)

// Whoever has an old disk can read the sealed copy. So it has other sites' secret links only in boxes,
// and only if the member has a secret that was never on this disk: a phrase that went straight to paper.

// boxed follows the name in a shortcut's item, and precedes its box.
const boxed = "\x00"

const linksAwaitPaper = "Nicknames, followed sites or forwards with secret links wait for your phrase: type it into \"wick keys recover --links\"."

func paperKeys(seed phrase.Seed) (public, private *[32]byte) {
	raw := claim.Derive(sha256.Sum256(seed[:]), "wick paper box 1")
	public, private, _ = box.GenerateKey(bytes.NewReader(raw[:])) // which has enough bytes
	return public, private
}

// TrustPaper has secret links boxed for a seed that has never been stored.
func (s *State) TrustPaper(seed phrase.Seed) {
	public, _ := paperKeys(seed)
	s.Paper = *public
}

// distrustStored ends that for good, if the seed is about to be stored.
func (s *State) distrustStored(ring *Keyring) {
	if s.Paper != (Key{}) && slices.ContainsFunc(ring.Seeds, func(seed phrase.Seed) bool { public, _ := paperKeys(seed); return s.Paper == *public }) {
		s.Paper = Key{}
	}
}

// boxOf returns what follows the name in the item of a shortcut to a host. An item must stay the same, so the link stands in for chance.
func (s *State) boxOf(host string) string {
	secret, _ := secretIn(host)
	if secret == "" || s.Paper == (Key{}) {
		return ""
	}
	chance := claim.Derive(sha256.Sum256([]byte(secret)), "wick boxed link 1", s.Paper[:])
	closed, _ := box.SealAnonymous(nil, []byte(secret), (*[32]byte)(&s.Paper), bytes.NewReader(chance[:])) // which has enough bytes
	return boxed + string(closed)
}

// OpenLinks is State.OpenLinks for a seed that stays on paper. A box that it opens shows that a later disk trusted it, as this one then does.
func (o Owner) OpenLinks(seed phrase.Seed, mesh Mesh) (opened, left int) {
	waiting := len(o.State.Recalled.Waiting)
	opened, left = o.State.OpenLinks(seed, mesh)
	if len(o.State.Recalled.Waiting) < waiting && o.Ring.NeverHadSeed() {
		o.State.TrustPaper(seed)
	}
	return opened, left
}

// NeverHadSeed reports whether no phrase of the member's has been on this disk, as far as the ring shows.
func (r *Keyring) NeverHadSeed() bool { return len(r.Seeds) == 0 && r.Own == Key{} }

// OpenLinks brings back the shortcuts that wait for a seed, and counts them and those that it does not open.
func (s *State) OpenLinks(seed phrase.Seed, mesh Mesh) (opened, left int) {
	public, private := paperKeys(seed)
	s.Recalled.Waiting = slices.DeleteFunc(s.Recalled.Waiting, func(item sealed.Item) bool {
		if !isShortcut(item) {
			return false
		}
		_, closed, _ := strings.Cut(item.Name, boxed)
		secret, ok := box.OpenAnonymous(nil, []byte(closed), public, private)
		if !ok {
			left++
		} else if !mesh.Has(item.Ending) {
			_, veiled := secretIn(string(secret))
			item.Data = strings.Replace(item.Data, veiled, string(secret), 1)
			s.takeShortcut(item, true)
			s.see(item)
			opened++
		}
		return ok
	})
	return opened, left
}
