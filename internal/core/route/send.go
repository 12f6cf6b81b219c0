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
	out.control(&l.toSync, Sync, l.ourSync)
	if due := l.credit >= creditBatch; due {
		out.control(&due, Credit, uint32(l.credit))
		l.credit = when(due, l.credit)
	}
	t.drain(now, l, &out, claims)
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
	if l.queues[novelties].len <= fewNovelties {
		t.drain(now, l, &out, novelties)
	}
	t.drain(now, l, &out, renewals)
	t.drain(now, l, &out, pulled)
	if l.queues[pulled].len == 0 {
		l.queues[pulled], l.queues[pulledLater] = l.queues[pulledLater], l.queues[pulled]
		t.drain(now, l, &out, pulled)
	}
	for q := unhurried; q < queueCount; q++ {
		t.drain(now, l, &out, q)
	}
	if !l.syncAsked && !l.toSynced && l.queues[listedDoors].len+l.queues[listedBlocks].len == 0 {
		out.control(&l.toList, Listed, when[uint32](t.catchUp.done, 1))
	}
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
	return l.toSync || l.toSynced || l.toList || l.pulls.len > 0 || l.credit >= creditBatch
}

func (t *Table) wake(l *link) {
	if l.up && l.owes() {
		notify(t.config.Wake, l.friend)
	}
}

// answerSync has a Synced sent once all the changes that we owe now have gone.
func (l *link) answerSync() {
	if l.syncAsked {
		l.syncAsked, l.toSynced = false, true
		l.queues[overdue].addAll(&l.queues[urgent])
		l.queues[overdue].addAll(&l.queues[renewals])
		l.relist()
	}
}

// relist has a Listed sent once all the names that we owe now have gone.
func (l *link) relist() {
	l.queues[listedBlocks].addAll(&l.queues[renewals])
	l.queues[listedBlocks].addAll(&l.queues[novelties])
	l.toList = true
}

// drain sends updates from one queue while there is room and credit.
func (t *Table) drain(now time.Duration, l *link, out *batch, q queue) {
	set := &l.queues[q]
	turns := set.len
	if q == novelties && l.queues[listedBlocks].len > 0 {
		turns = min(turns, 2) // a flood must not starve the listing
	}
	window := nameWindow
	if q < listedDoors {
		window = renewalWindow
	}
	for range turns {
		s := set.next()
		b, c := t.blocks.at(s), l.cells.at(s)
		blocked := !c.is(named|wantsRecord) && l.uncredited >= window
		switch {
		case b.is(renewed):
			set.cursor++
			continue
		case !c.is(dirty), q == claims && !l.claimsOut.left(now, claimRate):
		case blocked && (q == claims || q == renewals || q >= listedDoors):
			return
		case blocked: // it is also in a queue that waits for credit
		case b.is(isDoor) && !t.offersRoute(b) && !c.is(toldRoute|toAsk|toAnswer|waits):
			c.unset(dirty | wantsRecord)
		case !t.sendUpdate(now, l, out, s, q):
			return
		}
		set.remove(s)
	}
}

func (t *Table) offersRoute(b *block) bool { return t.transit && b.is(advertised) }

// sendUpdate adds our present state of slot s, and reports whether it fitted.
func (t *Table) sendUpdate(now time.Duration, l *link, out *batch, s slot, q queue) bool {
	b, c := t.blocks.at(s), l.cells.at(s)
	// News goes with its record, to save a round trip on each hop. In bulk only
	// names go, since the friend is likely to get the records from others.
	trickle := (q == renewals || q == novelties) && l.heardListed && l.pushing.left(now, pushRate)
	push := !c.is(named|holds) && (trickle || q == claims)
	m := Message{
		ID: uint32(s), Named: !c.is(named) || c.is(wantsRecord),
		Routed: t.offersRoute(b), Repairing: b.repair != notRepairing && b.repair != doubting, Saved: b.is(stored),
	}
	withRecord := push || c.is(wantsRecord)
	if !out.fits(max(maxBareSize, when(m.Named, maxNamedSize), when(withRecord, MaxMessageSize))) {
		return false
	}
	if m.Named {
		m.Name = Name{Address: b.address, Door: b.is(isDoor), Edition: b.edition}
		l.uncredited++
	}
	if withRecord {
		m.Record = t.read(s)
		l.pushing.spend(now, pushRate, when(push && trickle, 1))
	}
	l.claimsOut.spend(now, claimRate, when(q == claims, 1))
	if m.Routed {
		m.Metric = b.metric
		if m.Named || !c.is(weProved) {
			m.Token, m.HasToken = t.prove(now, l, s)
			c.put(weProved, m.HasToken)
		}
	}
	// A friend that needs the name again may have forgotten the ask as well.
	if m.Ask = c.is(toAsk) || m.Named && c.is(awaited); m.Ask {
		m.AskRound = c.ourRound()
	}
	if m.Answer = c.is(toAnswer); m.Answer {
		m.AnswerRound, m.Waiting = c.theirRound(), b.repair == awaitingRelease && b.parent == int8(l.friend)
	}
	out.add(&m)
	t.stats.UpdatesSent++

	c.unset(dirty | toAsk | toAnswer | wantsRecord | when(!m.Repairing, waits))
	c.set(bound)
	c.put(toldRoute, m.Routed)
	c.put(named, m.Routed || !b.is(isDoor)) // friends forget doors without routes
	return true
}
