package arbiter

import (
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// A door keeps maxKept addresses for all its askers. Beyond that it answers a flow's first question, and closes the flow.
	maxKept = 1 << 18
	// maxTokens bounds the leases that it tells apart. Any further one counts for every token.
	maxTokens = 1 << 13
	// answerGap is the least time between two answers on one flow, which bounds the door's work.
	answerGap = 250 * time.Millisecond
)

// Records is a door's Directory, which may have lost some.
type Records interface {
	Directory
	Lacking() bool
}

// A Bench is a door's part as an arbiter.
type Bench struct {
	loop    *sched.Loop
	records Records
	kept    int // addresses, of all open flows

	// No lease that this door has granted ends later than both the entry for its token and anyEnds.
	ends    map[Token]time.Duration
	anyEnds time.Duration
	pruning sched.Task
}

// NewBench returns that of a router which has just started, and may have granted any lease just before.
func NewBench(loop *sched.Loop, records Records) *Bench {
	b := &Bench{loop: loop, records: records, anyEnds: loop.Now() + Granted}
	b.pruning.Run = b.prune
	return b
}

// A hearing is one asker's flow.
type hearing struct {
	*Bench
	head
	channel    *channel.Channel
	about      []claim.Address
	answeredAt time.Duration
	task       sched.Task
}

// Hear answers a flow's first question, and reports whether the flow goes on.
func (b *Bench) Hear(c *channel.Channel, content []byte) bool {
	first, about, ok := readHead(content)
	if !ok {
		return false
	}
	h := &hearing{Bench: b, head: first, channel: c, about: about}
	if h.answer(); b.kept+h.size() > maxKept {
		return false
	}
	b.kept += h.size()
	h.task.Run = h.run
	c.End.Watch(&h.task)
	b.loop.Wake(&h.task)
	return true
}

// size is what a flow counts for in Bench.kept.
func (h *hearing) size() int { return max(len(h.about), leastAbout) }

func (h *hearing) run() {
	now := h.loop.Now()
	if now < h.answeredAt+answerGap {
		h.loop.At(&h.task, h.answeredAt+answerGap)
		return
	}
	record, asked := h.channel.Next()
	if asked {
		h.kept -= h.size()
		h.about = appendAddresses(h.about, record)
		h.kept += h.size()
	}
	tooMuch := len(h.about) > MaxAbout || h.kept > maxKept || h.channel.End.Room() <= 0
	switch {
	case asked && !tooMuch:
		h.answer()
		h.loop.At(&h.task, now+answerGap)
	case asked || h.channel.End.Closed() || now >= h.answeredAt+leg.MaxSilence:
		h.kept -= h.size()
		h.task.Run = func() {} // it may have been woken again
		h.channel.End.Close()
		h.loop.At(&h.task, sched.Never)
	default:
		h.loop.At(&h.task, h.answeredAt+leg.MaxSilence)
	}
}

func (h *hearing) answer() {
	h.answeredAt = h.loop.Now()
	left := max(h.ends[h.Token], h.anyEnds, h.answeredAt) - h.answeredAt
	a := answer{Wait: uint8((left + waitUnit - 1) / waitUnit)}
	if sum, durable := digestOf(h.records, h.about); durable && !h.records.Lacking() {
		a.Digest = sum
	}
	if h.Leasing {
		h.grant(h.Token)
	}
	h.channel.Send(fixed.Append(nil, &a))
}

func (b *Bench) grant(token Token) {
	ends := b.loop.Now() + Granted
	if _, known := b.ends[token]; !known && len(b.ends) >= maxTokens {
		b.anyEnds = ends
		return
	}
	if b.ends == nil {
		b.ends = map[Token]time.Duration{}
	}
	b.ends[token] = ends
	b.loop.By(&b.pruning, ends)
}

func (b *Bench) prune() {
	for token, ends := range b.ends {
		if ends <= b.loop.Now() {
			delete(b.ends, token)
		}
	}
	if b.loop.At(&b.pruning, b.loop.Now()+Granted); len(b.ends) == 0 {
		b.ends = nil
		b.loop.At(&b.pruning, sched.Never)
	}
}
