package route

import "time"

// batch is the output of one Fill.
type batch struct {
	Encoder
	bytes []byte
}

func (b *batch) fits(size int) bool { return cap(b.bytes)-len(b.bytes) >= size }
func (b *batch) add(m *Message)     { b.bytes = b.Append(b.bytes, m) }

// control adds a control message if it is due and fits, and then clears due.
func (b *batch) control(due *bool, kind Kind, number uint32) {
	if *due && b.fits(maxControlSize) {
		b.add(&Message{Kind: kind, Number: number})
		*due = false
	}
}

// Fill writes the next batch for f into buf, which holds at least
// MaxMessageSize bytes. It returns 0 if there is nothing until the next Wake.
// The batch must reach the friend's Receive whole and by itself.
func (t *Table) Fill(now time.Duration, f Friend, buf []byte) int {
	l := t.link(f)
	if l == nil || !l.owes() {
		return 0
	}
	out := batch{bytes: buf[:0:len(buf)]}
	out.control(&l.toRecall, Recall, 0)
	out.control(&l.toSync, Sync, l.ourSync)
	t.drain(now, l, &out, overdue)
	if l.queues[overdue].len == 0 {
		out.control(&l.toSynced, Synced, l.theirSync)
	}
	t.drain(now, l, &out, urgent)
	for l.pulls.len > 0 && out.fits(maxControlSize) {
		id := l.pulls.next()
		l.pulls.remove(id)
		out.add(&Message{Kind: Pull, ID: uint32(id)})
	}
	t.drain(now, l, &out, naming)
	if !l.syncAsked && !l.toSynced && l.queues[naming].len == 0 {
		out.control(&l.toList, Listed, t.listing())
		l.byName = l.byName && !t.catchUp.done
	}
	t.drain(now, l, &out, improving)
	t.stats.BytesSent += uint64(len(out.bytes))
	return len(out.bytes)
}

// owes reports whether Fill may have something.
func (l *link) owes() bool {
	for q := range l.queues {
		if l.queues[q].len > 0 {
			return true
		}
	}
	return l.toRecall || l.toSync || l.toSynced || l.toList || l.pulls.len > 0
}

func (t *Table) wake(l *link) {
	if l.up && l.owes() {
		notify(t.config.Wake, l.friend)
	}
}

// answerSync has a Synced sent once the urgent changes that we owe now have gone.
func (l *link) answerSync() {
	if l.syncAsked {
		l.syncAsked, l.toSynced, l.toList = false, true, true
		l.queues[overdue].addAll(&l.queues[urgent])
	}
}

// drain sends updates from one queue while there is room.
func (t *Table) drain(now time.Duration, l *link, out *batch, q queue) {
	for set := &l.queues[q]; set.len > 0; {
		s := set.next()
		if c := l.cells.at(s); c.is(dirty) {
			m := t.update(l, s)
			if !m.Routed && !c.is(named|replaced|toAnswer|wantsRecord) {
				c.unset(dirty) // the route went before the friend heard of it
				continue
			}
			if !out.fits(m.sizeAtMost()) {
				return
			}
			t.send(now, l, out, s, &m)
		}
		set.remove(s)
	}
}

// update returns our present state of slot s for one friend, without its token.
// It names the door if the friend has not heard of it from us, and brings the
// record unless the friend has shown that it has it, or is likely to.
func (t *Table) update(l *link, s slot) Message {
	d, c := t.doors.at(s), l.cells.at(s)
	m := Message{ID: uint32(s), Routed: t.transit && d.is(advertised), Metric: d.metric}
	if c.is(wantsRecord) || !c.is(named) {
		if record := d.record.Value(); c.is(wantsRecord) || m.Routed && !c.is(holds) && !l.byName {
			m.Record = new(record)
		} else {
			m.Named, m.Name = true, nameOf(d.address, &record)
		}
		m.Doubted = t.doubted(s)
	}
	// A friend that needs the record may never have heard the ask.
	m.Ask = c.is(toAsk) || c.is(wantsRecord) && c.is(awaited)
	if m.Ask {
		m.AskRound = c.ourRound()
	}
	m.Answer = c.is(toAnswer)
	if m.Answer {
		m.AnswerRound = c.theirRound()
	}
	return m
}

// send adds an update, with a token if it needs one, and notes what has been said.
func (t *Table) send(now time.Duration, l *link, out *batch, s slot, m *Message) {
	c := l.cells.at(s)
	if c.is(wantsRecord) {
		c.shown = 0
	}
	if m.Routed && !c.shown.covers(m.Metric) {
		m.Token, m.HasToken = t.prove(now, l, s)
		if m.HasToken {
			c.shown = proofOf(m.Metric)
		}
	}
	out.add(m)
	t.stats.UpdatesSent++
	c.unset(dirty | toAsk | toAnswer | wantsRecord | replaced)
	c.set(mentioned | when(m.Routed || c.is(holds), named)) // a name alone means nothing to a friend without the record
	c.put(toldRoute, m.Routed)
}
