package directory

import (
	"crypto/sha256"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

// entry is all that stays in memory of a block.
type entry struct {
	name Name
	// When the claim and the record last changed; see ration.
	claimed, announced stamp
	place              Place // of the last record that was written, which may be an older one
}

// Node is a range of an Index: a leaf with up to leafSize entries, or else a
// branch. Blocks are never removed, so equal ranges have equal shapes and digests.
type Node struct {
	entries []entry // of a leaf, by address
	parts   *[fanOut]*Node
	digest  claim.Hash
	count   int32
	hashed  bool // digest is current
	shared  bool // other indexes use the node too, so it is copied to be changed
}

// Index holds the name of each block's best record, and where that is stored.
type Index struct {
	root *Node
	pool Pool // nil unless it is shared
}

func storedEntry(network claim.Network, r *claim.Record, at Place) entry {
	name := NameOf(network, r)
	name.setStored(true)
	return entry{name: name, place: at}
}

// add takes in a record that has become durable, unless a better one has.
func (x *Index) add(network claim.Network, r *claim.Record, at Place) {
	e := storedEntry(network, r, at)
	if old, known := x.find(e.name.Block()); !r.Claim.Door() && (!known || e.name.compare(&old.name) > 0) {
		x.put(e)
	}
}

// Len returns the number of blocks.
func (x *Index) Len() int { return x.root.len() }

func (n *Node) len() int {
	if n == nil {
		return 0
	}
	return int(n.count)
}

func (n *Node) search(block claim.Address) (int, bool) {
	for i := range n.entries {
		if order := n.entries[i].name.Block().Compare(block); order >= 0 {
			return i, order == 0
		}
	}
	return len(n.entries), false
}

func (x *Index) find(block claim.Address) (entry, bool) {
	n := x.root
	for depth := uint8(0); n != nil && n.parts != nil; depth++ {
		n = n.parts[digit(&block, depth)]
	}
	if n != nil {
		if i, ok := n.search(block); ok {
			return n.entries[i], true
		}
	}
	return entry{}, false
}

func (x *Index) put(e entry) { x.root = x.root.put(e, 0) }

func (n *Node) put(e entry, depth uint8) *Node {
	n, block := n.own(), e.name.Block()
	n.hashed = false
	if n.parts != nil {
		part := &n.parts[digit(&block, depth)]
		n.count -= int32((*part).len())
		*part = (*part).put(e, depth+1)
		n.count += (*part).count
		return n
	}
	i, known := n.search(block)
	if known {
		n.entries[i] = e
		return n
	}
	entries := slices.Concat(n.entries[:i], []entry{e}, n.entries[i:]) // no spare room, unlike append
	if len(entries) <= leafSize {
		n.entries, n.count = entries, int32(len(entries))
		return n
	}
	*n = Node{parts: new([fanOut]*Node)}
	for _, e := range entries {
		n.put(e, depth)
	}
	return n
}

// own returns n, or a copy of it that may be changed.
func (n *Node) own() *Node {
	switch {
	case n == nil:
		return &Node{}
	case !n.shared:
		return n
	case n.parts != nil:
		return &Node{parts: new(*n.parts), count: n.count}
	default:
		return &Node{entries: slices.Clone(n.entries), count: n.count}
	}
}

// at returns the node for r, which is made up if r lies within a leaf.
func (x *Index) at(r Range) *Node {
	n := x.root
	for depth := uint8(0); n != nil && depth < r.Digits; depth++ {
		if n.parts == nil {
			inside := slices.DeleteFunc(slices.Clone(n.entries), func(e entry) bool { return !r.contains(e.name.Block()) })
			return &Node{entries: inside, count: int32(len(inside))}
		}
		n = n.parts[digit(&r.Prefix, depth)]
	}
	return n
}

// hash returns a digest of the names in n, which is zero if there are none. It
// is a hash tree, since sums and XORs of hashes can be ground to collide.
func (n *Node) hash() claim.Hash {
	if n.len() == 0 {
		return claim.Hash{}
	}
	if !n.hashed {
		in := make([]byte, 1, 1+leafSize*NameSize)
		for i := range n.entries {
			in = append(in, n.entries[i].name[:]...)
		}
		if n.parts != nil {
			in[0] = 1
			for _, part := range n.parts {
				digest := part.hash()
				in = append(in, digest[:]...)
			}
		}
		n.digest, n.hashed = sha256.Sum256(in), true
	}
	return n.digest
}

// names yields the names in n by address.
func (n *Node) names(yield func(*Name) bool) { n.visit(yield) }

func (n *Node) visit(yield func(*Name) bool) bool {
	if n == nil {
		return true
	}
	for i := range n.entries {
		if !yield(&n.entries[i].name) {
			return false
		}
	}
	return n.parts == nil || !slices.ContainsFunc(n.parts[:], func(part *Node) bool { return !part.visit(yield) })
}

// share swaps the nodes that have changed for the pool's. Every record must
// have been written, so that equal names mean equal places.
func (x *Index) share() {
	if x.pool != nil {
		x.root = x.root.share(x.pool)
	}
}

func (n *Node) share(pool Pool) *Node {
	if n == nil || n.shared {
		return n
	}
	if n.parts != nil {
		for i, part := range n.parts {
			n.parts[i] = part.share(pool)
		}
	}
	for i := range n.entries {
		n.entries[i].claimed, n.entries[i].announced = 0, 0 // each router has its own
	}
	digest := n.hash()
	n.shared = true
	return pool.Share(digest, n)
}
