package session

// A router has one stock of buffer for the streams that it dials, and one for its
// visitors. Each queue may take a fraction of what is left, and a little in any case.
const (
	readerStock  = 64 << 20
	visitorStock = 32 << 20
	// Visitors that move may use again what the stalled hold, up to maxReused. A download that waits for its
	// turn on a link looks stalled, so with no limit a few dozen would fill the pool until some were evicted.
	maxReused = visitorStock / 2

	// maxUnread is the largest window: how far a writer may run ahead of the program that reads.
	maxUnread   = 8 << 20
	leastWindow = 4 * ackEvery
	// maxUnsent is how far a writer may run ahead of the flow. The size of a shorter answer is known at once.
	maxUnsent = 256 << 10
	// leastBuffer is what a visitor has once its first page is delivered.
	leastBuffer = 16 << 10
)

// stock returns what is left of the stream's stock, and what each of its queues may hold anyway.
func (s *Stream) stock() (left, least int) {
	if s.dialer != nil {
		return readerStock - (s.m.buffered - s.m.pool.bytes), leastWindow
	}
	return visitorStock - s.m.pool.bytes, leastBuffer
}

// window is how much unread data the stream asks for. It shrinks long before the
// stock is gone. So a slow program's bytes wait at their source, and neither in
// the other end's buffers nor in front of its acks.
//
// While more waits than that, the sender still gets back most of what the
// program has read. A web server hangs up if it can write nothing for a minute.
func (s *Stream) window(consumed uint64) int {
	left, _ := s.stock()
	read := int(min(consumed-min(consumed, s.told.Consumed), maxUnread))
	return min(max(left/8, leastWindow, s.in.Len()+read*7/8), maxUnread)
}

// canTake reports whether another record may be read. It bounds what a sender
// gains by ignoring the window.
func (s *Stream) canTake() bool {
	if s.waiting() {
		return s.in.Len() <= MaxEarly
	}
	left, least := s.stock()
	return left > 0 || s.in.Len() < least
}

// room returns how much more may be written.
func (s *Stream) room() int {
	left, least := s.stock()
	allowed, ahead := max(least, left/2), maxUnsent
	if v := s.visitor; v != nil {
		allowed = max(allowed, pageSize-int(min(s.acked, pageSize)), min(v.earned, (left+min(s.m.pool.stalled, maxReused))/2))
		ahead = min(max(left/64, 2*leastBuffer), maxUnsent)
	}
	written := s.written()
	return min(allowed-s.out.Len(), ahead-int(written-s.sent), s.peerWindow-int(written-s.peerConsumed))
}

// hold accounts for bytes that enter or leave the stream's queues.
func (s *Stream) hold(n int) {
	s.m.buffered += n
	if p := &s.m.pool; s.visitor != nil {
		p.bytes += n
		if p.bytes >= visitorStock/2 {
			p.reviewSoon()
		}
	}
}
