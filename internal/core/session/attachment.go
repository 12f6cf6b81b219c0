package session

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/fixed"
)

// The reader sees none of a record until all of it is there, so records are
// small enough to get through a long queue's trickle. Only a stream that has
// proved to be bulk gets large ones, which cost less.
const (
	smallRecord = 2 << 10
	largeRecord = 14 << 10
	// A download may have to wait for its turn, and live on a trickle. Its first records are tiny, so that its program sees bytes.
	tinyRecord = 384
	tinyFor    = 20 << 10
	bulkAfter  = 32 << 20
	// recordOverhead is a record's length, kind and authenticator.
	recordOverhead = 2 + 1 + 16
)

// maxAttachments bounds a race.
const maxAttachments = 5

// attachment is a stream's use of one flow. A reader may race several. Only
// the oldest carries data, so a race never sends a page twice. When the holder
// hears the reader on a later one, it drops those before it.
type attachment struct {
	channel   *channel.Channel
	attempt   uint32
	began     time.Duration
	way       Way // only at the reader, like pick
	pick      byte
	ready     bool   // the handshake is done on this side
	sent      uint64 // offset of the next byte to send
	arrived   uint64 // offset of the next byte to arrive
	announced uint64 // offset up to which the flow has been told to expect bytes
	answer    uint64 // what the records of the answer under way have taken; see fill

	resumedAt uint64 // the offset that its hello gave

	// At the reader.
	pieces       pieces
	askedReceipt bool
	toldPass     bool
	partial      int           // bytes that have come of the next record
	partialAt    time.Duration // when the first of them came
	slowSince    time.Duration // when the last record began that followed a quick one
}

func (s *Stream) detach(unwanted func(*attachment) bool) {
	s.attachments = slices.DeleteFunc(s.attachments, func(a *attachment) bool {
		if unwanted(a) {
			a.channel.End.Close()
			for len(a.pieces.queue) > 0 {
				s.forgetPiece(&a.pieces)
			}
			return true
		}
		return false
	})
}

func (s *Stream) detachAll() { s.detach(func(*attachment) bool { return true }) }

func (s *Stream) drop(a *attachment) { s.detach(func(other *attachment) bool { return other == a }) }

// makeWay makes room in a full race. The oldest attachment stays: it is the one
// in use, or on a very slow path the first that will be answered.
func (s *Stream) makeWay() {
	if len(s.attachments) >= maxAttachments {
		s.drop(s.attachments[1])
	}
}

// receive handles what has arrived on every attachment, and drops the broken ones.
func (s *Stream) receive() {
	for _, a := range slices.Clone(s.attachments) {
		for s.err == nil && (!a.ready || s.canTake()) { // a reply takes no room
			record, ok := a.channel.Next()
			if !ok {
				s.hearPart(a)
				if d := s.dialer; d != nil && !a.ready && a.channel.Notified {
					d.away, d.held = true, max(d.held, a.attempt)
				}
				if a.channel.End.Closed() {
					s.lose(a)
				}
				break
			}
			if a.partial == 0 || s.m.Loop.Now() < a.partialAt+quiet {
				a.slowSince = 0
			}
			a.partial = 0
			if s.handle(a, record) != nil {
				s.leave(recordReset, ErrReset)
			}
		}
		if err := s.takePieces(a); err != nil {
			s.leave(recordReset, ErrReset)
		}
		if s.dialer != nil && a.channel.End.Closed() {
			s.abandon(a)
		}
	}
}

// abandon drops a broken flow that the reader has had no room to empty. It must resume all
// the same, or its holder gives up. Only a reset would not be sent again.
func (s *Stream) abandon(a *attachment) {
	for record, ok := a.channel.Next(); ok; record, ok = a.channel.Next() {
		switch {
		case len(record) == 0:
		case record[0] == recordReset:
			s.finish(ErrReset)
		case record[0] == recordGone:
			s.finish(ErrGone)
		}
	}
	s.drop(a)
}

// hearPart notes that more of a record has come. Behind a long queue one trickles in.
func (s *Stream) hearPart(a *attachment) {
	partial := a.channel.End.Gathered()
	if !a.ready || s.dialer == nil || partial <= a.partial {
		return
	}
	if a.partial == 0 {
		a.partialAt, a.slowSince = s.m.Loop.Now(), cmp.Or(a.slowSince, s.m.Loop.Now())
	}
	a.partial, s.heard, s.active = partial, s.m.Loop.Now(), s.m.Loop.Now()
}

// hear notes a sign of life on a ready attachment.
func (s *Stream) hear(a *attachment) {
	if s.dialer != nil {
		s.dialer.tries, s.dialer.pick = tries{last: s.dialer.last}, a.pick
		s.land()
	} else {
		s.visitor.offered = nil
	}
	s.heard, s.established, s.proof, s.carryUntil = s.m.Loop.Now(), true, a.channel.Proof, 0
	if len(s.attachments) > 1 {
		// A reader only speaks on the attachment it chose, and gives up on a
		// rescue once the old one speaks again.
		s.detach(func(other *attachment) bool { return other.attempt < a.attempt || !other.ready })
	}
}

func (s *Stream) handle(a *attachment, record []byte) error {
	if !a.ready {
		return s.replied(a, record)
	}
	if len(record) == 0 {
		return errRecord
	}
	s.hear(a)
	switch kind, body := record[0], record[1:]; kind {
	case recordData, recordEnd:
		return s.inOrder(a, record)
	case recordOrder:
		return s.takeOrder(a, body)
	case recordAck, recordPing:
		s.ackOwed = s.ackOwed || kind == recordPing
		return s.takeAck(body)
	case recordMissed:
		return s.takeMiss(body)
	case recordRefuse, recordElsewhere:
		s.turnedAway(kind == recordRefuse)
	case recordFull:
		s.waitedInVain()
	case recordVisitKey:
		return s.takeVisitKey(a, body)
	case recordFiller:
	case recordWantReceipt:
		s.wantsReceipt = s.wantsReceipt || s.visitor != nil
	case recordGone:
		s.finish(ErrGone)
	default:
		if kind < firstSkippedRecord {
			s.finish(ErrReset)
		}
	}
	return nil
}

