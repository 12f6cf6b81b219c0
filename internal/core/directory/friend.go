package directory

import (
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/route"
)

// friend is the state of one link. It outlasts a tunnel that resumes, because
// that loses no message, and is replaced when one starts afresh.
type friend struct {
	masters      string // what has come of the next record's
	id           route.Friend
	up, expected bool

	inbox
	walk     walk
	standing standing

	out       []byte  // whole messages, ready to go
	asked     []Range // its Expands
	pulls     int     // its Pulls that are unanswered
	answers   []item  // to those; the others are being read
	nextNews  int     // position in news
	newsTurn  bool
	levelSent uint8
}

func (d *Directory) each(yield func(*friend) bool) {
	for _, f := range d.friends {
		if f != nil && !yield(f) {
			return
		}
	}
}

// friend returns a friend's state, which the caller is about to change.
func (d *Directory) friend(id route.Friend) *friend {
	for int(id) >= len(d.friends) {
		d.friends = append(d.friends, nil)
	}
	if d.friends[id] == nil {
		d.friends[id] = &friend{id: id}
	}
	d.loop.Wake(&d.task)
	return d.friends[id]
}

// Expect names a friend whose tunnel may come up, so that catching up waits a moment for it.
func (d *Directory) Expect(id route.Friend) { d.friend(id).expected = true }

// Up says that a friend's tunnel works. If fresh, all earlier messages are void.
func (d *Directory) Up(id route.Friend, fresh bool) {
	d.noticePause()
	f := d.friend(id)
	if fresh {
		d.dropOffers(f)
		f = &friend{
			id: id, nextNews: d.news.end(),
			inbox: inbox{checks: f.checks}, standing: standing{awaitedUntil: f.standing.awaitedUntil},
		}
		d.friends[id] = f
	}
	f.up, f.expected = true, true
	f.distrust()
}

// Down says that a friend's tunnel has stopped.
func (d *Directory) Down(id route.Friend) {
	d.friend(id).up = false
	d.checkAlone()
}

// Remove forgets a friend.
func (d *Directory) Remove(id route.Friend) {
	d.dropOffers(d.friend(id))
	d.friends[id] = nil
	delete(d.recovery.heard, id)
	d.countCommon()
	d.checkAlone()
}

// Receive takes a batch of messages from a friend, up to the first that is malformed.
func (d *Directory) Receive(id route.Friend, batch []byte) (err error) {
	f := d.friend(id)
	d.stats.ReceivedBytes += uint64(len(batch))
	var m Message
	for len(batch) > 0 && err == nil {
		if batch, err = m.Cut(batch); err == nil {
			d.stats.Received++
			err = d.handle(f, &m)
		}
	}
	if err != nil {
		d.stats.Rejected++
	}
	return err
}

func (d *Directory) handle(f *friend, m *Message) error {
	if m.Record != nil {
		m.Record.Masters, f.masters = claim.MastersIn([]byte(f.masters)), ""
	}
	if m.Kind == KindMissed || m.Kind == KindExpand || m.Kind == KindPull {
		f.walk.busyAt = d.loop.Now()
	}
	switch m.Kind {
	case KindKeys:
		f.masters += m.Keys[:min(len(m.Keys), claim.MaxMastersSize-len(f.masters))]
	case KindNews:
		d.hearNews(f, m.Name, nil)
	case KindPush:
		d.hearNews(f, d.received(m), m.Record)
	case KindMissed:
		f.walk.missed, f.walk.ahead = true, f.walk.ahead || f.standing.blocks >= d.Len()
	case KindLevel:
		f.standing.hear(m.Level, int(m.Blocks))
		f.walk.ahead = f.walk.ahead || f.standing.blocks > d.Len()
		d.countCommon()
	case KindListed, KindDigest, KindEnd:
		return d.hearExpansion(f, m)
	case KindAnswer, KindMissing:
		return d.hearAnswer(f, m)
	case KindExpand:
		if len(f.asked) == expandWindow {
			return ErrMalformed
		}
		f.asked = append(f.asked, m.Range)
	case KindPull:
		if f.pulls == pullWindow {
			return ErrMalformed
		}
		f.pulls++
		f.answers = append(f.answers, item{block: m.Block})
	}
	return nil
}

// received returns the name of the record in m.
func (d *Directory) received(m *Message) Name {
	d.stats.Records++
	name := NameOf(d.network, m.Record)
	name.setStored(m.Stored)
	return name
}

// Fill writes as many whole messages for a friend as fit, and returns their length.
func (d *Directory) Fill(id route.Friend, buf []byte) (size int) {
	if int(id) >= len(d.friends) || d.friends[id] == nil {
		return 0
	}
	f := d.friends[id]
	for {
		for len(f.out) == 0 && d.hasWord(f) {
			d.compose(f)
		}
		if len(f.out) == 0 {
			f.out = nil
			return size
		}
		n := messageSize(f.out)
		if n > len(buf)-size {
			return size
		}
		size += copy(buf[size:], f.out[:n])
		f.out = slices.Delete(f.out, 0, n)
		d.stats.Sent++
		d.stats.SentBytes += uint64(n)
	}
}

func (f *friend) send(m Message) { f.out = m.Append(f.out) }

func (d *Directory) hasWord(f *friend) bool {
	return len(f.out) > 0 || len(f.asked) > 0 || len(f.answers) > 0 || f.nextNews < d.news.released || d.levelDue(f)
}

// compose makes the next messages as late as it can, so that they tell the
// latest, and a friend that reads slowly costs no memory.
// News takes turns with what the friend has asked for.
func (d *Directory) compose(f *friend) {
	hasNews := f.nextNews < d.news.released
	f.newsTurn = !f.newsTurn
	switch {
	case d.levelDue(f):
		f.levelSent = d.news.level
		f.send(Message{Kind: KindLevel, Level: f.levelSent, Blocks: int32(d.Len())})
	case hasNews && f.newsTurn:
		d.sendNews(f)
	case len(f.answers) > 0:
		d.answer(f, pop(&f.answers))
	case len(f.asked) > 0:
		d.expand(f, pop(&f.asked))
	}
}

// answer sends the record that f has pulled, or has it read first.
func (d *Directory) answer(f *friend, pulled item) {
	if pulled.record == nil || !d.current(pulled.record) {
		pulled.record = d.unwritten[pulled.block]
	}
	if pulled.record != nil {
		d.sendRecord(f, KindAnswer, pulled.block, pulled.record)
	} else if read := d.read(pulled.block); read != nil {
		read.pullers = append(read.pullers, f)
		return
	} else {
		f.send(Message{Kind: KindMissing, Block: pulled.block})
	}
	f.pulls--
}

func (d *Directory) sendRecord(f *friend, kind Kind, block claim.Address, r *claim.Record) {
	e, _ := d.index.find(block)
	f.send(Message{Kind: kind, Record: r, Stored: e.name.Stored()})
}
