package holders

import (
	"bufio"
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
)

// tellEvery lets a burst of changes share a message.
const tellEvery = 50 * time.Millisecond

// A meeting is the Line of a replica.Meeting.
type meeting struct {
	replica.Peer
	conn net.Conn
	asking
	spares  sync.Map                         // by port
	merged  atomic.Bool                      // as in the replica.Meeting, which it outlasts
	pinged  atomic.Bool                      // it owes a message
	scanned atomic.Pointer[replica.Position] // has the answer to a Check that a first holder owes
}

func lineOf(m *replica.Meeting) *meeting { return m.Line.(*meeting) }

// met is replica.State.Met, and waits for nothing.
func (s *Site) met() []*replica.Meeting {
	if s.present() == nil {
		return nil
	}
	return s.last().Met()
}

// otherFollowers returns those that a holder has Heard.
func (v *view) otherFollowers() []*replica.Meeting {
	return slices.DeleteFunc(v.Heard(), func(m *replica.Meeting) bool { return m.WithFirst })
}

// end closes the meetings that pass a test.
func (s *Site) end(pass func(*replica.Meeting) bool) {
	if s.last().Meets(pass) {
		s.change(func(v *view) { v.End(pass) })
	}
}

// isMeeting reports whether there is a meeting with a holder in its present period. Any from an earlier one is over.
func (s *Site) isMeeting(key home.Key, period uint64) bool {
	s.end(func(m *replica.Meeting) bool { return m.Key == key && m.Period != period })
	return s.view().Meets(func(m *replica.Meeting) bool { return m.Key == key })
}

func (s *Site) begin(p *period, m *meeting) (begun bool) {
	s.changeWithin(p, func(v *view) { begun = v.Meet(m, m.Peer) })
	return begun
}

// meet returns when the meeting is over. The visitor speaks first, unless it has only come to see who is there.
func (s *Site) meet(p *period, m *meeting) {
	ctx, over := context.WithCancel(p)
	var work sync.WaitGroup
	defer work.Wait()
	defer over()
	in := bufio.NewReader(patient{m.conn})
	if !m.Visiting {
		if _, err := in.Peek(1); err != nil || !s.begin(p, m) {
			return
		}
	}
	context.AfterFunc(ctx, func() {
		s.end(func(other *replica.Meeting) bool { return other.Line == m })
		close(m.over)
		if m.WithFirst && m.merged.Load() {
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

// hear takes in one message.
func (s *Site) hear(p *period, m *meeting, in *bufio.Reader) (err error) {
	var got message
	if err := got.read(in); err != nil {
		return err
	}
	s.current()
	if !s.lasts(m, s.block()) {
		return errNoHolder
	}
	if got.Ask != nil || got.Gift != nil {
		return s.hearAsking(p, m, &got)
	}
	var intake replica.Intake
	v := s.changeQuietly(func(v *view) {
		if intake, err = v.Hear(m, &got.News); intake.Merged && m.WithFirst {
			v.SetMemo(folder.PacesMemo, got.Position.Paces)
		}
	})
	if got.Ping != 0 {
		m.pinged.Store(true)
	}
	if s.Notify(); v.On(m) == nil {
		return err
	}
	defer s.recall(cmp.Or(got.Position, v.On(m).Theirs()).Forgotten, m)
	switch {
	case got.Position == nil:
		return nil
	case intake.Unjudged:
		ctx, cancel := context.WithTimeout(s.running, scanWait)
		defer cancel()
		s.scan(ctx)
	case !s.first():
		if got.Orders != "" && m.WithFirst {
			s.keeper.Repeat(parseOrders(got.Orders))
		}
		if got.Differs {
			s.seeNow(s.running)
		}
		s.take(got.Shared, got.Position.Links, m)
	}
	if s.change(func(v *view) { v.Taken(m, intake) }); intake.Merged {
		m.merged.Store(true)
	}
	return err
}

// lasts reports whether the claim under which the other holder was recognised still stands. A retired one must get and give nothing more.
func (s *Site) lasts(m *meeting, b *home.Block) bool {
	if m.Visiting {
		return s.Version(s.Block) <= m.Under.Version()
	}
	return b != nil && b.Standing == home.Held && b.Claim == m.Under
}
