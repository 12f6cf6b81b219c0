package session

import (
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
	bulkAfter   = 32 << 20
)

// attachment is a stream's use of one flow. A reader may race several. The
// holder may send on all of them until it hears which one the reader chose.
type attachment struct {
	channel *channel.Channel
	attempt uint32
	way     Way
	began   time.Duration
	retry   bool   // the reader made it because another had failed, or might
	ready   bool   // the handshake is done on this side
	muted   bool   // it gets no data until the reader has chosen it
	sent    uint64 // offset of the next byte to send
	partial int    // bytes that have come of the next record
	arrived uint64 // offset of the next byte to arrive
}

func (s *Stream) detach(unwanted func(*attachment) bool) {
	s.attachments = slices.DeleteFunc(s.attachments, func(a *attachment) bool {
		if unwanted(a) {
			a.channel.End.Close()
			return true
		}
		return false
	})
}

func (s *Stream) detachAll() { s.detach(func(*attachment) bool { return true }) }

// receive handles what has arrived on every attachment, and drops the broken ones.
func (s *Stream) receive() {
	for _, a := range slices.Clone(s.attachments) {
		for s.err == nil && s.room(&s.in) > 0 {
			record, ok := a.channel.Next()
			if !ok {
				// Behind a long queue a record trickles in. A rescue would only lengthen the queue.
				if partial := a.channel.End.Buffered(); partial != a.partial {
					if a.partial = partial; partial > 0 && a.ready && s.dialer != nil {
						s.heard = s.m.Loop.Now()
					}
				}
				if a.channel.End.Closed() {
					s.detach(func(other *attachment) bool { return other == a })
				}
				break
			}
			if s.handle(a, record) != nil {
				s.leave(recordReset, ErrReset)
			}
		}
	}
}

func (s *Stream) handle(a *attachment, record []byte) error {
	if !a.ready {
		return s.replied(a, record)
	}
	if len(record) == 0 {
		return errRecord
	}
	s.heard, s.established, a.muted = s.m.Loop.Now(), true, false
	if len(s.attachments) > 1 {
		// A reader only speaks on the attachment it chose, and gives up on a
		// rescue once the old one speaks again.
		s.detach(func(other *attachment) bool { return other.attempt < a.attempt || !other.ready })
	}
	switch kind, body := record[0], record[1:]; kind {
	case recordData:
		return s.take(a, body)
	case recordEnd:
		if a.arrived == s.received && !s.inEnded {
			s.received++
		}
		s.inEnded, s.ackOwed = true, true
	case recordAck, recordPing:
		var progress ack
		if _, ok := fixed.Cut(body, &progress); !ok {
			return errRecord
		}
		s.ackOwed = s.ackOwed || kind == recordPing
		s.peerConsumed = max(s.peerConsumed, min(progress.Consumed, s.written()))
		return s.acknowledged(progress.Received)
	case recordRefuse:
		s.finish(ErrRefused)
	default:
		s.finish(ErrReset)
	}
	return nil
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
	s.noteAnswer(data)
	if !s.closed {
		s.in.Write(data)
		s.hold(len(data))
	}
	return nil
}

// acknowledged releases what the other end has received.
func (s *Stream) acknowledged(offset uint64) error {
	if offset > s.sent {
		return errRecord
	}
	s.endAcked = s.endAcked || offset > s.written()
	if offset = min(offset, s.written()); offset > s.acked {
		n := int(offset - s.acked)
		s.out.Drop(n)
		s.acked = offset
		s.hold(-n)
		s.moved(n)
		if s.dialer == nil {
			s.m.host.carried.add(s.m.Loop.Now(), n)
		}
	}
	// An attachment that lags behind the ack has lost the race.
	s.detach(func(a *attachment) bool { return a.ready && a.sent < s.acked })
	return nil
}

func (s *Stream) progress() ack {
	return ack{Received: s.received, Consumed: s.received - uint64(s.in.Len())}
}

// send gives every ready attachment as much as its flow has room for.
func (s *Stream) send() {
	now := s.progress()
	if s.ackOwed || now.Received-s.told.Received >= ackEvery || now.Consumed-s.told.Consumed >= ackEvery {
		s.sendAck(recordAck)
	}
	for _, a := range s.attachments {
		if !a.ready || a.muted {
			continue
		}
		for a.sent < s.written() && a.channel.End.Room() > largeRecord {
			record, size := append(s.m.buffer(), recordData), smallRecord
			if a.sent >= bulkAfter {
				size = largeRecord
			}
			n := s.out.Peek(record[1:1+size], int(a.sent-s.acked))
			a.channel.Send(record[:1+n])
			a.sent += uint64(n)
		}
		if s.outEnded && a.sent == s.written() {
			a.channel.Send(append(s.m.buffer(), recordEnd))
			a.sent++
		}
		s.sent = max(s.sent, a.sent)
	}
	if s.dialer == nil && s.sent == s.written() && s.sent > s.asked && s.wantsAck() {
		s.asked = s.sent
		s.sendAck(recordPing)
	}
}

func (s *Stream) sendAck(kind byte) {
	for _, a := range s.attachments {
		// Data leaves some room, so none at all means a peer that does not read.
		if a.ready && a.channel.End.Room() > 0 {
			s.told, s.ackOwed = s.progress(), false
			a.channel.Send(fixed.Append(append(s.m.buffer(), kind), &s.told))
			if s.dialer != nil {
				s.dialer.spoke = s.m.Loop.Now()
			}
		}
	}
}
