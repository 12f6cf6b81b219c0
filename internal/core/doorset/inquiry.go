package doorset

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// A suspect is accused after this many controls, which go out one by one.
	controls = 3
	// It is convicted only if this many more are lost at once. A site or a reader can set off inquiry
	// after inquiry, and doors that swallow controls would sooner or later catch a few in a row.
	lastControls = 8
)

// A suspect is an entry, a guard or a friend that may not be passing traffic on. Its values can be compared.
type suspect interface {
	// send puts a control through it to a random door, or returns nil if there is none.
	send() *control
	// gap is how long its controls must all be silent before more are sent.
	gap() time.Duration
	// moot reports whether an inquiry has lost its point.
	moot(*inquiry) bool
	// vouched reports whether a slow mesh is no excuse for a silence since then. If not, ask again at next.
	vouched(then time.Duration) (damning bool, next time.Duration)

	passed(took time.Duration)
	accuse()
	convict(*inquiry)
}

// An inquiry judges a suspect by controls alone. Failed hellos, stalled pages and lost records can start one, and others
// can bring those about. But no site or reader has a part in a control, so none can bring about a verdict.
type inquiry struct {
	suspect
	since   time.Duration
	movedAt time.Duration // when it began, or a control last brought something back
	sent    []*control
}

type control struct {
	*channel.Channel
	at       time.Duration
	answered bool
	owed     int // bytes of its page that are yet to come back
}

// read takes in what has come back, and reports whether anything has.
func (c *control) read() (moved bool) {
	if !c.answered {
		_, c.answered = c.Next()
		if c.answered && c.owed > 0 {
			c.End.Mask(c.Secret)
			c.End.Write(make([]byte, c.owed))
		}
		return c.answered
	}
	n, sound := leg.ReadEcho(c.End)
	if !sound {
		c.End.Close()
		return false
	}
	c.owed -= n
	return n > 0
}

// inquire starts an inquiry, unless one is under way.
func (t *Sets) inquire(s suspect) {
	if now := t.d.Loop.Now(); !slices.ContainsFunc(t.inquiries, func(q *inquiry) bool { return q.suspect == s }) {
		t.inquiries = append(t.inquiries, &inquiry{suspect: s, since: now, movedAt: now})
		t.d.Loop.Wake(&t.judging)
	}
}

func (t *Sets) dismiss(s suspect) {
	if i := slices.IndexFunc(t.inquiries, func(q *inquiry) bool { return q.suspect == s }); i >= 0 {
		for _, c := range t.inquiries[i].sent {
			c.End.Close()
		}
		t.inquiries = slices.Delete(t.inquiries, i, i+1)
	}
}

func (t *Sets) judge() {
	next := sched.Never
	for _, q := range slices.Clone(t.inquiries) {
		again, over := t.examine(q)
		if over {
			t.dismiss(q.suspect)
		} else {
			next = min(next, again)
		}
	}
	t.d.Loop.At(&t.judging, next)
}

// examine returns when to look at an inquiry again, or that it is over.
func (t *Sets) examine(q *inquiry) (next time.Duration, over bool) {
	now, due := t.d.Loop.Now(), q.since
	for _, c := range q.sent {
		moved := c.read()
		if moved {
			q.movedAt = now
		}
		if c.answered && c.owed <= 0 {
			q.passed(now - c.at)
			return 0, true
		}
		due = max(c.at, q.movedAt) + q.gap()
	}
	until := q.since + 2*leg.MaxSilence
	if q.moot(q) || now >= until {
		return 0, true
	}
	damning, next, count := false, sched.Never, 1
	if q.movedAt == q.since || len(q.sent) >= controls { // not for each piece of a page that is on its way
		damning, next = q.vouched(q.movedAt)
	}
	switch {
	case now < due:
		return min(next, due), false
	case len(q.sent) >= controls && !damning: // so a slow mesh gets no more of them
		return min(next, until), false
	case len(q.sent) > controls:
		q.convict(q)
		return 0, true
	case len(q.sent) == controls:
		count = lastControls
	case len(q.sent) == controls-1:
		q.accuse()
	}
	for range count {
		c := q.send()
		if c == nil {
			return 0, true
		}
		t.d.Counts.Controls++
		c.at, q.sent = now, append(q.sent, c)
		c.End.Watch(&t.judging)
	}
	return next, false
}
