package home

import (
	"encoding/binary"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

// Two routers that renew a block's links in one tick come to the same count. So links also derive from a salt, which
// is a 1 followed by saltBytes of their claim's hash. Paper finds it byte by byte, by a notice for each of its prefixes.
const saltBytes = 3

// saltOf is higher for the claim that wins, of two with one place.
func saltOf(c *claim.Claim) uint32 {
	hash := c.Hash()
	return binary.BigEndian.Uint32([]byte{1, ^hash[1], ^hash[2], ^hash[3]})
}

func (k *BlockKey) salting(network claim.Network, count int, prefix uint32) Notice {
	return claim.Derive(k.derive("wick salt 1", network, count), "wick salt prefix 1", binary.BigEndian.AppendUint32(nil, prefix))
}

// saltings returns the notices by which salts finds one.
func (k *BlockKey) saltings(network claim.Network, count int, salt uint32) (notices []Notice) {
	for ; salt > 1; salt >>= 8 {
		notices = append(notices, k.salting(network, count, salt))
	}
	return notices
}

// salts returns all that the links of a count may have had, in rising order. Earlier releases had the salt 0. The block may be nil.
func (k *BlockKey) salts(mesh Mesh, count int, b *Block) []uint32 {
	var found []uint32
	if count >= countsPerEra && mesh.has(k.landing(mesh.Network, count)) {
		found = []uint32{1}
	}
	for range saltBytes {
		var longer []uint32
		for _, prefix := range found {
			for next := prefix << 8; next < (prefix+1)<<8; next++ {
				if mesh.has(k.salting(mesh.Network, count, next)) {
					longer = append(longer, next)
				}
			}
		}
		found = longer
	}
	if b != nil && b.Links.Renewals() == count {
		found = append(found, b.Links.Salt)
	}
	return slices.Compact(slices.Sorted(slices.Values(append(found, 0))))
}

// salt returns that of the key's latest links.
func (k *BlockKey) salt(mesh Mesh, b *Block) uint32 { return slices.Max(k.salts(mesh, k.Renewals, b)) }
