package home

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/naming"
)

// A block's links derive from its count of renewals. A router may not know the last count, as its disk may be old and its friends behind.
// To add one could then give the very links that a thief has. So a renewal leaps to the tick of its claim: journal/claims-by-the-clock.md.
//
// Paper finds the count by notices. One ends each count that is left, and three say in which era, in which span of that, and where a leap has landed.
// The first era is for release 0.3.1, which adds one. Each later era is a day.
const (
	// countsPerEra also bounds the work that a damaged file can cause.
	countsPerEra  = ticksPerDay
	countsPerSpan = 1 << 8
	lastCount     = math.MaxInt32
	// endedAhead is how many counts a leap from the first era ends, since release 0.3.1 may have added some unseen.
	endedAhead = 4
)

// countAt returns the count for links that are made with a claim. It leaves an era to spare.
func (k *BlockKey) countAt(p place) int {
	return int(min(k.tickOf(p)+countsPerEra, lastCount-2*countsPerEra))
}

// renewalTime returns the time to sign new links at. Routers whose clocks are well behind the newest claim would all
// count on from that, and make the same links, so each of them draws a time instead.
func (k *BlockKey) renewalTime(newest place, now time.Time) time.Time {
	const spread = 4096 // ticks
	last := k.tickOf(newest)
	if tickAt(now, last)+wellBehind > last && now.After(firstDay) {
		return now
	}
	return firstDay.Add(time.Duration(last+rand.Uint64N(spread)) * TickLength)
}

// Renewals returns the count that the links derive from.
func (l *Links) Renewals() int { return l.Era*countsPerEra + l.Leap + len(l.Ended) }

// NewerThan reports whether the links have replaced others of their block.
func (l *Links) NewerThan(other *Links) bool {
	return cmp.Or(cmp.Compare(l.Renewals(), other.Renewals()), cmp.Compare(l.Salt, other.Salt)) > 0
}

// ending returns the notice that replaces all the links that the block has after so many renewals.
// No links have an era's first count, so that notice only says that the era has begun.
func (k *BlockKey) ending(network claim.Network, renewals int) Notice {
	return Notice(k.derive("wick ending 1", network, renewals))
}

func (k *BlockKey) span(network claim.Network, count int) Notice {
	return Notice(k.derive("wick span 1", network, count/countsPerSpan))
}

func (k *BlockKey) landing(network claim.Network, count int) Notice {
	return Notice(k.derive("wick leap 1", network, count))
}

// signposts returns the notices by which countAfter finds a count in a later era.
func (k *BlockKey) signposts(network claim.Network, count int) []Notice {
	return []Notice{k.ending(network, count-count%countsPerEra), k.span(network, count), k.landing(network, count)}
}

// countAfter returns the next count that the mesh says the block may have had, in an era up to the last.
func (k *BlockKey) countAfter(mesh Mesh, count, lastEra int) (_ int, ok bool) {
	if count%countsPerEra < countsPerEra-1 && mesh.has(k.ending(mesh.Network, count)) {
		return count + 1, true
	}
	if count == 0 || mesh.Has == nil {
		return count, false
	}
	for n := max(int64(count)+1, countsPerEra); n/countsPerEra <= int64(min(lastEra, lastCount/countsPerEra-1)); {
		switch at := int(n); {
		case at%countsPerEra == 0 && mesh.has(k.ending(mesh.Network, at)):
			return at + 1, true
		case at%countsPerEra == 0:
			n += countsPerEra
		case at%countsPerSpan == 0 && !mesh.has(k.span(mesh.Network, at)):
			n += countsPerSpan
		case mesh.has(k.landing(mesh.Network, at)):
			return at, true
		default:
			n++
		}
	}
	return count, false
}

// heed counts the times that the mesh says the block was given new links, up to the day of a claim.
func (k *BlockKey) heed(mesh Mesh, newest place) {
	for more := true; more; {
		k.Renewals, more = k.countAfter(mesh, k.Renewals, k.countAt(newest)/countsPerEra)
	}
}

// heedRenewals drops the readers whose links were revoked after any renewal from the block's last to the key's.
// A name's first link after a renewal derives from the block key, as does its notice.
func (b *Block) heedRenewals(key *BlockKey, mesh Mesh) {
	if len(b.Links.Readers) == 0 {
		return
	}
	var since []Block
	for _, n := range key.countsSince(mesh, b.Links.Renewals()) {
		for _, salt := range key.salts(mesh, n, b) {
			since = append(since, Block{Links: key.linkKeys(mesh.Network, n, salt)})
		}
	}
	// A follower of release 0.3.1 has dropped its leap. What was revoked before that says nothing of its readers.
	own := slices.IndexFunc(since, func(then Block) bool { return then.Links.Main == b.Links.Main })
	for _, then := range since[max(own, 0):] {
		for _, r := range slices.Clone(b.Links.Readers) {
			link := r.Link
			if then.Links.Main != b.Links.Main {
				link = then.Links.derived(then.Links.ReaderKey, r.Name, 0)
			}
			if then.revokedIn(mesh, link) {
				b.RemoveReader(r.Name)
			}
		}
	}
}

// countsSince returns the counts that the block may have had, from one of them to the key's.
func (k *BlockKey) countsSince(mesh Mesh, n int) (counts []int) {
	for era := k.Renewals / countsPerEra; n <= k.Renewals; {
		counts = append(counts, n)
		switch next, found := k.countAfter(mesh, n, era); {
		case found:
			n = next
		case era == 0:
			n++
		default:
			n = max(n+1, k.Renewals)
		}
	}
	return counts
}

// countRenewals brings a key up to date with its block here and with the mesh, for a claim that is to have some place.
// If that claim renews the links, it returns the notices that end those before.
func (o Owner) countRenewals(key *BlockKey, next place, renew bool) (left []Notice, _ error) {
	b, mesh := o.State.Block(key.Name), o.Mesh()
	if b != nil {
		b.Heed(mesh) // while it still has the key that the notices may come from
		key.Renewals = max(key.Renewals, b.Links.Renewals())
	}
	key.heed(mesh, next)
	if b != nil {
		if !renew && !b.Copied && b.Links.Renewals() > 0 && o.rivalled(key, b) {
			return nil, fmt.Errorf("the links of %s were also replaced on a router that knew nothing of those here, and a thief may have either: run \"wick rekey %s --new-links\"", b.Name, naming.Quote(b.Name))
		}
		b.heedRenewals(key, mesh)
	}
	if renew {
		count := max(key.Renewals+1, key.countAt(next))
		if count%countsPerEra == 0 {
			count++
		}
		left = []Notice{key.ending(o.Network, key.Renewals)}
		for n := key.Renewals + 1; n < min(key.Renewals+endedAhead, countsPerEra); n++ {
			left = append(left, key.ending(o.Network, n))
		}
		key.Renewals = count
	}
	if filed := o.Ring.At(key.Host); filed != nil {
		filed.Renewals = key.Renewals
	}
	return left, nil
}

// rivalled reports whether the key has come to later links than the block's, although nobody has ended those.
func (o Owner) rivalled(key *BlockKey, b *Block) bool {
	salt := key.salt(o.Mesh(), b)
	later := key.Renewals > b.Links.Renewals() || salt > b.Links.Salt
	return later && o.Claimed != nil && b.Links.Ending != Link{} && !b.endedIn(o.Mesh()) && key.linkKeys(o.Network, key.Renewals, salt).Main != b.Links.Main
}
