package home

import (
	"cmp"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"unicode/utf8"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/naming"
)

// Links says who may visit a block. Its zero value is that of a block which has always been public.
//
// Copies of a block live on in backups, second holders and old disks, so every
// way of shutting readers out leaves a mark that merging cannot undo: a revoked
// link stays listed and gets a Notice, and unlisting takes a newer claim.
type Links struct {
	// Main derives from the block key. It is stored so that the key can be kept elsewhere.
	Main    Link     `json:"main"`
	Public  bool     `json:"public,omitempty"` // the bare host name works too
	Readers []Reader `json:"readers,omitempty"`
	Revoked []Link   `json:"revoked,omitempty"`
	// Uninvited is the pass of the last invitation that was withdrawn. The inner gate that stops it stops the earlier ones too.
	Uninvited Pass `json:"uninvited,omitzero"`
	// Common says that the secret is known to have been in no invitation, so that it can make the common pass. Those of release 0.6 had it.
	Common bool `json:"common_pass,omitempty"`
	// Tally is the number of revocations, if that is more than this copy knows the links of.
	Tally int `json:"tally,omitempty"`
	// Successor stands in for Main once that is revoked.
	Successor Link `json:"successor,omitzero"`
	// KeptTagKey is the Block.TagKey from before the claim, if that was signed to retire a holder or keeps the followers.
	KeptTagKey Key `json:"tag_key,omitzero"`

	// The rest derives from the block key too, and is absent under a claim that release 0.2 signed.

	// ReaderKey makes readers' links, so that a name always gives the same one.
	ReaderKey Key `json:"reader_key,omitzero"`
	// NoticeKey makes the notices that revoke them. Every holder of the claim has it.
	NoticeKey Key `json:"notice_key,omitzero"`
	// The count of renewals has leapt to Leap in its Era. Ended has a notice for each time that it has gone up by one since.
	Ended []Notice `json:"ended,omitempty"`
	Era   int      `json:"era,omitempty"`
	Leap  int      `json:"leap,omitempty"`
	// Salt tells them from a rival's with the same count.
	Salt uint32 `json:"salt,omitempty"`
	// Left has the notices of its leaps.
	Left []Notice `json:"left,omitempty"`
	// Ending is where the notice will be when these are. It takes the block key to make that one.
	Ending Link `json:"ending,omitzero"`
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
func (l Link) MarshalText() ([]byte, error) { return []byte(l.ShortHost()), nil }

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
	return b.Links.main().Link
}

// Host returns Link as a reader types it.
func (b *Block) Host() string { return b.Link().Host() }

// Secret returns what a hello must prove to get past heralds and guards. It is zero for a public block.
func (b *Block) Secret() claim.Secret { return b.Link().Secret }

// Admits reports whether a visitor with this link is let in. Its time does not depend on how near a guess is.
func (b *Block) Admits(link claim.Link) bool {
	isReader := b.ReaderOf(link) != ""
	isMain := b.Links.main().same(link) && !slices.Contains(b.Links.Revoked, b.Links.main())
	return link.Block == b.Address && (b.Public() || isMain || isReader)
}

