package route

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
)

type cellFact uint16

const (
	// What the friend has said.
	holds       cellFact = 1 << iota // it has our record, and calls the door cell.id
	routed                           // it advertises cell.metric
	asked                            // it has sent a retraction since the last tick
	wantsRecord                      // it has sent a Pull, or a worse record
	doubts                           // it named the door as one that it has yet to take in

	// What we have said.
	mentioned // it has had an update on this door
	named     // it knows which door the slot stands for
	replaced  // it takes the slot for a door that has been evicted
	toldRoute // our last update had a route
	awaited   // it has yet to answer our last retraction

	// What we are to say.
	dirty // the cell is in at least one of the link's queues
	toAsk
	toAnswer
)

// cell is the state of one door on one link.
type cell struct {
	flags[cellFact]
	id            slot
	metric        metric // the last that the friend advertised
	proved, shown proof  // by the friend, and by us
	rounds        uint8  // our last ask's in the high half, the friend's in the low half
	demerits      demerits
}

func (c *cell) ourRound() uint8   { return c.rounds >> 4 }
func (c *cell) theirRound() uint8 { return c.rounds & roundMask }

func (c *cell) feasible(distance metric) bool { return c.is(routed) && c.metric < distance }

// queue names the sets of doors that a friend is owed an update on. They are
// sent in this order.
type queue int

const (
	overdue   queue = iota // what was urgent when the friend sent Sync
	urgent                 // retractions, answers, and routes that friends wait for
	naming                 // doors that are new to the friend, or that it has pulled
	improving              // better metrics
	queueCount
)

// link is the routing state of one friend.
type link struct {
	friend   Friend
	cost     metric
	handicap metric // see Table.SetHandicap
	ailing   bool
	up       bool
	usable   bool // up, and its routes are not left over from before an outage
	demerits demerits
	downAt   time.Duration // its last outage

	// Budgets outlast a sequence, or reconnecting would refill them.
	strangers, checking, proving sched.Budget

	sequence
}

// sequence is the part of a link that dies with the tunnel's sequence.
type sequence struct {
	cells paged[cell]
	slots paged[slot] // by the friend's ID: our slot plus one

	queues [queueCount]slotSet

	ourSync, theirSync          uint32
	syncAt, lag                 time.Duration // when we last sent Sync, and how long the last Synced took
	syncOpen, syncAsked         bool
	toSync, toSynced, toList    bool
	toRecall, byName            bool // byName lasts from the friend's Recall until we have caught up, and listed all
	price, meshSize             int  // as its last Listed said
	heardListed, friendCaughtUp bool

	pulls      slotSet // the friend's IDs that we are to send a Pull for
	unchecked  slotSet // the friend's IDs whose routes we ignored for lack of budget
	unprovable slotSet // slots whose tokens we left out for lack of budget

	declined map[slot]offer // by the friend's ID
}

func (t *Table) link(f Friend) *link {
	if f < 0 || f >= MaxFriends {
		return nil
	}
	return t.byFriend[f]
}

// Up reports that the tunnel to f works. If fresh, both sides have forgotten
// all that was said. Otherwise nothing was lost. Cost is 1 to MaxCost.
func (t *Table) Up(now time.Duration, f Friend, cost int, fresh bool) {
	l := t.byFriend[f]
	if l == nil {
		l, fresh = &link{friend: f, handicap: t.handicaps[f]}, true
		t.byFriend[f] = l
		t.links = append(t.links, l)
		slices.SortFunc(t.links, func(a, b *link) int { return cmp.Compare(a.friend, b.friend) })
	}
	t.Down(now, f)
	l.up, l.cost = true, linkCost(cost)
	if fresh {
		t.restart(l)
	} else {
		// The friend may not have noticed the outage, so we ask.
		l.sync(now)
		l.heardListed = false
	}
	t.watchAll()
	t.scheduleTick(now)
}

func (l *link) sync(now time.Duration) {
	l.ourSync++
	l.toSync, l.syncOpen, l.syncAt = true, true, now
}

func linkCost(cost int) metric { return metric(min(max(cost, 1), MaxCost)) }

// restart begins a new sequence by listing every door that we have a route to.
func (t *Table) restart(l *link) {
	l.sequence, l.usable = sequence{toList: true, toRecall: t.catchUp.ever}, true
	l.cells.growTo(t.doors.len())
	// Friends start at different places, so together they cover the table sooner.
	l.queues[naming].cursor = slot(t.rand.IntN(int(t.doors.len()) + 1))
	for s := range t.doors.len() {
		if t.transit && t.doors.at(s).is(advertised) {
			l.mark(s, naming)
		}
	}
}

