package home

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// A Notice tells every holder of a block that a link is dead, and tells nobody else anything.
//
// It is the key of a throwaway block. Whoever can derive the key sees whether the mesh has a claim
// on that block, and the mesh never drops a claim. To all others it is one more unlisted block that
// has nothing to do with any other: journal/revoking.md.
type Notice Key

// MarshalText implements encoding.TextMarshaler.
func (n Notice) MarshalText() ([]byte, error) { return Key(n).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *Notice) UnmarshalText(text []byte) error { return (*Key)(n).UnmarshalText(text) }

// Address returns where the mesh has the notice, once it has been given.
func (n Notice) Address(network claim.Network) claim.Address {
	return claim.BlockKey(n).Address(network)
}

// A Moment is a time, in hundredths of a second since firstDay, so that it fits a serial. Zero is an unknown or earlier one.
type Moment uint64

func momentOf(t time.Time) Moment {
	return Moment(min(max(t.Sub(firstDay)/(10*time.Millisecond), 0), 1<<serialBits-1))
}

// mask hides a moment in a notice's serial, which looks random to whoever lacks the key.
func (n Notice) mask() uint64 {
	raw := claim.Derive(n, "wick notice serial 1")
	return binary.BigEndian.Uint64(raw[:]) >> (64 - serialBits)
}

// Block returns what a router holds until the mesh has the notice. It is the same on every holder.
func (n Notice) Block(network claim.Network) Block { return Withdrawal{Notice: n}.Block(network) }

// Block returns what a router holds until the mesh has the notice.
func (w Withdrawal) Block(network claim.Network) Block {
	n, key := w.Notice, claim.BlockKey(w.Notice)
	b := Block{Address: n.Address(network), Key: claim.Derive(n, "wick notice serving key 1"), Standing: Held, Legs: DefaultLegs, StayDark: w.StayDark}
	b.Claim, b.Links.Main = key.Sign(network, unlistedBit|firstVersion(n.mask()^uint64(w.At)), b.Key), Link{key.MainLink(network)}
	return b
}

// Mesh is what a router knows of the mesh's claims. With no Has, that is nothing.
type Mesh struct {
	Network claim.Network
	Has     func(claim.Address) bool
	// Version returns that of the claim on an address. Without it, every notice counts as given long ago.
	Version func(claim.Address) uint64
	// Current says that the router has caught up with a friend, so that what it lacks is taken not to exist.
	Current bool
	// Settled says that the running router has caught up once, and has heeded all that it learnt then.
	Settled bool
}

func (m Mesh) has(n Notice) bool { return m.Has != nil && m.Has(n.Address(m.Network)) }

// givenAt returns the moment in a notice that the mesh has.
func (m Mesh) givenAt(n Notice) Moment {
	if m.Version == nil {
		return 0
	}
	return Moment(serialIn(m.Version(n.Address(m.Network))) ^ n.mask())
}

// NoticeOf returns the notice that revokes a reader's link. The holders of a claim that release 0.2
// signed share only its serving key, and a block that was given up has lost even that.
func (b *Block) NoticeOf(link claim.Link) (n Notice, ok bool) {
	return revocation(cmp.Or(b.Links.NoticeKey, Key(b.Key)), link)
}

func revocation(key Key, link claim.Link) (n Notice, ok bool) {
	return claim.Derive(key, "wick notice 1", link.Secret[:], link.Pass[:]), key != Key{}
}

// revocations returns every notice that would revoke a link. The phrase does not bring a serving key back,
// so where that stands in for the notice key, a second notice derives from the key that makes the links.
func (b *Block) revocations(link Link) (notices []Notice) {
	if n, ok := b.NoticeOf(link.Link); ok {
		notices = append(notices, n)
	}
	if n, ok := revocation(b.Links.ReaderKey, link.Link); ok {
		notices = append(notices, n)
	}
	return notices
}

// Notices returns all that the mesh should have of a block.
func (b *Block) Notices() []Notice {
	notices := slices.Concat(b.Links.Left, b.Links.Ended, b.Links.tallyings())
	for _, link := range b.Links.Revoked {
		given := b.revocations(link)
		if b.Links.NoticeKey != (Key{}) {
			given = given[:1]
		}
		notices = append(notices, given...)
	}
	return notices
}

func (b *Block) revokedIn(mesh Mesh, link Link) bool {
	return slices.ContainsFunc(b.revocations(link), mesh.has)
}

func (b *Block) endedIn(mesh Mesh) bool {
	return mesh.Has != nil && b.Links.Ending != Link{} && mesh.Has(b.Links.Ending.Block)
}

// AdmitsIn is Admits for a holder that may not yet have written down what the mesh has told it.
func (b *Block) AdmitsIn(mesh Mesh, link claim.Link) bool {
	return b.Admits(link) && (b.Public() || !b.endedIn(mesh) && (b.ReaderOf(link) == "" || !b.revokedIn(mesh, Link{link})))
}

// Heed takes in the notices that the mesh has. A block whose links were all replaced
// elsewhere is superseded, even if its claim happens to be the better one.
func (b *Block) Heed(mesh Mesh) {
	b.advanceMain(mesh)
	for _, r := range slices.Clone(b.Links.Readers) {
		if b.revokedIn(mesh, r.Link) {
			b.Links.revokeWithSpares(r)
		}
	}
	b.heedTally(mesh)
	if b.Standing == Held && b.endedIn(mesh) {
		b.Standing = Superseded
	}
}

// Awaited returns the addresses at which a claim would give Heed something to do.
func (b *Block) Awaited(network claim.Network) (addresses []claim.Address) {
	for _, r := range b.Links.Readers {
		for _, n := range b.revocations(r.Link) {
			addresses = append(addresses, n.Address(network))
		}
	}
	if n, ok := b.nextTallying(); ok {
		addresses = append(addresses, n.Address(network))
	}
	if b.Standing == Held && b.Links.Ending != (Link{}) {
		addresses = append(addresses, b.Links.Ending.Block)
	}
	return addresses
}

// publicity returns the notice which says that a claim's block has never been unlisted, although the claim has the bit.
func (k *BlockKey) publicity(c *claim.Claim) Notice {
	return claim.Derive(k.Key, "wick public claim 1", c[:])
}

// alwaysPublic reports whether a claim's block is known never to have been unlisted.
func (k *BlockKey) alwaysPublic(mesh Mesh, c *claim.Claim) bool {
	return !WasUnlisted(c) || mesh.has(k.publicity(c))
}

// Recover returns the key of a claim's block if it comes from one of the seeds, with all that the mesh says of its links.
func (r *Keyring) Recover(mesh Mesh, c *claim.Claim) (BlockKey, bool) {
	key, ours := r.Derives(mesh.Network, c)
	if ours {
		key.heed(mesh, placeOf(c))
		key.Unlisted = !key.alwaysPublic(mesh, c)
	}
	return key, ours
}

// CancelledErasure returns the notice that takes back the erasure with some token.
func CancelledErasure(token string) Notice {
	return claim.Derive(sha256.Sum256([]byte(token)), "wick cancelled erasure 1")
}
