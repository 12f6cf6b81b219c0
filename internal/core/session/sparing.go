package session

import (
	"time"

	"lanternwick.org/wick/internal/core/sched"
)

// Each lone message wakes every router on its path twice: to pass it on, and to see
// that it has arrived. So a stream sends few of them. See journal/cold-routers.md.
const (
	// ackEvery is how many bytes are acknowledged at once while they keep coming. As a
	// transfer goes on that grows to mostUnacked, which any writer has room for.
	ackEvery    = 64 << 10
	mostUnacked = leastWindow

	// A program may send freePieces small pieces in a row. After that, those of one
	// gatherFor travel together, until the other end says something.
	freePieces = 32
	gatherFor  = 6 * time.Millisecond
)

// ackDue reports whether the other end has much news to hear, or has long waited for some.
func (p *pipe) ackDue() bool {
	now := p.progress()
	news := max(now.Received-p.told.Received, now.Consumed-p.told.Consumed)
	much := max(ackEvery, min(now.Received/4, uint64(now.Window/4), mostUnacked))
	ended := p.inEnded && now.Received > p.told.Received
	if p.ackOwed || ended || news >= much || news > 0 && p.loop.Now() >= p.spoke+quiet {
		return true
	}
	if news >= ackEvery {
		p.wakeBy(p.spoke + quiet)
	}
	return false
}

// gathers reports whether the unsent bytes should wait for more.
func (p *pipe) gathers(a *attachment) bool {
	if a.sent >= p.written() || p.written()-a.sent >= largeRecord || p.outEnded || p.written() == p.expected {
		return false
	}
	now := p.loop.Now()
	if p.answered != p.received {
		p.answered, p.smallWrites = p.received, sched.Budget{}
	}
	if p.smallWrites.Take(now, gatherFor, freePieces) {
		return false
	}
	p.wakeBy(now + gatherFor)
	return true
}

// holdsAck reports whether an ack should wait for company. A reader's program that has read an end mostly closes at once,
// and its own end can take the ack along. But one that wants a receipt stays, and its ack asks for that; see ackKind.
func (d *dialer) holdsAck() bool {
	p := d.pipe
	company := p.endedAt + gatherFor
	if d.wantsReceipt || !p.inEnded || p.outEnded || d.m.Loop.Now() >= company {
		return false
	}
	p.wakeBy(company)
	return true
}
