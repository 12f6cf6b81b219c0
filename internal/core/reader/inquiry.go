package reader

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/doorset"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// An entry is accused after this many controls, which go out controlGap apart.
	controls   = 3
	controlGap = time.Second
	// It is convicted only if this many more are lost at once. A silent site can set off inquiry
	// after inquiry, and doors that swallow controls would sooner or later catch a few in a row.
	lastControls = 8
	// A control that came back within quickTrip shows for quickFor that the mesh is not slow.
	quickTrip = 1500 * time.Millisecond
	quickFor  = 5 * time.Second
	// guardControlSize is that of an ordinary hello.
	guardControlSize = 512
)

// inquiry finds out whether an entry is why a hello failed. It sends controls:
// hellos to random doors, which answer them. To the entry they look like retries
// at fallback heralds. An entry that answers its probes quickly, and brings no
// control back, is convicted. So is a guard, when the router's own calls through it fail.
type inquiry struct {
	*Reader
	set       *doorset.Set
	suspects  []*suspect
	helloSize int
	quickAt   time.Duration
	task      sched.Task
}

type suspect struct {
	entry *doorset.Member
	since time.Duration
	sent  []control
}

type control struct {
	channel *channel.Channel
	at      time.Duration
}

func (q *inquiry) quick() bool { return q.quickAt != 0 && q.loop.Now() < q.quickAt+quickFor }

// open starts an inquiry into an entry, unless one is under way or has just ended well. A notice
// that the holder is away explains the retry, so that counts for longer. The entry may have forged it.
func (q *inquiry) open(entry *doorset.Member, helloSize int, away bool) {
	trusted := quickFor / 2
	if away {
		trusted = leg.MaxSilence
	}
	if q.helloSize = helloSize; len(q.suspects) == 0 && (q.quickAt == 0 || q.loop.Now() >= q.quickAt+trusted) {
		q.suspect(entry)
	}
}

func (q *inquiry) suspect(entry *doorset.Member) {
	if entry.Door() != q.Dialer.Self && !slices.ContainsFunc(q.suspects, func(s *suspect) bool { return s.entry == entry }) {
		q.suspects = append(q.suspects, &suspect{entry: entry, since: q.loop.Now()})
		q.loop.Wake(&q.task)
	}
}

// acquit ends the inquiry into an entry.
func (q *inquiry) acquit(entry *doorset.Member) {
	q.suspects = slices.DeleteFunc(q.suspects, func(s *suspect) bool {
		if s.entry == entry {
			for _, c := range s.sent {
				c.channel.End.Close()
			}
		}
		return s.entry == entry
	})
}

// EntriesChanged says that the state of the set of entries may have changed.
func (r *Reader) EntriesChanged() {
	r.loop.Wake(&r.inquiry.task)
	if usable := r.DoorSets.Entries.Usable(); len(usable) > 0 && usable[0].Sound() {
		if r.lead != nil && !r.lead.Sound() {
			r.Moved()
		}
		r.lead = usable[0]
	}
}

// GuardsChanged says that the state of the set of guards may have changed.
func (r *Reader) GuardsChanged() { r.loop.Wake(&r.guardInquiry.task) }

// DoubtGuard tests whether the guard in use passes calls on, since some have come to nothing.
func (r *Reader) DoubtGuard() {
	if usable := r.DoorSets.Guards.Usable(); len(usable) > 0 {
		r.guardInquiry.open(usable[0], guardControlSize, true)
	}
}

func (q *inquiry) run() {
	next := sched.Never
	for _, s := range slices.Clone(q.suspects) {
		if again, over := q.examine(s); over {
			q.acquit(s.entry)
		} else {
			next = min(next, again)
		}
	}
	q.loop.At(&q.task, next)
}

// examine returns when to look at a suspect again, or that its case is over.
func (q *inquiry) examine(s *suspect) (next time.Duration, over bool) {
	now := q.loop.Now()
	for _, c := range s.sent {
		if _, answered := c.channel.Next(); answered {
			if now < c.at+quickTrip {
				q.quickAt = now
			}
			return 0, true
		}
	}
	if !s.entry.Sound() || now >= s.since+leg.MaxSilence {
		return 0, true // the leg's own tests deal with that
	}
	damning, next := s.entry.Vouches(s.since)
	gap := max(controlGap, 4*s.entry.RoundTrip())
	due, count := s.since+time.Duration(len(s.sent))*gap, 1
	if len(s.sent) > controls {
		due = s.sent[controls].at + gap
	}
	switch {
	case now < due:
		return min(next, due), false
	case len(s.sent) >= controls && !damning: // so a slow mesh gets no more of them
		return min(next, s.since+leg.MaxSilence), false
	case len(s.sent) > controls:
		s.entry.Convict()
		return 0, true
	case len(s.sent) == controls:
		count = lastControls
	case len(s.sent) == controls-1:
		// Its successor is then known to be better. No site can bring this about.
		for _, m := range q.set.Members() {
			if slices.Index(q.set.Usable(), s.entry) == 0 && m.Sound() {
				q.suspect(m)
			}
		}
	}
	q.loop.Wake(&q.task)
	for range count {
		if !q.test(s) {
			return next, true
		}
	}
	return next, false
}

// test sends a control through a suspect, and reports whether there was a door to send one to.
func (q *inquiry) test(s *suspect) bool {
	call := q.controlCall()
	copy(call.Heralds[:], q.fallbacks(call.Name))
	q.shuffle(call.Doors())
	// The entry's own door would know the hello for a control.
	i := slices.IndexFunc(call.Doors(), func(door claim.Address) bool { return door != s.entry.Door() })
	if i < 0 {
		return false
	}
	c := q.sendControl(s.entry, call, call.Heralds[i], q.helloSize)
	if c == nil {
		return false
	}
	q.Controls++
	c.End.Watch(&q.task)
	s.sent = append(s.sent, control{c, q.loop.Now()})
	return true
}

// controlCall returns a call under a random name, with no heralds yet.
func (r *Reader) controlCall() *leg.Call {
	call := &leg.Call{Plan: fallbackPlan}
	_, _ = r.Dialer.Source.Read(call.Name[:])
	_, _ = r.Dialer.Source.Read(call.Proof[:])
	call.Pick, call.Turn = byte(r.rand.Uint32()), byte(len(steps)-1)
	return call
}

// sendControl sends a hello that is sealed to a door. It returns nil if that door is unknown.
func (r *Reader) sendControl(via *doorset.Member, call *leg.Call, to claim.Address, size int) *channel.Channel {
	door, known := r.Dialer.Claim(to)
	c, hello, err := channel.Begin(r.Dialer.Source, &door, call.Pick, make([]byte, max(size-channel.HelloOverhead, 0)))
	if !known || err != nil {
		return nil
	}
	c.End = via.Call(call, hello)
	return c
}
