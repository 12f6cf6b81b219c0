package home

import (
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"net/netip"
	"slices"
	"unicode/utf8"

	"lanternwick.org/wick/internal/core/claim"
)

// Links says who may visit a block. Its zero value is that of a block which has always been public.
//
// Copies of a block live on in backups, second holders and old disks, so every
// way of shutting readers out leaves a mark that merging cannot undo: a revoked
// link stays listed, and unlisting takes a newer claim.
type Links struct {
	// Main derives from the block key. It is stored so that the key can be kept elsewhere.
	Main    Link     `json:"main"`
	Public  bool     `json:"public,omitempty"` // the bare host name works too
	Readers []Reader `json:"readers,omitempty"`
	Revoked []Link   `json:"revoked,omitempty"`
}

// A Reader has a link of their own, which can be revoked.
type Reader struct {
	Name string `json:"name"`
	Link Link   `json:"link"`
	// Paused says that the link may have been revoked elsewhere, so it is refused until the member resumes it.
	Paused bool `json:"paused,omitempty"`
}

// Link is a claim.Link that is stored as its host name, whose checksum shows damage.
type Link struct{ claim.Link }

// MarshalText implements encoding.TextMarshaler.
func (l Link) MarshalText() ([]byte, error) { return []byte(l.Host()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *Link) UnmarshalText(text []byte) (err error) {
	l.Link, err = claim.ParseLink(string(text))
	return err
}

// same compares in constant time.
func (l Link) same(other claim.Link) bool {
	return subtle.ConstantTimeCompare(l.Secret[:], other.Secret[:])&subtle.ConstantTimeCompare(l.Pass[:], other.Pass[:]) == 1
}

// Public reports whether any member may visit the block.
func (b *Block) Public() bool { return b.Links.Public || b.Links.Main.Bare() }

// Link returns what the member gives to readers: the main link, or the bare address of a public block.
func (b *Block) Link() claim.Link {
	if b.Public() {
		return claim.Link{Block: b.Address}
	}
	return b.Links.Main.Link
}

// Host returns Link as a reader types it.
func (b *Block) Host() string { return b.Link().Host() }

// Secret returns what a hello must prove to get past heralds and guards. It is zero for a public block.
func (b *Block) Secret() claim.Secret { return b.Link().Secret }

// Admits reports whether a visitor with this link is let in. Its time does not depend on how near a guess is.
func (b *Block) Admits(link claim.Link) bool {
	isReader := b.ReaderOf(link) != ""
	isMain := b.Links.Main.same(link)
	return link.Block == b.Address && (b.Public() || isMain || isReader)
}

// ReaderOf returns the name of the reader who was given a link, or "" for any other link.
func (b *Block) ReaderOf(link claim.Link) (name string) {
	for _, r := range b.Links.Readers {
		if r.Link.same(link) && !r.Paused {
			name = r.Name
		}
	}
	return name
}

func (l *Links) reader(name string) *Reader {
	return find(l.Readers, func(r *Reader) bool { return r.Name == name })
}

// AddReader returns a reader's link, which it makes or resumes if need be.
func (b *Block) AddReader(name string) (claim.Link, error) {
	if b.Public() {
		return claim.Link{}, fmt.Errorf("%s is public, so it needs no link and revoking one would shut nobody out: first run \"wick claim %s --unlisted\"", b.Name, Quote(b.Name))
	}
	if r := b.Links.reader(name); r != nil {
		r.Paused = false
		return r.Link.Link, nil
	}
	link := b.Links.Main
	_, _ = rand.Read(link.Pass[:]) // documented never to fail
	b.Links.Readers = append(b.Links.Readers, Reader{Name: name, Link: link})
	return link.Link, nil
}

// RemoveReader revokes a reader's link for good, and reports whether there was one.
func (b *Block) RemoveReader(name string) bool {
	r := b.Links.reader(name)
	if r != nil {
		b.Links.revoke(r.Link)
	}
	return r != nil
}

func (l *Links) revoke(link Link) {
	if !slices.Contains(l.Revoked, link) {
		l.Revoked = append(l.Revoked, link)
	}
	l.Readers = slices.DeleteFunc(l.Readers, func(r Reader) bool { return r.Link == link })
}

func (l *Links) pause() {
	for i := range l.Readers {
		l.Readers[i].Paused = true
	}
}

// merge takes the readers and revocations of another copy of the block.
func (l *Links) merge(other Links) {
	if l.Main.Bare() {
		l.Main, l.Public = other.Main, !other.Main.Bare()
	}
	for _, link := range other.Revoked {
		l.revoke(link)
	}
	for _, r := range other.Readers {
		if !slices.Contains(l.Revoked, r.Link) && !slices.ContainsFunc(l.Readers, func(here Reader) bool { return here.Link == r.Link }) {
			r.Name = unusedName(r.Name, func(name string) bool { return l.reader(name) != nil })
			l.Readers = append(l.Readers, r)
		}
	}
}

func (b *Block) checkLinks() error {
	main := b.Links.Main
	if main.Bare() && (WasUnlisted(&b.Claim) || len(b.Links.Readers) > 0) || !main.Bare() && main.Block != b.Address {
		return fmt.Errorf("block %q lacks its main link", b.Name)
	}
	for _, r := range b.Links.Readers {
		if err := CheckName("reader", r.Name); err != nil {
			return err
		}
		if r.Link.Block != b.Address || r.Link.Secret != main.Secret || slices.Contains(b.Links.Revoked, r.Link) {
			return fmt.Errorf("the link of %q is revoked, or does not lead to block %q", r.Name, b.Name)
		}
	}
	return nil
}

// Redact returns a host name that is fit for a log. A mistyped link is nearly
// as good as the real one, so it keeps only letters that spell the address.
func Redact(host string) string {
	if link, err := claim.ParseLink(host); err == nil {
		return link.Block.Host()
	}
	if _, err := netip.ParseAddr(host); err == nil {
		return host
	}
	const addressLetters, longestBare = claim.AddressSize * 8 / 5, 33 // with www. and .wick
	if utf8.RuneCountInString(host) > longestBare {
		return shorten(host, addressLetters) + "..."
	}
	return host
}
