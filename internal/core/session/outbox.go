package session

import (
	"lanternwick.org/wick/internal/core/bytequeue"
	"lanternwick.org/wick/internal/core/shelf"
)

// outbox holds what was written and is not yet acknowledged. A piece for which an order was
// sent may be needed again like any other bytes, but all its streams share one copy of it.
type outbox struct {
	parts []part // up to the end of the last such piece
	rest  bytequeue.Queue

	behind int // bytes in parts
	lent   int // those of them that are shared
	loans  int
}

type part struct {
	bytes []byte
	loan  *shelf.Loan // nil if they are the stream's own
}

func (o *outbox) Len() int       { return o.behind + o.rest.Len() }
func (o *outbox) Write(p []byte) { o.rest.Write(p) }

// Peek is for bytes that follow the parts.
func (o *outbox) Peek(p []byte, offset int) int { return o.rest.Peek(p, offset-o.behind) }

// own returns how many of the bytes take memory of the stream's own.
func (o *outbox) own() int { return o.Len() - o.lent }

// lend swaps the piece at an offset of the outbox for a loan's copy.
func (p *pipe) lend(offset int, loan *shelf.Loan) {
	o := &p.out
	if offset > o.behind {
		before := make([]byte, offset-o.behind)
		o.rest.Read(before)
		o.parts = append(o.parts, part{bytes: before})
	}
	o.rest.Drop(len(loan.Body))
	o.parts = append(o.parts, part{loan.Body, loan})
	o.behind, o.lent, o.loans = offset+len(loan.Body), o.lent+len(loan.Body), o.loans+1
	p.half.hold(-len(loan.Body))
}

// release drops the outbox's first n bytes, and ends their loans. It reports whether there was one.
func (p *pipe) release(n int, received bool) (piece bool) {
	o := &p.out
	before := o.own()
	for n > 0 && len(o.parts) > 0 {
		first := &o.parts[0]
		taken := min(n, len(first.bytes))
		n, first.bytes, o.behind = n-taken, first.bytes[taken:], o.behind-taken
		if first.loan != nil {
			o.lent -= taken
		}
		if len(first.bytes) > 0 {
			break
		}
		if first.loan != nil {
			o.loans--
			first.loan.End(received)
			piece = true
		}
		o.parts[0], o.parts = part{}, o.parts[1:]
	}
	o.rest.Drop(n)
	p.half.hold(o.own() - before)
	return piece
}

// firstLoan returns the one that the reader is waiting for, or nil.
func (o *outbox) firstLoan() *shelf.Loan {
	for _, each := range o.parts {
		if each.loan != nil {
			return each.loan
		}
	}
	return nil
}

// recall makes all of the outbox the stream's own again, for a reader who has resumed.
func (p *pipe) recall() {
	o := &p.out
	all := make([]byte, 0, o.Len())
	for _, each := range o.parts {
		all = append(all, each.bytes...)
	}
	o.rest.Peek(all[len(all):cap(all)], 0)
	p.release(o.Len(), false)
	o.Write(all[:cap(all)])
	p.half.hold(cap(all))
}
