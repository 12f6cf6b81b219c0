package session

import (
	"io"
	"time"

	"lanternwick.org/wick/internal/core/bytequeue"
	"lanternwick.org/wick/internal/core/sched"
)

// pipe moves a stream's bytes in both directions, exactly once, over the attachments that it is given. It owns the
// offsets, the acknowledgements and the windows. It knows neither where a flow comes from nor which end it is at.
type pipe struct {
	half    half
	loop    *sched.Loop
	scratch *scratch
	task    sched.Task // runs the stream

	attachments []*attachment // oldest first
	established bool          // the other end has shown that it is live
	proof       [8]byte       // of the attachment that it was last heard on; see proofUnder

	heard, spoke time.Duration // when anything last came, and when the last ack went
	active       time.Duration // when data last came or went

	out          bytequeue.Queue // what was written and is not yet acknowledged
	acked        uint64          // offset of out's first byte
	sent         uint64          // the most that any attachment has sent
	expected     uint64          // offset that the program will write up to, by its own word or by a guess
	answerEnd    uint64          // see EndMessage
	peerConsumed uint64
	peerWindow   int
	outEnded     bool
	endAcked     bool
	smallWrites  sched.Budget // see gathers
	answered     uint64       // what had been received when smallWrites was last filled

	in       bytequeue.Queue
	received uint64
	inEnded  bool
	endedAt  time.Duration
	told     ack // the last ack sent
	ackOwed  bool

	owesReceipt bool // the other end has asked for one
	spilt       bool // bytes have arrived that no program took
	stranded    bool // our program has offered bytes that will never be acknowledged

	closed   bool      // by our program
	breaking *breaking // nil unless Break was called
	err      error     // set once the stream has finished
}

// half is all that a pipe asks of the reader's or the holder's half of its stream. The half drives the pipe, and may read its fields.
type half interface {
	// run receives and sends what it can, and sets the alarm.
	run()
	// leave finishes the stream, and tells the other end with a last record. If that is lost, a reader finds out
	// when it tries to resume, and a holder from the farewell.
	leave(record byte, err error)
	// forget follows the stream's end.
	forget()
	// waiting reports whether no program has the stream yet.
	waiting() bool
	// stops reports whether the router is about to stop.
	stops() bool
	// mayRestart reports whether bytes that are acknowledged may yet be needed for another holder.
	mayRestart() bool

	// stock returns what is left of the buffer that the stream draws on, and what each of its queues may hold anyway.
	stock() (left, least int)
	// allowance returns how much the outbox may hold beyond its share of that, and how far it may run ahead of its flow.
	allowance(left int) (earned, ahead int)
	// hold accounts for bytes that enter or leave the stream's queues.
	hold(n int)
	// moved credits the stream with bytes that a program has read, at either end.
	moved(n int)
	// delivered credits it with bytes that the other end has acknowledged.
	delivered(n int)
}

func (p *pipe) init(m *Manager, h half, run func()) {
	p.half, p.loop, p.scratch, p.task.Run = h, m.Loop, &m.scratch, run
	p.heard, p.peerWindow = m.Loop.Now(), maxUnread
}

func (p *pipe) wake()                   { p.loop.Wake(&p.task) }
func (p *pipe) wakeBy(at time.Duration) { p.loop.By(&p.task, at) }

// Established reports whether the other end has answered.
func (p *pipe) Established() bool { return p.established }

// HasPage reports whether the other end's bytes have ended, or are more than a page's worth.
func (p *pipe) HasPage() bool { return p.inEnded || p.received >= pageSize }

// Readable reports whether Read has bytes or the end to give.
func (p *pipe) Readable() bool { return p.in.Len() > 0 || p.inEnded }

// Taken returns how many bytes the other end is known to have read from its stream.
func (p *pipe) Taken() uint64 { return p.peerConsumed }

// Untaken returns how many written bytes the other end is not yet known to have read.
func (p *pipe) Untaken() uint64 { return p.written() - p.peerConsumed }

// Acknowledge tells the other end how much has been read, ahead of whatever is written next.
func (p *pipe) Acknowledge() {
	p.ackOwed = true
	p.wake()
}

// Err returns why the stream has finished, or nil while it has not.
func (p *pipe) Err() error { return p.err }

