package route

import (
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// Receive takes in the bytes of one Fill at f. After an error the rest of them
// is dropped; the table and the link stay usable.
func (t *Table) Receive(now time.Duration, f Friend, messages []byte) error {
	l := t.link(f)
	if l == nil {
		return nil
	}
	t.stats.BytesReceived += uint64(len(messages))
	var m Message
	for d := (Decoder{Rest: messages}); len(d.Rest) > 0; {
		if err := d.Next(&m); err != nil {
			t.stats.Rejected++
			return err
		}
		t.receive(now, l, &m)
	}
	return nil
}

func (t *Table) receive(now time.Duration, l *link, m *Message) {
	switch m.Kind {
	case Update:
		t.receiveUpdate(now, l, m)
	case Pull:
		if s := slot(m.ID); s < l.cells.len() && l.cells.at(s).is(mentioned) {
			l.owesRecord(s)
			t.wake(l)
		}
	case Recall:
		l.byName = l.toList || !t.catchUp.done
	case Sync:
		l.theirSync, l.syncAsked, l.toSynced = m.Number, true, false
		t.scheduleTick(now)
	case Synced:
		if l.up && l.syncOpen && m.Number == l.ourSync {
			l.syncOpen, l.lag = false, now-l.syncAt
			t.repairAt = min(t.repairAt, t.onTick(now)) // the pace may have changed
			if !l.usable {
				l.usable = true
				t.touchVia(now, l)
			}
		}
	case Listed:
		if l.usable {
			l.hearListing(m.Number)
			t.scheduleTick(now)
		}
	}
}

func (t *Table) receiveUpdate(now time.Duration, l *link, m *Message) {
	t.stats.UpdatesReceived++
	id := slot(m.ID)
	if m.Named || m.Record != nil {
		t.rebind(now, l, m)
	}
	if s := l.slotOf(id); s != noSlot {
		t.apply(now, l, s, m)
	} else if o, ok := l.declined[id]; ok {
		t.decline(now, l, id, o.address, m.Routed)
	}
}

// rebind makes the friend's ID stand for the door that m names, taking in its
// record if that is new.
func (t *Table) rebind(now time.Duration, l *link, m *Message) {
	id, a := slot(m.ID), m.Name.Address
	if m.Record != nil {
		a = m.Record.Claim.Address(t.config.Network)
	}
	s := t.find(a)
	if s == noSlot || !m.names(t.doors.at(s).record.Value()) {
		s = t.receiveNews(now, l, a, m)
	}
	if old := l.slotOf(id); old != noSlot && old != s {
		l.cells.at(old).unset(holds | routed)
		t.touch(now, old)
	}
	if s == noSlot {
		t.decline(now, l, id, a, m.Routed)
		return
	}
	c := l.cells.at(s)
	if c.is(holds) {
		l.bind(c.id, noSlot)
	}
	delete(l.declined, id)
	l.bind(id, s)
	c.id = id
	c.set(holds)
	c.unset(doubts)
	if m.Doubted {
		c.set(doubts)
	}
}

// receiveNews deals with the name or record of a door that we do not hold in
// that form. It returns the door's slot if we now do.
func (t *Table) receiveNews(now time.Duration, l *link, a claim.Address, m *Message) slot {
	s := t.find(a)
	switch {
	case s == noSlot && !m.Routed:
	case m.Record == nil: // the friend took us to have it
		l.pulls.add(slot(m.ID))
		t.scheduleTick(now)
	case s != noSlot && !m.Record.Beats(new(t.doors.at(s).record.Value())):
		l.owesRecord(s) // even without a route, so that all settle on one
		t.scheduleTick(now)
	default:
		return t.takeIn(now, l, a, m.Record)
	}
	return noSlot
}

// apply takes in an update on the door in slot s.
func (t *Table) apply(now time.Duration, l *link, s slot, m *Message) {
	d, c := t.doors.at(s), l.cells.at(s)
	wasFeasible := c.feasible(d.feasible)
	t.applyRoute(now, l, s, m)
	if wasFeasible && !c.feasible(d.feasible) {
		t.blame(now, &c.demerits, lossDemerit)
	}
	if m.Answer && m.AnswerRound == c.ourRound() {
		c.unset(awaited)
	}
	if m.Ask {
		c.rounds = c.rounds&^roundMask | m.AskRound
		c.unset(toAnswer)
		c.set(asked)
	}
	t.touch(now, s)
}
