package holders

import (
	"context"
	"time"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
)

// A teller is one side of a meeting, with what it has told the other.
type teller struct {
	*Site
	replica.Teller
	to     *meeting
	shared home.Key // the links that it has sent, while the other holder has yet to take them
}

// tell sends what the other holder lacks, whenever there is any.
func (s *Site) tell(ctx context.Context, m *meeting) {
	t := &teller{Site: s, to: m}
	pinged, interval := time.Now(), about(replica.PingEvery)
	for ping := false; ctx.Err() == nil; {
		news, due := s.news.rung(), m.pinged.Swap(false) || ping
		if due {
			pinged, interval = time.Now(), about(replica.PingEvery)
		}
		if m.Visiting || s.hasHeard(m) {
			next, lasts := t.next(due)
			if !lasts {
				return
			} else if next.Position != nil || due {
				if ping && m.Visiting {
					s.changeQuietly(func(v *view) { next.Ping = v.Ping(m) })
				}
				if m.send(next) != nil {
					return
				}
				pause(ctx, tellEvery, nil)
			}
		}
		wait := interval
		if !m.Visiting {
			wait = replica.Overdue // the visitor may be busy sending
		} else if t.Last.Lacking || s.theirs(m).Lacking {
			wait /= 3
		}
		select {
		case <-ctx.Done():
		case <-news:
		case <-time.After(time.Until(pinged.Add(wait))):
		}
		ping = time.Since(pinged) >= wait || m.Visiting && pinged.Before(s.NewestWay()) // the last has left it no lease
	}
}

func (s *Site) theirs(m *meeting) *replica.Position { return s.last().On(m).Theirs() }

func (s *Site) hasHeard(m *meeting) bool {
	now := s.last().On(m)
	return now != nil && now.Told != nil
}

// next returns the news, and whether the meeting may go on. Some can wait until a message is due anyway.
func (t *teller) next(due bool) (next *message, lasts bool) {
	scanned, heard, theirs := t.to.scanned.Load(), t.hasHeard(t.to), t.theirs(t.to)
	links := t.share(theirs.Links)
	v := t.view() // which has whatever those stand for
	m := v.On(t.to)
	if m == nil {
		return nil, false
	}
	next, ours := &message{}, t.position(v, m.WithFirst)
	if scanned != nil {
		ours.Check, ours.Whole, ours.Incomplete = scanned.Check, scanned.Whole, scanned.Incomplete
	}
	if t.Last != nil && !due {
		ours.Gained = t.Last.Gained
	}
	if !heard || !links.isFor(theirs.Links) {
		t.shared = home.Key{}
	} else if links.Digest != t.shared || due && theirs.Untaken {
		next.Shared, t.shared, ours.Links = &links.Shared, links.Digest, links.Serial
	}
	if next.News = t.Next(&v.State, m, ours); next.Shared != nil {
		next.Position = ours
	}
	return next, t.lasts(t.to, links.block)
}

// position returns what a replica.Teller leaves to its caller.
func (s *Site) position(v *view, toFirst bool) *replica.Position {
	ours := &replica.Position{Links: v.Links, Gained: s.gained()}
	if s.first() {
		ours.Away, ours.Vouching, ours.Paces = s.awayHere(), s.vouchings(v), v.Memo(folder.PacesMemo)
		return ours
	}
	state := s.State()
	ours.Refusing, ours.Untaken, ours.Links = !toFirst && s.refusing.Load(), v.untaken != nil, s.linksHad(v, state)
	if f := state.Following(s.Block); toFirst && f != nil {
		ours.Check, ours.Forgotten, ours.Reports = s.checks.Load(), f.Forgotten, s.reports()
	}
	return ours
}

// scanFor answers a follower's questions whether it is in step.
func (s *Site) scanFor(ctx context.Context, m *meeting) {
	var done uint64
	s.onNews(ctx, func() {
		if asked := s.theirs(m).Check; asked > done {
			done = asked
			m.scanned.Store(&replica.Position{Check: asked, Whole: s.scan(ctx), Incomplete: s.incomplete()})
			s.Notify()
		}
	})
}
