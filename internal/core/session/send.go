package session

import (
	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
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

// scratch is where all of a router's streams write their records, one at a time.
type scratch struct{ record []byte }

// buffer returns an empty record with room for a full one and its tag.
func (s *scratch) buffer() []byte {
	if s.record == nil {
		s.record = make([]byte, channel.MaxPayload+64)
	}
	return s.record[:0]
}

// announce tells a flow how much to expect, if that has changed.
func (p *pipe) announce(a *attachment) {
	if foreseen := p.foreseen(); foreseen != a.announced {
		a.channel.End.Expect(p.announcement(a, foreseen))
		a.announced = foreseen
	}
}

// send gives an attachment the bytes up to an offset, as far as its flow has room. Before each record,
// turn says how much of it may go now, unless turn is nil.
func (p *pipe) send(a *attachment, upTo uint64, turn func(end *flow.End, size int) int) {
	for gathers := p.gathers(a); !gathers && a.sent < upTo && a.channel.End.Room() > largeRecord; {
		size := int(min(uint64(a.recordSize(a.sent, a.announced)), upTo-a.sent))
		if turn != nil {
			size = turn(a.channel.End, size)
		}
		if size == 0 || !p.fill(a, size) {
			break
		}
		record := append(p.scratch.buffer(), recordData)
		n := p.out.Peek(record[1:1+size], int(a.sent-p.acked))
		a.channel.Send(record[:1+n])
		p.active = p.loop.Now()
		a.sent += uint64(n)
		if a.sent == upTo && upTo < p.written() {
			p.wake() // an order may be next
		}
	}
	if p.outEnded && a.sent == p.written() && p.fill(a, 0) {
		a.channel.Send(append(p.scratch.buffer(), recordEnd))
		a.sent++
	}
	p.sent = max(p.sent, a.sent)
}

// recordSize returns how many bytes a record takes from an offset on, in a transfer that goes up to another.
func (a *attachment) recordSize(at, upTo uint64) int {
	switch {
	case at < a.resumedAt+tinyFor && upTo > at+pageSize:
		return tinyRecord
	case at >= bulkAfter:
		return largeRecord
	}
	return smallRecord
}

func (p *pipe) progress() ack {
	consumed := p.received - uint64(p.in.Len())
	if p.inEnded {
		consumed-- // the end is no byte
	}
	now := ack{Received: p.received, Consumed: consumed, Window: uint32(p.window(consumed))}
	if p.withholdsReceipt() {
		now.Consumed -= min(now.Consumed, 1)
		if p.inEnded {
			now.Received--
		}
	}
	return now
}

func (p *pipe) sendAck(kind byte) {
	for _, a := range p.attachments {
		// Data leaves some room, so none at all means a peer that does not read.
		if a.ready && a.channel.End.Room() > 0 {
			a.channel.Send(p.ackRecord(kind))
		}
	}
}

// ackRecord returns a record that must then be sent.
func (p *pipe) ackRecord(kind byte) []byte {
	p.told, p.ackOwed, p.spoke = p.progress(), false, p.loop.Now()
	return fixed.Append(append(p.scratch.buffer(), kind), &p.told)
}
