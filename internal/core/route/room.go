package route

import (
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
)

// Doors cost nothing to make, so a table has room for less than twice the doors
// that its router remembers. The others are strangers. In a full table the
// strangers with the lowest addresses stay. An address is a hash, so that is a
// proof of work, and since all routers rank alike, a door that wins has a route
// from everywhere. Each friend brings strangers only at a bounded rate.

// place is where a record that we do not hold may go.
type place struct {
	ok   bool
	slot slot // whose door gives way; noSlot for a free one
}

// Price returns how many leading zero bits the address of a new door needs to be
// taken in everywhere. It is 0 except in a flood. A new router takes a flooded
// mesh for the usual one, so this is the word of its median friend.
func (t *Table) Price() int {
	prices := t.words(func(l *link) int { return l.price })
	return prices[len(prices)/2]
}

// Work returns the number of leading zero bits of a door's address, up to maxPrice.
func Work(a claim.Address) int {
	return min(bits.LeadingZeros32(binary.BigEndian.Uint32(a[:])), maxPrice)
}

// ownPrice is what ranks a door above all but a few strangers. Merely winning a
// place is not enough, since the best go first where budgets are spent.
func (t *Table) ownPrice() int {
	const few = 16
	if len(t.index) < t.room {
		return 0
	}
	var strangers [maxPrice + 1]int // by work
	live := 0
	for a, s := range t.index {
		if !t.remembered(a) {
			strangers[Work(a)]++
			live += when(!t.doors.at(s).dead(), 1)
		}
	}
	price := maxPrice
	for ahead := 0; price > 0 && ahead+strangers[price-1] < few; price-- {
		ahead += strangers[price-1]
	}
	return when(live >= few, price)
}

func (t *Table) remembered(a claim.Address) bool {
	return t.config.Remembered != nil && t.config.Remembered(a)
}

// doubted reports whether a door may be freshly minted. A new router cannot
// tell, so it takes the word of most friends that have named the door.
func (t *Table) doubted(s slot) bool {
	if t.config.Wary != nil && t.config.Wary() {
		return !t.remembered(t.doors.at(s).address)
	}
	votes := 0
	for _, l := range t.links {
		if c := l.cells.at(s); c.is(holds) {
			votes += when(c.is(doubts), 2) - 1
		}
	}
	return votes > 0
}

// findPlace decides whether door a may enter. If we hold another record of it,
// the better one wins.
func (t *Table) findPlace(a claim.Address, record *claim.Record, remembered bool) place {
	if s := t.find(a); s != noSlot {
		ours := t.doors.at(s).record.Value()
		return place{record.Beats(&ours), s}
	}
	if len(t.index) < t.room {
		return place{true, noSlot}
	}
	weakest, usual := t.survey()
	t.room = min(max(t.room, usual*roomPercent/100), MaxDoors)
	switch {
	case len(t.index) < t.room:
		return place{true, noSlot}
	case weakest == noSlot:
		return place{}
	}
	d := t.doors.at(weakest)
	return place{remembered || d.dead() || a.Compare(d.address) < 0, weakest}
}

// survey returns the stranger that would give way first, and the usual size of
// the table. A router that remembers nothing takes the mesh as it first finds it.
func (t *Table) survey() (weakest slot, usual int) {
	weakest = noSlot
	own := 0
	for s := range t.doors.len() {
		switch d := t.doors.at(s); {
		case !d.is(used):
		case d.is(local) || t.remembered(d.address):
			usual++
			own += when(d.is(local), 1)
		case weakest == noSlot || d.weakerThan(t.doors.at(weakest)):
			weakest = s
		}
	}
	if usual == own && !t.catchUp.ever {
		usual = len(t.index)
	}
	return weakest, usual
}

func (d *door) weakerThan(other *door) bool {
	if d.dead() != other.dead() {
		return d.dead()
	}
	return d.address.Compare(other.address) > 0
}

// charge spends a friend's budget for strangers on one that is to go in place p.
// Before we have first caught up, every door is news and none is charged for.
func (t *Table) charge(now time.Duration, budget *sched.Budget, p place) bool {
	cost := 1 + when(p.slot != noSlot, evictionCost)
	return !t.catchUp.ever || budget.Take(now, time.Duration(cost)*strangerGap, t.room/cost)
}

// takeIn verifies and installs a record from a friend. It returns noSlot if the
// record has no place, is beyond the friend's budgets, or is forged.
func (t *Table) takeIn(now time.Duration, l *link, a claim.Address, record *claim.Record) slot {
	if !t.afford(now, &l.checking, recordHashes) {
		t.stats.Refused++
		return noSlot
	}
	remembered := t.find(a) == noSlot && t.remembered(a)
	p := t.findPlace(a, record, remembered)
	if admitted := p.ok && (remembered || t.charge(now, &l.strangers, p)); !admitted {
		t.stats.Refused++
		return noSlot
	}
	t.stats.Verified++
	if !record.Claim.Door() || !t.config.Verifier.Signed(t.config.Network, record) {
		t.stats.Rejected++
		return noSlot
	}
	return t.install(now, p.slot, a, record)
}

// offer is a friend's door that we have not taken in.
type offer struct {
	address claim.Address
	routed  bool
}

func (t *Table) decline(now time.Duration, l *link, id slot, a claim.Address, routed bool) {
	if l.declined == nil {
		l.declined = map[slot]offer{}
	}
	l.declined[id] = offer{a, routed}
	l.bind(id, noSlot)
	t.scheduleOffers(now)
}

func (t *Table) scheduleOffers(now time.Duration) {
	t.offersAt = min(t.offersAt, t.onTick(now+strangerGap))
	t.scheduleSweep(now) // for the price
}

// reviewPrice tells friends if our price has changed.
func (t *Table) reviewPrice() {
	if price := t.ownPrice(); price != t.price {
		t.price = price
		t.relist()
	}
}

// reconsider pulls the declined doors that would be taken in now: all that are
// known or remembered, and the best strangers. It goes on while some are left.
func (t *Table) reconsider(now time.Duration, l *link) {
	ids := slices.SortedFunc(maps.Keys(l.declined), func(a, b slot) int {
		return l.declined[a].address.Compare(l.declined[b].address)
	})
	budget, strangersFit := l.strangers, true // a copy: they are charged for when they come
	for _, id := range ids {
		switch o := l.declined[id]; {
		case !o.routed:
			continue
		case t.find(o.address) != noSlot || t.remembered(o.address):
			l.pulls.add(id)
		case strangersFit:
			p := t.findPlace(o.address, nil, false)
			strangersFit = p.ok && t.charge(now, &budget, p)
			if strangersFit {
				l.pulls.add(id)
			}
		}
		t.scheduleOffers(now)
	}
}