// Down reports that the tunnel to f has stopped working. What f has said is
// kept, unused, in case the sequence resumes.
func (t *Table) Down(now time.Duration, f Friend) {
	l := t.link(f)
	if l == nil || !l.up {
		return
	}
	l.up = false
	t.stopUsing(now, l)
	t.lostFriend()
}

// Stalling reports the start or end of an outage that the tunnel to f stays up through. Its routes
// are not used meanwhile. It counts like any other, so a link that keeps stalling comes last among the feasible ones.
func (t *Table) Stalling(now time.Duration, f Friend, stalling bool) {
	switch l := t.link(f); {
	case l == nil || !l.up:
	case stalling:
		t.stopUsing(now, l)
	default:
		l.sync(now)
		t.scheduleTick(now)
	}
}

func (t *Table) stopUsing(now time.Duration, l *link) {
	l.usable, l.syncOpen, l.downAt = false, false, now
	t.blame(now, &l.demerits, outageDemerit)
	t.touchVia(now, l)
}

// Remove forgets f.
func (t *Table) Remove(now time.Duration, f Friend) {
	if l := t.link(f); l != nil {
		t.Down(now, f)
		t.byFriend[f] = nil
		t.links = slices.DeleteFunc(t.links, func(other *link) bool { return other == l })
	}
}

// SetCost changes the cost of the link to f.
func (t *Table) SetCost(now time.Duration, f Friend, cost int) {
	if l := t.link(f); l != nil && l.cost != linkCost(cost) {
		l.cost = linkCost(cost)
		t.touchVia(now, l)
	}
}

// SetHandicap has f's routes count as if f had advertised them so much longer. Other friends then become
// next hops by an ordinary repair, so the router says and sends nothing that it would not if they were.
func (t *Table) SetHandicap(now time.Duration, f Friend, by int) {
	t.handicaps[f] = metric(by)
	if l := t.link(f); l != nil && l.handicap != metric(by) {
		l.handicap = metric(by)
		t.touchVia(now, l)
	}
}

// AilingHandicap is less than a handicap can be, so that a member's choice of friends has the last word.
const AilingHandicap = 128

// SetAiling says whether the link to f is lossy, narrow or fitful. Its routes then have a handicap, and so serve only where no others do.
func (t *Table) SetAiling(now time.Duration, f Friend, ailing bool) {
	if l := t.link(f); l != nil && l.ailing != ailing {
		l.ailing = ailing
		t.touchVia(now, l)
	}
}

// counted returns what a friend's metric is taken for. A handicap takes no route away, however long that is.
func (l *link) counted(s slot, handicap metric) metric {
	advertised := l.cells.at(s).metric
	if l.ailing {
		handicap += AilingHandicap
	}
	return max(advertised, min(advertised+handicap, claim.MaxMetric-l.cost))
}

// touchVia has every door looked at that depends on l.
func (t *Table) touchVia(now time.Duration, l *link) {
	for s := range l.cells.len() {
		if l.cells.at(s).is(routed | awaited) {
			t.touch(now, s)
		}
	}
	t.scheduleTick(now)
}

func (t *Table) watchAll() {
	if t.watch == nil {
		return
	}
	for s := range t.doors.len() {
		if d := t.doors.at(s); d.is(used) {
			t.watch(d.address)
		}
	}
}

// preference orders next hops, lowest first: steady ones, then by metric.
type preference int

const (
	unsteady preference = 1 << 16
	unusable preference = 1 << 17
)

func (p preference) metric() metric {
	if p == unusable {
		return noRoute
	}
	return metric(p % unsteady)
}

// preference rates l as a next hop for a router with this feasible distance.
func (l *link) preference(s slot, distance metric) preference {
	c := l.cells.at(s)
	counted := l.counted(s, l.handicap)
	if !l.usable || !c.is(routed) || counted >= distance || counted+l.cost > claim.MaxMetric {
		return unusable
	}
	return preference(counted+l.cost) + when(l.demerits.unsteady() || c.demerits.unsteady(), unsteady)
}

// mark notes that the friend is owed an update on slot s. Records are long, so
// they never hold up a repair.
func (l *link) mark(s slot, q queue) {
	c := l.cells.at(s)
	if !c.is(named | replaced) {
		q = naming
	}
	c.set(dirty)
	l.queues[q].add(s)
}

func (l *link) owesRecord(s slot) {
	l.cells.at(s).set(wantsRecord)
	l.mark(s, naming)
}

// slotOf returns the slot that the friend's ID is bound to, or noSlot.
func (l *link) slotOf(id slot) slot {
	if id >= l.slots.len() {
		return noSlot
	}
	return *l.slots.at(id) - 1
}

func (l *link) bind(id, s slot) {
	l.slots.growTo(id + 1)
	*l.slots.at(id) = s + 1
}