// OutOfTouch reports whether a visitor's reader may have sent bytes that an outage holds up: it has missed a ping, or only just resumed.
func (p *pipe) OutOfTouch() bool {
	const pingDue = longestWait + freshFor
	now, n := p.loop.Now(), len(p.attachments)
	return p.err == nil && (n == 0 || now >= p.heard+pingDue || now < p.attachments[n-1].began+pingDue)
}

// KeepsUp reports whether the reader's program takes what reaches its router. Only the way there is then slow.
func (p *pipe) KeepsUp() bool { return p.err == nil && p.acked <= p.peerConsumed+leastWindow/2 }

func (p *pipe) read(data []byte) (int, error) {
	n := p.in.Read(data)
	p.half.hold(-n)
	if p.err == nil && n > 0 {
		p.half.moved(n)
		p.wake()
	}
	switch {
	case n > 0 || p.in.Len() > 0:
		return n, nil
	case p.closed:
		return 0, ErrClosed
	case p.inEnded:
		return 0, io.EOF
	}
	return 0, p.err
}

func (p *pipe) write(data []byte) (int, error) {
	if p.err != nil {
		p.stranded = p.stranded || len(data) > 0
		return 0, p.err
	}
	if p.outEnded {
		return 0, ErrClosed
	}
	n := max(0, min(len(data), p.room()))
	if n > 0 {
		p.queue(data[:n])
		p.wake()
	}
	if offered := p.written() + uint64(len(data)-n); n < len(data) && offered > max(p.expected, maxUnsent) {
		p.expected = offered * guessGain
	}
	return n, nil
}

// queue is write, whatever room there is.
func (p *pipe) queue(data []byte) {
	p.out.Write(data)
	p.half.hold(len(data))
}

// release drops the first n bytes that were written.
func (p *pipe) release(n int) {
	p.out.Drop(n)
	p.half.hold(-n)
}

// guessGain turns what a program has been seen to have into a guess at its whole answer.
const guessGain = 4

// Expect says that n more bytes will be written. Links send short transfers first, and
// can then tell a download from a page by its first bytes. A wrong n costs only time.
func (p *pipe) Expect(n uint64) { p.expected = p.written() + min(n, 1<<40) }

// foreseen returns the offset that the transfer under way will reach, as far as is known.
func (p *pipe) foreseen() uint64 {
	if p.outEnded {
		return p.written()
	}
	return max(p.written(), p.expected)
}

// written returns the offset after the last byte of data.
func (p *pipe) written() uint64 { return p.acked + uint64(p.out.Len()) }

// CloseWrite tells the other end that no more is coming.
func (p *pipe) CloseWrite() {
	p.outEnded = true
	p.wake()
}

func (p *pipe) close() {
	p.ackOwed = p.ackOwed || p.owesReceipt
	p.stopReading()
	p.CloseWrite()
}

// stopReading frees what has arrived. Until then it counts as buffered, also
// after the stream has finished: the other end can finish it at will.
func (p *pipe) stopReading() {
	p.spilt = p.spilt || p.in.Len() > 0
	p.half.hold(-p.in.Len())
	p.in.Reset()
	p.closed = true
}

// Abort ends the stream at once. The other end reads ErrReset.
func (p *pipe) Abort() {
	p.stopReading()
	p.half.leave(recordReset, ErrClosed)
}

// complete reports whether all that was written has arrived, and nothing more is wanted.
func (p *pipe) complete() bool { return p.endAcked && (p.closed || p.inEnded) }

// finish ends the stream without a word.
func (p *pipe) finish(err error) {
	if p.err != nil {
		return
	}
	p.err = err
	if p.half.waiting() {
		p.stopReading()
	}
	p.stranded = p.out.Len() > 0
	p.release(p.out.Len())
	p.detachAll()
	p.half.forget()
	p.loop.At(&p.task, sched.Never)
	p.wake()
}

// finishAnswered ends a stream whose whole answer was in the reply to its hello.
func (p *pipe) finishAnswered() {
	p.established, p.inEnded = true, true
	p.finish(ErrClosed)
}

// restart forgets a holder that has taken nothing. A copy of a hello may have brought the early bytes to the next.
func (p *pipe) restart(early int) {
	p.detachAll()
	p.established, p.sent, p.peerConsumed = false, min(p.sent, uint64(early)), 0
}

// excuseSilence counts the other end's silence from now on.
func (p *pipe) excuseSilence() { p.heard = p.loop.Now() }
