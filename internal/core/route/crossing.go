package route

import (
	"math"
	"time"
)

const (
	// MaxToll is the most that a router adds to the cost of each of its links; see package toll.
	// It is well above the usual toll, or the thinnest lines would get the routes that their wider neighbours shed.
	MaxToll = 20
	// A door's weight falls by a factor of e with each falloff of its distance. The further apart two
	// doors are, the likelier it is that a shorter way than this router's joins them.
	falloff = 12
)

// Crossing estimates how many routes pass through this router, in arbitrary units. Two doors count, by their weights,
// if the friend towards each reaches the other through here. cheaper is the same if the router's links cost one less.
// Only metrics enter, and each friend's only for pairs of doors that it leads to. The links have this toll in their costs.
func (t *Table) Crossing(doors []Door, toll int) (present, cheaper float64) {
	// By the friend that leads to some doors, the weight of those that another reaches through here.
	var through, nearly [MaxFriends][MaxFriends]float64
	for _, l := range t.links {
		cost := t.costToUs(l, doors, toll)
		for _, d := range doors {
			rise, ok := t.rise(l, d)
			if ok && rise >= cost {
				through[d.Via][l.friend] += d.Weight()
			}
			if ok && rise >= cost-1 {
				nearly[d.Via][l.friend] += d.Weight() * math.Exp(1.0/falloff)
			}
		}
	}
	for _, a := range t.links {
		for _, b := range t.links {
			present += through[a.friend][b.friend] * through[b.friend][a.friend]
			cheaper += nearly[a.friend][b.friend] * nearly[b.friend][a.friend]
		}
	}
	all := math.SmallestNonzeroFloat64
	for _, d := range doors {
		all += when(d.Via != nobody, d.Weight())
	}
	return present / all, cheaper / all / math.Exp(1.0/falloff)
}

// Weight is how much a door counts in Table.Crossing.
func (d Door) Weight() float64 { return math.Exp(-float64(d.Distance) / falloff) }

// rise returns how much more than we do a friend advertises for a door that lies behind another.
func (t *Table) rise(l *link, d Door) (by int, ok bool) {
	s := t.find(d.Address)
	if s == noSlot || d.Via == nobody || d.Via == l.friend || !l.usable || !l.cells.at(s).is(routed) || !t.transit {
		return 0, false
	}
	return int(l.cells.at(s).metric) - int(t.doors.at(s).metric), true
}

// costToUs infers what a friend adds to the routes that it takes from us. That includes its toll, of which it says nothing.
// It is the greatest rise that is at all common, since the friend has no reason to take a longer route.
func (t *Table) costToUs(l *link, doors []Door, toll int) int {
	var weights [MaxToll + 3]float64
	least, most := max(int(l.cost)-toll-1, 1), 0.0 // the two ends may round the link's cost differently
	for _, d := range doors {
		if rise, ok := t.rise(l, d); ok && rise >= least && rise-least < len(weights) {
			weights[rise-least] += d.Weight()
			most = max(most, weights[rise-least])
		}
	}
	if most == 0 {
		return least + 1
	}
	cost := len(weights) - 1
	for weights[cost] < most/4 {
		cost--
	}
	return least + cost
}

// FriendsToll returns the highest toll that a friend's metrics show.
func (t *Table) FriendsToll(doors []Door, toll int) (most int) {
	for _, l := range t.links {
		most = max(most, t.costToUs(l, doors, toll)-(int(l.cost)-toll))
	}
	return most
}

// Refresh has the next tick tell friends each metric that has changed by too little to be sent at once.
// Otherwise a toll would move only the routes of the router's own friends.
func (t *Table) Refresh(now time.Duration) {
	for s := range t.doors.len() {
		if d := t.doors.at(s); d.is(advertised) {
			if best, _ := t.best(s, d.feasible); best != unusable && best.metric() != d.metric {
				d.set(stale)
				t.touch(now, s)
			}
		}
	}
}
