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

// window is how much unread data the stream asks for. It shrinks long before the
// stock is gone. So a slow program's bytes wait at their source, and neither in
// the other end's buffers nor in front of its acks.
//
// While more waits than that, the sender still gets back most of what the
// program has read. A web server hangs up if it can write nothing for a minute.
func (p *pipe) window(consumed uint64) int {
	left, _ := p.half.stock()
	read := int(min(consumed-min(consumed, p.told.Consumed), maxUnread))
	return min(max(left/8, leastWindow, p.in.Len()+read*7/8), maxUnread)
}

// canTake reports whether another record may be read. It bounds what a sender
// gains by ignoring the window.
func (p *pipe) canTake() bool {
	if p.half.waiting() {
		return p.in.Len() <= MaxEarly
	}
	left, least := p.half.stock()
	return left > 0 || p.in.Len() < least
}

// room returns how much more may be written.
func (p *pipe) room() int {
	left, least := p.half.stock()
	earned, ahead := p.half.allowance(left)
	allowed := max(least, left/2, earned)
	written := p.written()
	return min(allowed-p.out.Len(), ahead-int(written-p.sent), p.peerWindow-int(written-p.peerConsumed))
}

func (d *dialer) stock() (left, least int) {
	return readerStock - (d.m.buffered - d.m.pool.bytes), leastWindow
}

func (*dialer) allowance(int) (earned, ahead int) { return 0, maxUnsent }

func (d *dialer) hold(n int) { d.m.buffered += n }

func (v *visitor) stock() (left, least int) { return visitorStock - v.m.pool.bytes, leastBuffer }

func (v *visitor) allowance(left int) (earned, ahead int) {
	firstPage := pageSize - int(min(v.pipe.acked, pageSize))
	leastAhead := 2 * leastBuffer
	if v.ordering != nil {
		leastAhead = pageSize // a whole piece, and the bytes before it
	}
	return max(firstPage, min(v.earned, (left+min(v.m.pool.stalled, maxReused))/2)), min(max(left/64, leastAhead), maxUnsent)
}

func (v *visitor) hold(n int) {
	v.m.buffered += n
	v.m.pool.hold(n)
}
