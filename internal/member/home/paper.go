package home

import (
	"bytes"
	"crypto/sha256"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/crypto/nacl/box"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/phrase"
	"lanternwick.org/wick/internal/member/sealed"
)

// Whoever has an old disk can read the sealed copy. So it has other sites' secret links only in boxes,
// for a secret that was never on this disk: a phrase that went straight to paper, or else the words of its custodians.

// In a shortcut's item, the name is followed by each custodian's, after inCustody. Then come boxed, and a box for each, or one for the paper.
const (
	inCustody = "\x01"
	boxed     = "\x00"
)

const linksAwait = "Nicknames, followed sites or forwards with secret links wait for "

// veiledLink matches what secretIn puts in a link's place, however that was spelt.
var veiledLink = regexp.MustCompile(veil + "[0-9a-f]+")

// boxes are what opens the link of a shortcut's item.
type boxes struct {
	custodians []string
	closed     string
}

// splitBoxes returns an item's name, and what boxOf has added to that.
func splitBoxes(item sealed.Item) (name string, _ boxes) {
	names, closed, _ := strings.Cut(item.Name, boxed)
	parts := strings.Split(names, inCustody)
	return parts[0], boxes{parts[1:], closed}
}

func (b boxes) remedy() string {
	if len(b.custodians) == 0 {
		return linksAwait + "your phrase: type it into \"wick keys recover --links\"."
	}
	return linksAwait + "words from " + strings.Join(b.custodians, " or ") + ", who can print them with \"wick friend unlock NAME\". Type them into \"wick keys recover --links\"."
}

// open returns the link, if a box is for that seed.
func (b boxes) open(seed phrase.Seed) (secret string, ok bool) {
	public, private := paperKeys(seed)
	for closed := range slices.Chunk([]byte(b.closed), max(len(b.closed)/max(len(b.custodians), 1), 1)) {
		if content, ok := box.OpenAnonymous(nil, closed, public, private); ok && len(b.custodians) == 0 {
			return string(content), true
		} else if link, whole := unpackedLink(content); ok && whole {
			return link.Host(), true
		}
	}
	return "", false
}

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

// boxOf returns what follows the name in the item of a shortcut to a host.
func (s *State) boxOf(host string) string {
	secret, _ := secretIn(host)
	if secret != "" && s.Paper != (Key{}) {
		return boxed + boxFor(s.Paper, []byte(secret))
	}
	link, err := claim.ParseLink(secret)
	custodians := s.custodians()
	if err != nil || len(custodians) == 0 {
		return ""
	}
	var names, closed string
	for _, f := range custodians {
		names, closed = names+inCustody+f.Name, closed+boxFor(f.Custody, packedLink(link))
	}
	return names + boxed + closed
}

// boxFor has the secret stand in for chance, since an item must stay the same.
func boxFor(public Key, secret []byte) string {
	chance := claim.Derive(sha256.Sum256(secret), "wick boxed link 1", public[:])
	closed, _ := box.SealAnonymous(nil, secret, (*[32]byte)(&public), bytes.NewReader(chance[:])) // which has enough bytes
	return string(closed)
}

// OpenLinks is State.OpenLinks for a seed that stays on paper. A paper's box that it opens shows that a later disk trusted it, as this one then does.
func (o Owner) OpenLinks(seed phrase.Seed, mesh Mesh) (opened, left int) {
	if o.Ring.NeverHadSeed() && slices.ContainsFunc(o.State.Recalled.Waiting, func(item sealed.Item) bool {
		_, b := splitBoxes(item)
		_, ok := b.open(seed)
		return ok && isShortcut(item) && len(b.custodians) == 0
	}) {
		o.State.TrustPaper(seed)
	}
	return o.State.OpenLinks(seed, mesh)
}

// NeverHadSeed reports whether no phrase of the member's has been on this disk, as far as the ring shows.
func (r *Keyring) NeverHadSeed() bool { return len(r.Seeds) == 0 && r.Own == Key{} }

// OpenLinks brings back the shortcuts that wait for a seed, and counts them and those that it does not open.
func (s *State) OpenLinks(seed phrase.Seed, mesh Mesh) (opened, left int) {
	s.Recalled.Waiting = slices.DeleteFunc(s.Recalled.Waiting, func(item sealed.Item) bool {
		if !isShortcut(item) {
			return false
		}
		_, b := splitBoxes(item)
		secret, ok := b.open(seed)
		if !ok {
			left++
		} else if !mesh.Has(item.Ending) {
			item.Data = strings.Replace(item.Data, veiledLink.FindString(item.Data), secret, 1)
			s.takeShortcut(item, true)
			s.see(item)
			opened++
		}
		return ok
	})
	return opened, left
}
