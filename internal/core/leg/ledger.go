package leg

import (
	"bytes"
	"maps"
	"slices"
	"strings"
)

// ledger brings a door's copy of a guest's tethers up to date. A door keeps
// them while its guest is away, so an owner that returns says no more on its
// leg than a router that owns nothing.
type ledger struct {
	wanted tetherSet
	sum    ID // of the wanted tethers
	sent   ID // what the door's sum is once it has all that was sent
	theirs ID // what the door said on the newest leg
	// compared is false from a welcome until theirs has been acted on.
	compared bool
	waiting  bool // the door has yet to say
	again    bool // the door has asked for them all once more
	orders   []order
	refused  map[ID]bool // the wanted tethers for which the door has had no room
}

// tetherSet needs no map for a single tether. A guard has tens of thousands of such, and a map takes 300 bytes.
type tetherSet struct {
	id     ID
	one    *Tether // nil if id means nothing
	others map[ID]*Tether
}

func (s *tetherSet) get(id ID) *Tether {
	if s.one != nil && s.id == id {
		return s.one
	}
	return s.others[id]
}

func (s *tetherSet) add(id ID, t *Tether) {
	switch {
	case s.one == nil:
		s.id, s.one = id, t
	case s.others == nil:
		s.others = map[ID]*Tether{id: t}
	default:
		s.others[id] = t
	}
}

func (s *tetherSet) remove(id ID) {
	delete(s.others, id)
	if s.id == id {
		s.one = nil
	}
}

// sorted lists the ids in an order that says nothing of when they came. Those with one key list follow each other.
func (s *tetherSet) sorted() []ID {
	ids := sortedIDs(s.others)
	if s.one != nil {
		at, _ := slices.BinarySearchFunc(ids, s.id, compareIDs)
		ids = slices.Insert(ids, at, s.id)
	}
	slices.SortStableFunc(ids, func(a, b ID) int { return strings.Compare(s.get(a).KeyList, s.get(b).KeyList) })
	return ids
}

func compareIDs(a, b ID) int { return bytes.Compare(a[:], b[:]) }

type order struct {
	op byte
	id ID
}

// Put has the door keep a tether.
func (g *Guest) Put(id ID, t *Tether) {
	l := &g.ledger
	if l.wanted.get(id) != nil {
		return
	}
	l.wanted.add(id, t)
	l.orders = append(l.orders, order{opPut, id})
	l.sum.toggle(id)
	g.Wake()
}

// Drop has the door forget a tether.
func (g *Guest) Drop(id ID) {
	l := &g.ledger
	if l.wanted.get(id) == nil {
		return
	}
	l.wanted.remove(id)
	delete(l.refused, id)
	l.orders = append(l.orders, order{opDrop, id})
	l.sum.toggle(id)
	if len(l.orders) > 4*len(l.wanted.others)+64 {
		l.restate() // the door has been away for long
	}
	g.Wake()
}

// Settled reports whether a leg is up, and the door has been told of every tether.
func (g *Guest) Settled() bool { return g.ledger.compared && len(g.ledger.orders) == 0 && g.Up() }

// Refused reports whether the door has said that it has no room for a tether.
func (g *Guest) Refused(id ID) bool { return g.ledger.refused[id] }

func (g *Guest) noteRoom(id ID, kept bool) {
	switch l := &g.ledger; {
	case kept || l.wanted.get(id) == nil:
		delete(l.refused, id)
	case l.refused == nil:
		l.refused = map[ID]bool{id: true}
	default:
		l.refused[id] = true
	}
}

// resume begins a new leg, on which the door is offered again all that it lacks.
func (l *ledger) resume(theirs ID) {
	l.theirs, l.compared, l.waiting, l.refused = theirs, false, false, nil
}

func (l *ledger) restate() {
	l.orders = []order{{op: opMark}}
	for _, id := range l.wanted.sorted() {
		l.orders = append(l.orders, order{opPut, id})
	}
	l.orders = append(l.orders, order{op: opSweep})
}

// sortedIDs lists a map's keys in an order that repeats.
func sortedIDs[V any](m map[ID]V) []ID {
	return slices.SortedFunc(maps.Keys(m), compareIDs)
}

func (l *ledger) send(over *clientEnd) {
	if l.waiting {
		return
	}
	if !l.compared {
		l.compared = true
		switch {
		case l.theirs == l.sum:
			l.orders = nil
		case l.theirs != l.sent || slices.ContainsFunc(l.orders, func(o order) bool { return o.op == opSweep }):
			l.restate()
		}
	}
	for (l.again || len(l.orders) > 0) && over.channel.End.Room() > 0 {
		if len(l.orders) == 0 {
			l.again = false
			l.restate()
		}
		switch o := l.orders[0]; {
		case o.op == opDrop:
			over.shortener.forget()
			over.send(opDrop, o.id[:])
		case o.op != opPut:
			over.shortener.forget()
			over.send(o.op, nil)
		case l.wanted.get(o.id) != nil:
			over.send(over.shortener.put(o.id, l.wanted.get(o.id)))
		}
		l.orders = l.orders[1:]
	}
	// Orders that are left have been sent in part, and then only a full restatement is safe.
	l.sent = ID{1}
	if len(l.orders) == 0 {
		l.orders, l.sent = nil, l.sum
	}
}
