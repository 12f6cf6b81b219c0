package directory

import (
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

// Loader builds an Index from all the records of a Store at once. Adding them one
// by one would copy a leaf each time, and leave the leaves scattered among that garbage.
type Loader struct{ found []entry }

// NewLoader returns one with room for so many records.
func NewLoader(records int) *Loader { return &Loader{make([]entry, 0, records)} }

// Add takes in a record. It reports false for one that no index holds.
func (l *Loader) Add(network claim.Network, r *claim.Record, at Place) bool {
	if r.Claim.Door() {
		return false
	}
	l.found = append(l.found, storedEntry(network, r, at))
	return true
}

// Finish returns the index of each block's best record, and the places of all others.
func (l *Loader) Finish() (index Index, unused []Place) {
	slices.SortFunc(l.found, func(a, b entry) int { return a.name.compare(&b.name) })
	best := l.found[:0]
	for i, e := range l.found {
		if i+1 < len(l.found) && l.found[i+1].name.Block() == e.name.Block() {
			unused = append(unused, e.place)
		} else {
			best = append(best, e)
		}
	}
	return Index{root: nodeOf(best, 0)}, unused
}

// nodeOf returns the node of sorted entries whose first digits, up to depth, are the same.
func nodeOf(entries []entry, depth uint8) *Node {
	if len(entries) == 0 {
		return nil
	}
	if len(entries) <= leafSize {
		return &Node{entries: slices.Clone(entries), count: int32(len(entries))}
	}
	n := &Node{parts: new([fanOut]*Node), count: int32(len(entries))}
	for i := range n.parts {
		end := 0
		for end < len(entries) && digit(new(entries[end].name.Block()), depth) == i {
			end++
		}
		n.parts[i], entries = nodeOf(entries[:end], depth+1), entries[end:]
	}
	return n
}