// takeContent takes a record of data, or the end.
func (s *Stream) takeContent(a *attachment, record []byte) error {
	if record[0] == recordData {
		return s.take(a, record[1:])
	}
	if !s.inEnded && a.arrived != s.received {
		return errRecord
	}
	if !s.inEnded {
		s.received++
	}
	s.inEnded, s.ackOwed, s.endedAt = true, true, s.m.Loop.Now()
	return nil
}

func (s *Stream) takeAck(body []byte) error {
	var progress ack
	if _, ok := fixed.Cut(body, &progress); !ok {
		return errRecord
	}
	consumed := max(s.peerConsumed, min(progress.Consumed, s.sent, s.written()))
	s.moved(int(consumed - s.peerConsumed))
	s.peerConsumed, s.peerWindow = consumed, min(int(progress.Window), maxUnread)
	return s.acknowledged(progress.Received)
}

// take keeps the part of data that no other attachment has brought.
func (s *Stream) take(a *attachment, data []byte) error {
	known := min(s.received-a.arrived, uint64(len(data)))
	a.arrived += uint64(len(data))
	data = data[known:]
	if len(data) > 0 && s.inEnded || s.in.Len()+len(data) > maxUnread {
		return errRecord
	}
	s.received += uint64(len(data))
	s.active = s.heard
	if v := s.visitor; v != nil && len(data) > 0 && v.begun && s.sent == s.written() {
		v.asksAgain(s.heard)
	}
	if !s.closed {
		s.in.Write(data)
		s.hold(len(data))
	} else if len(data) > 0 {
		s.Disown()
	}
	return nil
}

// acknowledged releases what the other end has received.
func (s *Stream) acknowledged(offset uint64) error {
	if offset > s.sent {
		return errRecord
	}
	if s.untouched() {
		return nil // it may yet be needed for another holder
	}
	s.endAcked = s.endAcked || offset > s.written()
	offset = min(offset, s.written())
	if offset > s.acked {
		n := int(offset - s.acked)
		s.release(n, true)
		s.acked = offset
		if s.dialer == nil {
			s.m.pool.delivered(s, n)
		}
	}
	// An attachment that lags behind the ack has lost the race.
	s.detach(func(a *attachment) bool { return a.ready && a.sent < s.acked })
	return nil
}

func (s *Stream) progress() ack {
	consumed := s.received - uint64(s.in.Len())
	if s.inEnded {
		consumed-- // the end is no byte
	}
	now := ack{Received: s.received, Consumed: consumed, Window: uint32(s.window(consumed))}
	if s.withholdsReceipt() {
		now.Consumed -= min(now.Consumed, 1)
		if s.inEnded {
			now.Received--
		}
	}
	return now
}

// send gives the attachment in use as much as its flow has room for.
func (s *Stream) send() {
	s.askForReceipt()
	if s.ackDue() {
		s.sendAck(s.ackKind())
	}
	if !s.attached() {
		return
	}
	a := s.attachments[0]
	upTo := s.sendOrders(a)
	if foreseen := s.foreseen(); foreseen != a.announced && (upTo > a.sent || !s.shelves()) {
		a.channel.End.Expect(s.announcement(a, foreseen))
		a.announced = foreseen
	}
	for gathers := s.gathers(a); !gathers && a.sent < upTo && a.channel.End.Room() > largeRecord; {
		size := smallRecord
		if a.sent >= bulkAfter {
			size = largeRecord
		}
		if a.sent < a.resumedAt+tinyFor && a.announced > a.sent+pageSize {
			size = tinyRecord
		}
		size = int(min(uint64(size), upTo-a.sent))
		if s.awaitsTurn(a.channel.End, size) {
			if !s.trickles() {
				break
			}
			size = min(size, tinyRecord)
		}
		if !s.fill(a, size) {
			break
		}
		record := append(s.m.buffer(), recordData)
		n := s.out.Peek(record[1:1+size], int(a.sent-s.acked))
		a.channel.Send(record[:1+n])
		s.active = s.m.Loop.Now()
		a.sent += uint64(n)
		if a.sent == upTo && upTo < s.written() {
			s.m.Loop.Wake(&s.task) // an order may be next
		}
	}
	if s.outEnded && a.sent == s.written() && s.fill(a, 0) {
		a.channel.Send(append(s.m.buffer(), recordEnd))
		a.sent++
	}
	s.sent = max(s.sent, a.sent)
	if v := s.visitor; v != nil && s.sent == s.written() && s.sent > v.asked && s.wantsAck() {
		v.asked = s.sent
		s.sendAck(recordPing)
	}
}

func (s *Stream) sendAck(kind byte) {
	for _, a := range s.attachments {
		// Data leaves some room, so none at all means a peer that does not read.
		if a.ready && a.channel.End.Room() > 0 {
			a.channel.Send(s.ackRecord(kind))
		}
	}
}

// ackRecord returns a record that must then be sent.
func (s *Stream) ackRecord(kind byte) []byte {
	s.told, s.ackOwed, s.spoke = s.progress(), false, s.m.Loop.Now()
	return fixed.Append(append(s.m.buffer(), kind), &s.told)
}
