package session

import "time"

// A program's last words often come right before its reset, as when a web server refuses an upload
// that it has not read. TCP delivers them, so a stream does too.

// breaking is the state of a stream whose reset waits behind its last bytes.
type breaking struct {
	giveUp time.Duration
	asked  *attachment // the last on which an ack was asked for
}

// Break is Abort, once the other end has all that was written. It waits for that in the background, for up to maxSilence.
func (p *pipe) Break() {
	if p.err != nil || p.out.Len() == 0 || p.half.stops() {
		p.Abort()
		return
	}
	p.stopReading()
	p.Disown()
	p.breaking = &breaking{giveUp: p.loop.Now() + maxSilence}
	p.wake()
}

func (p *pipe) tendBreak() {
	b := p.breaking
	if b == nil || p.err != nil {
		return
	}
	if p.out.Len() == 0 || p.loop.Now() >= b.giveUp {
		p.Abort()
		return
	}
	if p.attached() {
		// A few bytes are not acknowledged unasked.
		if a := p.attachments[0]; a != b.asked && a.sent >= p.written() && a.channel.End.Room() > 0 {
			b.asked = a
			p.sendAck(recordPing)
		}
	}
	p.wakeBy(b.giveUp)
}
