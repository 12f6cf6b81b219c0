package home

import (
	"encoding/binary"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

// maxRenewals bounds the work that a damaged file can cause.
const maxRenewals = 1 << 16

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

// Block returns what a router holds until the mesh has the notice. It is the same on every holder.
func (n Notice) Block(network claim.Network) Block {
	raw, key := claim.Derive(n, "wick notice serial 1"), claim.BlockKey(n)
	version := unlistedBit | firstVersion(binary.BigEndian.Uint64(raw[:])>>(64-serialBits))
	b := Block{Address: n.Address(network), Key: claim.Derive(n, "wick notice serving key 1"), Standing: Held, Legs: DefaultLegs}
	b.Claim, b.Links.Main = key.Sign(network, version, b.Key), Link{key.MainLink(network)}
	return b
}

// Mesh is what a router knows of the mesh's claims. With no Has, that is nothing.
type Mesh struct {
	Network claim.Network
	Has     func(claim.Address) bool
}

func (m Mesh) has(n Notice) bool { return m.Has != nil && m.Has(n.Address(m.Network)) }

// NoticeOf returns the notice that revokes a reader's link. The holders of a claim that release 0.2
// signed share only its serving key, and a block that was given up has lost even that.
func (b *Block) NoticeOf(link claim.Link) (n Notice, ok bool) {
	key := b.Links.NoticeKey
	if key == (Key{}) {
		key = Key(b.Key)
	}
	return claim.Derive(key, "wick notice 1", link.Secret[:], link.Pass[:]), key != Key{}
}

// Notices returns all that the mesh should have of a block.
func (b *Block) Notices() []Notice {
	notices := slices.Clone(b.Links.Ended)
	for _, link := range b.Links.Revoked {
		if n, ok := b.NoticeOf(link.Link); ok {
			notices = append(notices, n)
		}
	}
	return notices
}

func (b *Block) revokedIn(mesh Mesh, link Link) bool {
	n, ok := b.NoticeOf(link.Link)
	return ok && mesh.has(n)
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
	for _, r := range slices.Clone(b.Links.Readers) {
		if b.revokedIn(mesh, r.Link) {
			b.Links.revoke(r.Link)
		}
	}
	if b.Standing == Held && b.endedIn(mesh) {
		b.Standing = Superseded
	}
}

// Awaited returns the addresses at which a claim would give Heed something to do.
func (b *Block) Awaited(network claim.Network) (addresses []claim.Address) {
	for _, r := range b.Links.Readers {
		if n, ok := b.NoticeOf(r.Link.Link); ok {
			addresses = append(addresses, n.Address(network))
		}
	}
	if b.Standing == Held && b.Links.Ending != (Link{}) {
		addresses = append(addresses, b.Links.Ending.Block)
	}
	return addresses
}

// ending returns the notice that replaces all the links that the block has after so many renewals.
func (k *BlockKey) ending(network claim.Network, renewals int) Notice {
	return Notice(k.derive("wick ending 1", network, renewals))
}

// Heed counts the times that the mesh says the block was given new links.
func (k *BlockKey) Heed(mesh Mesh) {
	for k.Renewals < maxRenewals && mesh.has(k.ending(mesh.Network, k.Renewals)) {
		k.Renewals++
	}
}
