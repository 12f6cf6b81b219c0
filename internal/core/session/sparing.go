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
func (s *Stream) ackDue() bool {
	// A reader's program that has read an end mostly closes at once, and its own end can take the ack along.
	// But one that wants a receipt stays, and its ack asks for that; see ackKind.
	if company := s.endedAt + gatherFor; s.dialer != nil && !s.wantsReceipt && s.inEnded && !s.outEnded && s.m.Loop.Now() < company {
		s.m.Loop.By(&s.task, company)
		return false
	}
	now := s.progress()
	news := max(now.Received-s.told.Received, now.Consumed-s.told.Consumed)
	much := max(ackEvery, min(now.Received/4, uint64(now.Window/4), mostUnacked))
	ended := s.inEnded && now.Received > s.told.Received
	if s.ackOwed || ended || news >= much || news > 0 && s.m.Loop.Now() >= s.spoke+quiet {
		return true
	}
	if news >= ackEvery {
		s.m.Loop.By(&s.task, s.spoke+quiet)
	}
	return false
}

// gathers reports whether the unsent bytes should wait for more.
func (s *Stream) gathers(a *attachment) bool {
	if a.sent >= s.written() || s.written()-a.sent >= largeRecord || s.outEnded || s.written() == s.expected {
		return false
	}
	now := s.m.Loop.Now()
	if s.answered != s.received {
		s.answered, s.pieces = s.received, sched.Budget{}
	}
	if s.pieces.Take(now, gatherFor, freePieces) {
		return false
	}
	s.m.Loop.By(&s.task, now+gatherFor)
	return true
}
