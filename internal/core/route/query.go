package route

import (
	"bytes"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// Route says where traffic for a block can go now.
type Route struct {
	Known     bool  // there is a claim
	Local     bool  // we originate it
	Repairing bool  // no next hop, but one may come soon; Config.Changed tells
	Rank      Rank  // the best we have advertised; every next hop admits it
	Metric    int   // of the best route, or 0 without one
	Hops      []Hop // feasible and usable, best first
}

// Hop is a feasible next hop.
type Hop struct {
	Friend Friend
	Metric int // the friend's metric plus the link's cost
}

// Door is a door with a route.
type Door struct {
	Address  claim.Address
	Distance int           // the metric, since doors start at 0
	Via      Friend        // the best next hop; -1 for our own door
	Feasible uint32        // a bit for each friend that is a next hop
	Since    time.Duration // when we learned of it
}

// Behind reports whether f is a feasible next hop to the door.
func (d Door) Behind(f Friend) bool { return d.Feasible>>f&1 != 0 }

// Route looks up a. The result's Hops use the memory of hops, so with a
// capacity of MaxFriends it does not allocate.
func (t *Table) Route(a claim.Address, hops []Hop) Route {
	s := t.find(a)
	if s == noSlot {
		return Route{Hops: hops[:0]}
	}
	return t.route(s, hops)
}

func (t *Table) route(s slot, hops []Hop) Route {
	b := t.blocks.at(s)
	r := Route{Known: true, Local: b.is(local), Repairing: b.is(reportedRepairing), Rank: t.rank(s), Hops: hops[:0]}
	if r.Local {
		r.Metric = int(b.proven)
		return r
	}
	var order [MaxFriends]preference
	for _, l := range t.links {
		p := l.preference(s, r.Rank.Metric)
		if p == unusable {
			continue
		}
		i := len(r.Hops)
		for r.Hops = append(r.Hops, Hop{}); i > 0 && order[i-1] > p; i-- {
			order[i], r.Hops[i] = order[i-1], r.Hops[i-1]
		}
		order[i], r.Hops[i] = p, Hop{Friend: l.friend, Metric: int(p.metric())}
	}
	if len(r.Hops) > 0 {
		r.Metric = r.Hops[0].Metric
	}
	return r
}

// rank is our feasible distance or, for a route that has just come, what the
// next tick will make it.
func (t *Table) rank(s slot) Rank {
	b := t.blocks.at(s)
	if b.feasible == noRoute {
		return Rank{Edition: b.edition, Metric: t.best(s, noRoute)}
	}
	return Rank{Edition: b.edition, Metric: b.feasible}
}

// Admits reports whether f may send us traffic for a, given the rank that f
// states for itself. Ours must be strictly better, and f must not be refused:
// we refuse a friend that may have missed the retraction of a better route.
func (t *Table) Admits(f Friend, a claim.Address, theirs Rank) bool {
	l, s := t.link(f), t.find(a)
	if l == nil || !l.up || !t.transit || s == noSlot {
		return false
	}
	ours := t.rank(s)
	refused := l.cells.at(s).is(awaited) && !t.blocks.at(s).is(reportedRepairing) // without next hops, nothing can loop
	return !refused && ours.Metric != noRoute && ours.Beats(theirs)
}

// Via returns a rank that f admits for a, whether or not f is feasible.
func (t *Table) Via(f Friend, a claim.Address) (Rank, bool) {
	l, s := t.link(f), t.find(a)
	if l == nil || s == noSlot || l.preference(s, noRoute) == unusable {
		return Rank{}, false
	}
	rank := t.rank(s)
	if !l.cells.at(s).feasible(rank.Metric) {
		rank.Metric = l.preference(s, noRoute).metric()
	}
	return rank, true
}

// Originating reports whether Originate is in force for a.
func (t *Table) Originating(a claim.Address) bool { return t.has(a, local) }

// Saved reports whether some friend has said that our best claim for a is on its disk.
func (t *Table) Saved(a claim.Address) bool { return t.has(a, saved) }

func (t *Table) has(a claim.Address, fact blockFact) bool {
	s := t.find(a)
	return s != noSlot && t.blocks.at(s).is(fact)
}

// Claim returns the best claim known for a, routed or not. It may read the disk.
func (t *Table) Claim(a claim.Address) (claim.Claim, bool) {
	r, ok := t.lookUp(a)
	return r.Claim, ok
}

// Beacon returns the best beacon known under a's best claim. It may read the disk.
func (t *Table) Beacon(a claim.Address) (claim.Beacon, bool) {
	r, ok := t.lookUp(a)
	return r.Beacon, ok
}

func (t *Table) lookUp(a claim.Address) (Record, bool) {
	if s := t.find(a); s != noSlot {
		if r := t.read(s); r != nil {
			return *r, true
		}
	}
	return Record{}, false
}

// Doors returns the routed doors, ordered by address, in the memory of into.
func (t *Table) Doors(into []Door) []Door {
	into = into[:0]
	var hops [MaxFriends]Hop
	for s, d := range t.doors {
		if b := t.blocks.at(s); b.is(reportedRouted) {
			r := t.route(s, hops[:])
			entry := Door{Address: b.address, Distance: r.Metric, Via: nobody, Since: d.since}
			if len(r.Hops) > 0 {
				entry.Via = r.Hops[0].Friend
			}
			for _, hop := range r.Hops {
				entry.Feasible |= 1 << hop.Friend
			}
			into = append(into, entry)
		}
	}
	slices.SortFunc(into, func(a, b Door) int { return bytes.Compare(a.Address[:], b.Address[:]) })
	return into
}

// Stats is cheap.
func (t *Table) Stats() Stats {
	stats := t.stats
	stats.Repairing = t.repairing.len
	return stats
}

// Blocks returns every block with a known claim, in no meaningful order.
func (t *Table) Blocks() []claim.Address {
	blocks := make([]claim.Address, 0, t.stats.Claims)
	for s := range t.blocks.len() {
		if b := t.blocks.at(s); b.is(used) && !b.is(isDoor) {
			blocks = append(blocks, b.address)
		}
	}
	return blocks
}
