package holders

import (
	"bufio"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

const (
	// pingEvery is about how often a visitor makes sure of an idle meeting. While either side lacks something, it does so three times as often.
	pingEvery = 3 * time.Second
	// overdue is when a holder that has said nothing may have failed.
	overdue = 2*pingEvery + 2*time.Second
	// tellEvery lets a burst of changes share a message.
	tellEvery = 50 * time.Millisecond
)

// A meeting is a connection on which two holders tell each other of every change, for as long as it lasts.
type meeting struct {
	conn      net.Conn
	key       home.Key // the other holder's
	period    uint64   // likewise
	under     claim.Claim
	visiting  bool // this holder has begun it
	withFirst bool
	foreign   bool // what the follower has may be another router's, or of a folder that is no longer published

	asking

	told     atomic.Pointer[position] // nil until the other holder's first message has been taken in
	heardAt  atomic.Pointer[time.Time]
	merged   atomic.Bool              // this holder has had all that the other has told of
	diverged atomic.Bool              // a follower owes its whole edition
	pinged   atomic.Bool              // it owes a message
	scanned  atomic.Pointer[position] // has the answer to a Check that a first holder owes
}

// heard returns the other holder's position, which is zero before it has told one.
func (m *meeting) heard() *position {
	if told := m.told.Load(); told != nil {
		return told
	}
	return &position{}
}

// fresh reports whether the other holder's next message is not yet overdue.
func (m *meeting) fresh() bool {
	at := m.heardAt.Load()
	return at == nil || time.Since(*at) < overdue
}

// meetingsThat returns the meetings that pass a test.
func (p *period) meetingsThat(pass func(*meeting) bool) (found []*meeting) {
	p.note(func() { found = slices.Clone(p.meetings) })
	return slices.DeleteFunc(found, func(m *meeting) bool { return !pass(m) })
}

// met returns one meeting for each holder with which this one has merged, the first holder's first.
func (p *period) met() []*meeting {
	return oneEach(p.meetingsThat(func(m *meeting) bool { return m.merged.Load() }))
}

// heard is met, but has each holder before the edition has its news. So there is always somebody to ask for their bytes.
func (p *period) heard() []*meeting {
	return oneEach(p.meetingsThat(func(m *meeting) bool { return m.heardAt.Load() != nil }))
}

func oneEach(meetings []*meeting) (met []*meeting) {
	for _, m := range meetings {
		if m.withFirst {
			met = slices.Insert(met, 0, m)
		} else if !slices.ContainsFunc(met, func(other *meeting) bool { return other.key == m.key }) {
			met = append(met, m)
		}
	}
	return met
}

func (p *period) find(pass func(*meeting) bool) *meeting {
	if found := p.meetingsThat(pass); len(found) > 0 {
		return found[0]
	}
	return nil
}

func (p *period) first() *meeting { return p.find(func(m *meeting) bool { return m.withFirst }) }

func (p *period) with(key home.Key) *meeting {
	return p.find(func(m *meeting) bool { return m.key == key && m.merged.Load() })
}

// hasMerged reports whether nothing is still to come from a holder that has just been found.
func (p *period) hasMerged() bool {
	return p.find(func(m *meeting) bool { return !m.merged.Load() }) == nil
}

func (p *period) end(pass func(*meeting) bool) {
	for _, m := range p.meetingsThat(pass) {
		p.note(func() { p.meetings = slices.DeleteFunc(p.meetings, func(other *meeting) bool { return other == m }) })
		abrupt{m.conn}.Close()
	}
}

// isMeeting reports whether there is a meeting with a holder in its present period. Any from an earlier one is over.
func (p *period) isMeeting(key home.Key, period uint64) bool {
	p.end(func(m *meeting) bool { return m.key == key && m.period != period })
	return p.find(func(m *meeting) bool { return m.key == key }) != nil
}

// begin adds a meeting, unless it is a visit that is not needed. A holder that visits again has given up its last visit.
func (p *period) begin(m *meeting) (begun bool) {
	p.end(func(old *meeting) bool {
		return old.key == m.key && (old.period != m.period || !m.visiting && !old.visiting) || old.withFirst && m.withFirst && old.key != m.key
	})
	p.note(func() {
		begun = !m.visiting || !slices.ContainsFunc(p.meetings, func(old *meeting) bool { return old.key == m.key })
		if begun {
			p.meetings = append(p.meetings, m)
		}
	})
	return begun
}

// meet returns when the meeting is over. The visitor speaks first, unless it has only come to see who is there.
func (s *Site) meet(p *period, m *meeting) {
	ctx, over := context.WithCancel(p)
	var work sync.WaitGroup
	defer work.Wait()
	defer over()
	in := bufio.NewReader(patient{m.conn})
	if !m.visiting {
		if _, err := in.Peek(1); err != nil {
			return
		}
		p.begin(m)
	}
	context.AfterFunc(ctx, func() {
		p.end(func(other *meeting) bool { return other == m })
		close(m.over)
		s.Notify()
		if m.withFirst && m.merged.Load() {
			raise(s.called)
		}
	})
	work.Go(func() {
		s.tell(ctx, m)
		over()
	})
	if s.first() {
		work.Go(func() { s.scanFor(ctx, m) })
	}
	for s.hear(p, m, in) == nil {
	}
}

// lasts reports whether the claim under which the other holder was recognised still stands. A retired one must get and give nothing more.
func (s *Site) lasts(m *meeting, b *home.Block) bool {
	if m.visiting {
		return s.Version(s.Block) <= m.under.Version()
	}
	return b != nil && b.Standing == home.Held && b.Claim == m.under
}