// Passes returns those of every link that lets a reader or a holder in, and of those that have been revoked or paused.
func (b *Block) Passes() (good, revoked []claim.Pass) {
	good = []claim.Pass{b.HoldersPass()}
	if main := b.Links.main(); b.Admits(main.Link) {
		good = append(good, main.Pass)
	}
	add := func(pass claim.Pass, paused bool) {
		if paused {
			revoked = append(revoked, pass)
		} else {
			good = append(good, pass)
		}
	}
	for _, h := range b.Holders {
		add(claim.Pass(h.Pass), h.Paused)
	}
	for _, r := range b.Links.Readers {
		add(r.Link.Pass, r.Paused)
	}
	for _, link := range b.Links.Revoked {
		revoked = append(revoked, link.Pass)
	}
	if b.Links.Uninvited != (Pass{}) {
		revoked = append(revoked, claim.Pass(b.Links.Uninvited))
	}
	return good, append(revoked, b.Links.unknownPasses()...)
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

func (b *Block) errPublic() error {
	return fmt.Errorf("%s is public, so it needs no link and revoking one would shut nobody out: first run \"wick claim %s --unlisted\"", b.Name, naming.Quote(b.Name))
}

// AddReader returns a reader's link, which it makes or resumes if need be. A name gives the same
// link on any router that has the block, until that link is revoked here or in the mesh.
func (b *Block) AddReader(name string, mesh Mesh) (claim.Link, error) {
	if b.Public() {
		return claim.Link{}, b.errPublic()
	}
	for _, r := range slices.Clone(b.Links.Readers) {
		if r.Name == name && b.revokedIn(mesh, r.Link) {
			b.Links.revoke(r.Link)
		}
	}
	if b.Links.reader(name) == nil {
		if len(b.Links.Readers) >= maxReaders {
			return claim.Link{}, b.errFull()
		}
		b.issue(name, mesh)
	}
	b.findSpares(name, mesh)
	r := b.Links.reader(name)
	return r.Link.Link, b.resumeReader(r)
}

// errUnchecked refuses a link that may be dead.
var errUnchecked = errors.New("only the mesh can say whether that link has been revoked, on another router or a later disk: run this again while the router runs with a friend up")

// mayLackRevocation reports whether a link that works here may have been revoked.
func (s *State) mayLackRevocation(b *Block, mesh Mesh) bool {
	return !mesh.Current && (s.Unchecked || s.PutBack || b.Copied)
}

// MainLink returns the host name of an unlisted block once it has heeded the mesh, unless that link may have been revoked.
func (s *State) MainLink(b *Block, mesh Mesh) (string, error) {
	if b.advanceMain(mesh); s.mayLackRevocation(b, mesh) {
		return "", fmt.Errorf("%s has a link already, but %w", b.Name, errUnchecked)
	}
	return b.Host(), nil
}

// Adopt is AdoptReader, unless the link may have been revoked.
func (s *State) Adopt(b *Block, name string, link claim.Link, mesh Mesh) error {
	err := b.AdoptReader(name, link, mesh)
	if err == nil && s.mayLackRevocation(b, mesh) {
		return errUnchecked
	}
	return err
}

// LinkFor is AddReader, but returns no link that may have been revoked. A new reader then gets a spare one.
// So does any reader on a directory that is known to be a copy.
func (s *State) LinkFor(b *Block, name string, mesh Mesh) (_ claim.Link, spare bool, _ error) {
	known := b.Links.reader(name) != nil
	link, err := b.AddReader(name, mesh)
	if err == nil && s.mayLackRevocation(b, mesh) {
		if known && !s.PutBack {
			return claim.Link{}, false, fmt.Errorf("%s has a link already, but %w", name, errUnchecked)
		}
		if b.Links.inForce() >= mostInForce {
			return claim.Link{}, false, b.errFull()
		}
		link = s.addFindableSpare(b, name, link)
		s.Spares, s.Unchecked = append(s.Spares, Link{link}), true
		return link, true, nil
	}
	return link, false, err
}

// derived returns the link that a key makes for a name, after so many others.
func (l *Links) derived(key Key, name string, n uint32) Link {
	link, raw := l.Main, claim.Derive(key, "wick reader pass 1", binary.BigEndian.AppendUint32(nil, n), []byte(name))
	link.Pass = claim.Pass(raw[:])
	return link
}

// issue lists a reader with the first of their name's links that is neither revoked nor in use.
func (b *Block) issue(name string, mesh Mesh) {
	l, key := &b.Links, b.Links.ReaderKey
	if key == (Key{}) {
		key = RandomKey()
	}
	for n := uint32(0); ; n++ {
		switch link := l.derived(key, name, n); {
		case slices.Contains(l.Revoked, link), l.readerWith(link) != nil:
		case b.revokedIn(mesh, link):
			l.revoke(link)
		default:
			l.Readers = append(l.Readers, Reader{Name: name, Link: link})
			return
		}
	}
}

func (l *Links) readerWith(link Link) *Reader {
	return find(l.Readers, func(r *Reader) bool { return r.Link == link })
}

// AdoptReader lets in a link that no name brings back, as its reader has sent it.
func (b *Block) AdoptReader(name string, link claim.Link, mesh Mesh) error {
	l, given := &b.Links, Link{link}
	switch owner, named := l.readerWith(given), l.reader(name); {
	case b.Public():
		return b.errPublic()
	case link.Block != b.Address || link.Secret != l.Main.Secret:
		return fmt.Errorf("that is no link to %s, or its links have been replaced since: leave out --link to make one", b.Name)
	case given == l.main():
		return fmt.Errorf("that is the main link of %s, which works already: leave out --link to make one for this reader alone", b.Name)
	case slices.Contains(l.Revoked, given) || b.revokedIn(mesh, given):
		return errors.New("that link was revoked, and never works again: leave out --link to make another")
	case owner != nil && owner.Name == name:
		return b.resumeReader(owner)
	case owner != nil || named != nil:
		return fmt.Errorf("%q already has another link, or that link another name: see \"wick link list %s\"", name, naming.Quote(b.Name))
	case len(l.Readers) >= maxReaders:
		return b.errFull()
	default:
		l.Readers = append(l.Readers, Reader{Name: name, Link: given})
	}
	return nil
}

// LearnReaderKey has the links that are made from now on come back with the block key.
func (b *Block) LearnReaderKey(network claim.Network, key BlockKey) {
	if links := key.linkKeys(network, b.Links.Renewals(), b.Links.Salt); links.Main == b.Links.Main { // a follower of release 0.3.1 has dropped the era
		b.Links.ReaderKey = links.ReaderKey
	}
}

// links returns the links of a block that has been given new ones so many times, with no reader yet.
func (k *BlockKey) links(network claim.Network, renewals int, salt uint32) Links {
	l := k.linkKeys(network, renewals, salt)
	l.Ending = Link{claim.Link{Block: k.ending(network, renewals).Address(network)}}
	if renewals >= countsPerEra {
		l.Era, l.Leap, l.Salt = renewals/countsPerEra, renewals%countsPerEra, salt
		l.Left = append(k.signposts(network, renewals), k.saltings(network, renewals, salt)...)
		return l
	}
	for n := range renewals {
		l.Ended = append(l.Ended, k.ending(network, n))
	}
	return l
}

// linkKeys is links without the notices that end them.
func (k *BlockKey) linkKeys(network claim.Network, renewals int, salt uint32) Links {
	salted := BlockKey{Key: claim.BlockKey(k.Key).Salted(salt)}
	return Links{
		Main:      Link{claim.BlockKey(k.Key).RenewedLink(network, renewals, salt)},
		ReaderKey: salted.derive("wick reader key 1", network, renewals),
		NoticeKey: salted.derive("wick notice key 1", network, renewals),
	}
}

func (k *BlockKey) derive(label string, network claim.Network, renewals int) Key {
	return claim.Derive(k.Key, label, network[:], binary.BigEndian.AppendUint32(nil, uint32(renewals)))
}

// relink takes up the links that go with a new claim. If they are others, each reader gets a new one.
func (b *Block) relink(links Links, mesh Mesh) {
	defer b.heedTally(mesh)
	defer b.advanceMain(mesh)
	old := b.Links
	links.Left = slices.Concat(old.Left, slices.DeleteFunc(links.Left, func(n Notice) bool { return slices.Contains(old.Left, n) }))
	b.Links = links
	if old.Main == links.Main {
		b.Links.Readers, b.Links.Revoked, b.Links.Tally, b.Links.Uninvited = old.Readers, old.Revoked, old.Tally, old.Uninvited
		b.Links.Common = old.Common
		return
	}
	for _, r := range old.Readers {
		if b.Links.reader(r.Name) == nil {
			b.issue(r.Name, mesh)
			b.Links.reader(r.Name).Paused = r.Paused
		}
	}
}

// RemoveReader revokes all of a reader's links for good, and reports whether there was one.
func (b *Block) RemoveReader(name string) (found bool) {
	for r := b.Links.reader(name); r != nil; r = b.Links.reader(name) {
		b.Links.revokeAnew(r.Link)
		found = true
	}
	return found
}

// RevokedElsewhere reports whether the mesh has revoked a link that a reader still has here.
func (b *Block) RevokedElsewhere(name string, mesh Mesh) bool {
	return slices.ContainsFunc(b.Links.Readers, func(r Reader) bool { return r.Name == name && b.revokedIn(mesh, r.Link) })
}

// RemoveNext revokes the link that AddReader would give a name, since another copy of the block may have done that.
// It reports whether this copy can work that link out.
func (b *Block) RemoveNext(name string, mesh Mesh) bool {
	if b.Links.ReaderKey == (Key{}) {
		return false
	}
	b.issue(name, mesh)
	return b.RemoveReader(name)
}

func (l *Links) revoke(link Link) {
	if !slices.Contains(l.Revoked, link) {
		l.Revoked = append(l.Revoked, link)
	}
	l.Readers = slices.DeleteFunc(l.Readers, func(r Reader) bool { return r.Link == link })
}

// revokeWithSpares revokes a reader's link, and those of their others that are paused. Whoever has revoked it may not have known of them.
func (l *Links) revokeWithSpares(r Reader) {
	for _, other := range slices.Clone(l.Readers) {
		if other.Link == r.Link || other.Name == r.Name && other.Paused {
			l.revoke(other.Link)
		}
	}
}

func (l *Links) pause() {
	for i := range l.Readers {
		l.Readers[i].Paused = true
	}
}

// merge takes the readers and revocations of another copy of the block.
func (l *Links) merge(other Links) {
	switch {
	case other.Main == l.Main && !l.Main.Bare():
		if other.Renewals() > l.Renewals() { // release 0.3.1 has dropped the leap
			l.Era, l.Leap, l.Salt, l.Ended, l.Left = other.Era, other.Leap, other.Salt, other.Ended, other.Left
		}
	case l.NewerThan(&other):
		return
	case l.Main.Bare() || other.NewerThan(l):
		public := !other.Main.Bare() && (l.Public || l.Main.Bare())
		*l = other
		l.Public = public
		return
	case !other.Main.Bare(): // one count has one main link, so release 0.3.1 has dropped our leap, and ours is the later
		return
	}
	l.ReaderKey, l.NoticeKey, l.Ending = cmp.Or(l.ReaderKey, other.ReaderKey), cmp.Or(l.NoticeKey, other.NoticeKey), cmp.Or(l.Ending, other.Ending)
	for _, link := range other.Revoked {
		l.revoke(link)
	}
	l.raiseTally(other.Tally)
	l.Uninvited, l.Common = cmp.Or(l.Uninvited, other.Uninvited), l.Common || other.Common
	for _, r := range other.Readers {
		if !slices.Contains(l.Revoked, r.Link) && l.readerWith(r.Link) == nil {
			if same := l.reader(r.Name); same == nil || other.readerWith(same.Link) == nil { // or it is that reader's spare
				r.Name = naming.Unused(r.Name, func(name string) bool { return l.reader(name) != nil })
			}
			l.Readers = append(l.Readers, r)
		}
	}
}

func (b *Block) checkLinks() error {
	main := b.Links.Main
	if l := &b.Links; l.Era < 0 || l.Era >= lastCount/countsPerEra || l.Leap < 0 || l.Leap >= countsPerEra {
		return fmt.Errorf("the links of site %q are of the era %d and the leap %d, which is out of range", b.Name, l.Era, l.Leap)
	}
	if b.Links.Tally > mostTallied {
		return fmt.Errorf("site %q counts %d revoked links, which is out of range", b.Name, b.Links.Tally)
	}
	if main.Bare() && (WasUnlisted(&b.Claim) || len(b.Links.Readers) > 0) || !main.Bare() && main.Block != b.Address {
		return fmt.Errorf("site %q lacks its main link", b.Name)
	}
	for _, r := range b.Links.Readers {
		if err := naming.Check("reader", r.Name); err != nil {
			return err
		}
		if r.Link.Block != b.Address || r.Link.Secret != main.Secret || slices.Contains(b.Links.Revoked, r.Link) {
			return fmt.Errorf("the link of %q is revoked, or does not lead to site %q", r.Name, b.Name)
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
		return naming.Shorten(host, addressLetters) + "..."
	}
	return host
}
