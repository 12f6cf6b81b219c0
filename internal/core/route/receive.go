package route

import "time"

// Receive takes in the bytes of one Fill at f. After an error the rest of them
// is dropped; the table and the link stay usable.
func (t *Table) Receive(now time.Duration, f Friend, messages []byte) error {
	l := t.link(f)
	if l == nil {
		return nil
	}
	t.stats.BytesReceived += uint64(len(messages))
	var m Message
	var err error
	for d := (Decoder{Network: t.config.Network, Rest: messages}); len(d.Rest) > 0 && err == nil; {
		if err = d.Next(&m); err == nil {
			err = t.receive(now, l, &m)
		}
	}
	t.stats.Rejected += when[uint64](err != nil, 1)
	if l.credit >= creditBatch {
		t.wake(l)
	}
	return err
}

func (t *Table) receive(now time.Duration, l *link, m *Message) error {
	switch m.Kind {
	case Update:
		t.stats.UpdatesReceived++
		if m.Named {
			return t.receiveName(now, l, m)
		}
		t.receiveBare(now, l, m)
	case Pull:
		if s := slot(m.ID); s < l.cells.len() && l.cells.at(s).is(bound) {
			l.cells.at(s).set(wantsRecord)
			if t.blocks.at(s).is(isDoor) {
				l.enqueue(s, renewals) // ahead of blocks
			} else {
				l.enqueue(s, pulledLater)
			}
			t.wake(l)
		}
	case Credit:
		l.uncredited -= int(min(m.Number, uint32(l.uncredited)))
		t.wake(l)
	case Sync:
		l.theirSync, l.syncAsked, l.toSynced = m.Number, true, false
		t.scheduleTick(now)
	case Synced:
		if l.up && !l.usable && m.Number == l.ourSync {
			l.usable = true
			t.touchVia(now, l)
		}
	case Listed:
		if l.usable {
			l.heardListed, l.friendCaughtUp = true, m.Number == 1
			l.markListed()
			t.scheduleTick(now)
		}
	}
	return nil
}

func (t *Table) receiveName(now time.Duration, l *link, m *Message) error {
	t.catchUp.lastNews = now
	s, order := t.compare(&m.Name)
	if order > 0 && (m.Routed || !m.Name.Door) {
		return t.park(now, l, m)
	}
	if o := l.offers[m.ID]; o != nil {
		t.closeOffer(now, o)
	}
	if order == 0 && m.Record != nil && t.damaged.has(s) {
		t.mend(s, m.Record)
	}
	l.credit++
	t.adopt(now, l, s, m, m.Metric)
	return nil
}

// adopt binds an ID to slot s, and applies m if it names our edition. A token
// in m is for tokenMetric.
func (t *Table) adopt(now time.Duration, l *link, s slot, m *Message, tokenMetric metric) {
	l.bind(m.ID, s)
	if s == noSlot {
		return
	}
	if c := l.cells.at(s); m.Name.Edition == t.blocks.at(s).edition {
		c.set(holds)
		t.apply(now, l, s, m, tokenMetric)
	} else if c.is(holds) {
		c.unset(holds | hasProved | routed | friendRepairing)
		t.touch(now, s)
	}
}

func (t *Table) receiveBare(now time.Duration, l *link, m *Message) {
	if o := l.offers[m.ID]; o != nil {
		t.amend(now, o, m)
	} else if s := l.slotOf(m.ID); s != noSlot && l.cells.at(s).is(holds) {
		t.apply(now, l, s, m, m.Metric)
	}
}

// apply takes in an update on the edition that we hold.
func (t *Table) apply(now time.Duration, l *link, s slot, m *Message, tokenMetric metric) {
	b, c := t.blocks.at(s), l.cells.at(s)
	wasFeasible := c.feasible(b.feasible)
	t.applyRoute(now, l, s, m, tokenMetric)
	if wasFeasible && !c.feasible(b.feasible) {
		t.blame(now, &c.demerits, lossDemerit)
	}
	c.put(friendRepairing, m.Repairing)
	if m.Answer && m.AnswerRound == c.ourRound() {
		b.timeAnswer(now)
		c.unset(awaited)
		c.put(waits, m.Waiting)
	}
	if m.Ask {
		if m.AskRound != c.theirRound() && b.parent == int8(l.friend) {
			b.parent = nobody // the repair that we were part of is over
		}
		c.rounds = c.rounds&^roundMask | m.AskRound
		c.unset(toAnswer)
		c.set(asked)
	}
	if m.Saved && !b.is(saved|isDoor) {
		b.set(saved)
		notify(t.config.Changed, b.address)
	}
	t.touch(now, s)
}
