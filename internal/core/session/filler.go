package session

import "math/bits"

// A reader's first hop counts the bytes of each answer, and may know the sizes of many sites' pages. So a holder
// fills an answer up to one of a few sizes. The filler goes before the last record, since a program that has
// that may hang up.
const (
	// The sizes double from leastAnswer, until they are mostFiller apart. A slow reader's program waits for that much,
	// and its acks tell a size to within ackEvery anyway. See journal/filler.md.
	leastAnswer = 4 << 10
	mostFiller  = ackEvery
)

// filledSize returns what an answer takes on a flow, if its own records take size.
func filledSize(size uint64) uint64 {
	next := func(size uint64) uint64 {
		step := min(max(leastAnswer, uint64(1)<<bits.Len64(size-1)), mostFiller)
		return (size + step - 1) / step * step
	}
	if next(size) == size {
		return size
	}
	return next(size + recordOverhead)
}

// FilledSize returns what an answer of n bytes takes on a flow, if it is written at once.
func FilledSize(n uint64) uint64 { return filledSize(inRecords(n)) }

func inRecords(n uint64) uint64 { return n + (n+smallRecord-1)/smallRecord*recordOverhead }

// EndMessage says that an answer ends after n more bytes, where the stream's end counts as one. It began where the last one ended.
// An earlier answer that has not left by then is filled up together with it.
func (p *pipe) EndMessage(n uint64) {
	p.answerEnd = p.written() + min(n, 1<<40)
	for _, a := range p.attachments {
		a.announced = 0
	}
}

// announcement returns how many bytes a flow is to expect, if the stream goes up to an offset.
func (p *pipe) announcement(a *attachment, upTo uint64) uint64 {
	size := inRecords(upTo - min(a.sent, upTo))
	if a.sent < p.answerEnd {
		return filledSize(a.answer+size) - a.answer
	}
	return size
}

// fill comes before each record, which has n bytes of the stream, or none if it is the end. It reports whether that may go now.
func (p *pipe) fill(a *attachment, n int) bool {
	size := uint64(recordOverhead + n)
	if a.sent >= p.answerEnd || a.sent+uint64(max(n, 1)) < p.answerEnd {
		a.answer += size
		return true
	}
	for n > 0 || a.answer > 0 {
		owed := filledSize(a.answer+size) - a.answer - size
		if a.filledFor == p.answerEnd && a.filled >= a.answer+size+recordOverhead { // pieces from the depot have taken less
			owed = a.filled - a.answer - size
		}
		if owed == 0 {
			break
		}
		if a.channel.End.Room() <= largeRecord {
			return false
		}
		if owed >= smallRecord+recordOverhead {
			owed = smallRecord
		}
		a.channel.Send(append(append(p.scratch.buffer(), recordFiller), make([]byte, owed-recordOverhead)...))
		a.answer += owed
	}
	a.answer = 0
	return true
}
