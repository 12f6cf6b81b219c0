package session

import "lanternwick.org/wick/internal/core/fixed"

// hear notes a sign of life on a ready attachment.
func (p *pipe) hear(a *attachment) {
	p.heard, p.established, p.proof = p.loop.Now(), true, a.channel.Proof
	if len(p.attachments) > 1 {
		// A reader only speaks on the attachment it chose, and gives up on a
		// rescue once the old one speaks again.
		p.detach(func(other *attachment) bool { return other.attempt < a.attempt || !other.ready })
	}
}

// hearPart notes that more of a record has come.
func (p *pipe) hearPart() { p.heard, p.active = p.loop.Now(), p.loop.Now() }

// handle takes a record that means the same at both ends. Any that the other end has no business to send resets the stream.
func (p *pipe) handle(a *attachment, record []byte) error {
	switch kind, body := record[0], record[1:]; kind {
	case recordData, recordEnd:
		return p.takeContent(a, record)
	case recordAck, recordPing:
		p.ackOwed = p.ackOwed || kind == recordPing
		return p.takeAck(body)
	case recordFiller:
	case recordGone:
		p.finish(ErrGone)
	default:
		if kind < firstSkippedRecord {
			p.finish(ErrReset)
		}
	}
	return nil
}

// takeEarly takes the bytes that a new stream's hello has brought.
func (p *pipe) takeEarly(data []byte) {
	p.in.Write(data)
	p.received = uint64(len(data))
	p.half.hold(len(data))
}

// takeContent takes a record of data, or the end.
func (p *pipe) takeContent(a *attachment, record []byte) error {
	if record[0] == recordData {
		return p.take(a, record[1:])
	}
	if !p.inEnded && a.arrived != p.received {
		return errRecord
	}
	if !p.inEnded {
		p.received++
	}
	p.inEnded, p.ackOwed, p.endedAt = true, true, p.loop.Now()
	return nil
}

// take keeps the part of data that no other attachment has brought.
func (p *pipe) take(a *attachment, data []byte) error {
	known := min(p.received-a.arrived, uint64(len(data)))
	a.arrived += uint64(len(data))
	data = data[known:]
	if len(data) > 0 && p.inEnded || p.in.Len()+len(data) > maxUnread {
		return errRecord
	}
	p.received += uint64(len(data))
	p.active = p.heard
	if !p.closed {
		p.in.Write(data)
		p.half.hold(len(data))
	} else if len(data) > 0 {
		p.Disown()
	}
	return nil
}

func (p *pipe) takeAck(body []byte) error {
	var progress ack
	if _, ok := fixed.Cut(body, &progress); !ok {
		return errRecord
	}
	consumed := max(p.peerConsumed, min(progress.Consumed, p.sent, p.written()))
	p.half.moved(int(consumed - p.peerConsumed))
	p.peerConsumed, p.peerWindow = consumed, min(int(progress.Window), maxUnread)
	return p.acknowledged(progress.Received)
}

// acknowledged releases what the other end has received.
func (p *pipe) acknowledged(offset uint64) error {
	if offset > p.sent {
		return errRecord
	}
	if p.half.mayRestart() {
		return nil
	}
	p.endAcked = p.endAcked || offset > p.written()
	offset = min(offset, p.written())
	if offset > p.acked {
		n := int(offset - p.acked)
		p.release(n)
		p.acked = offset
		p.half.delivered(n)
	}
	// An attachment that lags behind the ack has lost the race.
	p.detach(func(a *attachment) bool { return a.ready && a.sent < p.acked })
	return nil
}
