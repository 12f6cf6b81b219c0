package home

import (
	"math"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

// A block's links derive from its count of renewals, which paper finds by the notice that ends each count.
// The count's upper half is its era. A router that takes a block over starts the era of the day,
// so its links are none of an earlier day's, however many renewals it has missed: journal/bugs/second-heir-repeats-new-links.md.
const (
	// countsPerEra also bounds the work that a damaged file can cause.
	countsPerEra = 1 << 16
	lastCount    = math.MaxInt32
)

// eraOf returns the latest era that a block can have under a claim with some version.
func eraOf(version uint64) int {
	return min(int(version%(1<<generationBits))/generationsPerDay+1, lastCount/countsPerEra-1)
}

// Renewals returns the count that the links derive from.
func (l *Links) Renewals() int { return l.Era*countsPerEra + len(l.Ended) }

// InLaterEra reports whether the key's count has left the first era, which is the only one that release 0.3.1 knows.
func (k *BlockKey) InLaterEra() bool { return k.Renewals >= countsPerEra }

// ending returns the notice that replaces all the links that the block has after so many renewals.
// No links have an era's first count, so that notice only says that the era has begun.
func (k *BlockKey) ending(network claim.Network, renewals int) Notice {
	return Notice(k.derive("wick ending 1", network, renewals))
}

// countAfter returns the next count that the mesh says the block has had, in an era up to the last.
func (k *BlockKey) countAfter(mesh Mesh, count, lastEra int) (_ int, ok bool) {
	if count%countsPerEra < countsPerEra-1 && mesh.has(k.ending(mesh.Network, count)) {
		return count + 1, true
	}
	for era := count/countsPerEra + 1; count > 0 && mesh.Has != nil && era <= lastEra; era++ {
		if mesh.has(k.ending(mesh.Network, era*countsPerEra)) {
			return era*countsPerEra + 1, true
		}
	}
	return count, false
}

// heed counts the times that the mesh says the block was given new links.
func (k *BlockKey) heed(mesh Mesh, lastEra int) {
	for more := true; more; {
		k.Renewals, more = k.countAfter(mesh, k.Renewals, lastEra)
	}
}

// heedRenewals drops the readers whose links were revoked after any renewal from the block's last to the key's.
// A name's first link after a renewal derives from the block key, as does its notice.
func (b *Block) heedRenewals(key *BlockKey, mesh Mesh) {
	era := key.Renewals / countsPerEra
	for n := b.Links.Renewals(); n <= key.Renewals && len(b.Links.Readers) > 0; {
		then := Block{Links: key.linkKeys(mesh.Network, n)}
		for _, r := range slices.Clone(b.Links.Readers) {
			link := r.Link
			if then.Links.Main != b.Links.Main {
				link = then.Links.derived(then.Links.ReaderKey, r.Name, 0)
			}
			if then.revokedIn(mesh, link) {
				b.RemoveReader(r.Name)
			}
		}
		if next, found := key.countAfter(mesh, n, era); found {
			n = next
		} else {
			n = max(n+1, era*countsPerEra)
		}
	}
}

// countRenewals brings a key up to date with its block here and with the mesh, and then adds some.
// A leap goes into an era, and returns the notices that end the links of the one that it leaves.
func (o Owner) countRenewals(key *BlockKey, add, era int) (left []Notice) {
	b := o.State.Block(key.Name)
	if b != nil {
		b.Heed(o.Mesh()) // while it still has the key that the notices may come from
		key.Renewals = max(key.Renewals, b.Links.Renewals())
	}
	if key.heed(o.Mesh(), era); b != nil {
		b.heedRenewals(key, o.Mesh())
	}
	if add >= shortestLeap && key.Renewals < era*countsPerEra {
		for n := range add {
			left = append(left, key.ending(o.Network, key.Renewals+n))
		}
		key.Renewals = era * countsPerEra
	}
	key.Renewals += add
	if filed := o.Ring.At(key.Host); filed != nil {
		filed.Renewals = key.Renewals
	}
	return left
}

// A router that takes a block over may not know the last count, even of this era: its friends may be behind.
// To add one could then give the very links that a thief has. So its first renewal leaps, at the cost of a notice for each count.
// The length is drawn, since the renewal that it has missed may have been a leap too: journal/bugs/new-links-repeat-the-seized-ones.md.
const (
	shortestLeap = 4
	leapLengths  = 8
)

// renewalStep returns what a new claim adds to a block's count of renewals, and keeps TakenOver true.
func (s *State) renewalStep(block claim.Address, takeover, renew bool) int {
	takenOver := s.dropTakenOver(block) || takeover
	switch {
	case renew && takenOver:
		return shortestLeap + int(randomKey()[0])%leapLengths
	case renew:
		return 1
	case takenOver:
		s.TakenOver = append(s.TakenOver, Link{claim.Link{Block: block}})
	}
	return 0
}

func (s *State) dropTakenOver(block claim.Address) (found bool) {
	before := len(s.TakenOver)
	s.TakenOver = slices.DeleteFunc(s.TakenOver, func(l Link) bool { return l.Block == block })
	return len(s.TakenOver) < before
}
