package holders

import (
	"cmp"
	"context"
	"reflect"
	"time"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
)

// A teller is one side of a meeting, with what it has told the other.
type teller struct {
	*Site
	to       *meeting
	last     *position
	sent     edition.Vector // the other holder has that, or will
	shared   home.Key       // the links that it has sent, while the other holder has yet to take them
	orders   string         // the ordersMemo that it has sent
	compared bool           // a first holder has sent its edition's digest
}

// tell sends what the other holder lacks, whenever there is any.
func (s *Site) tell(ctx context.Context, m *meeting) {
	t := &teller{Site: s, to: m}
	pinged, interval := time.Now(), about(pingEvery)
	for ping := false; ctx.Err() == nil; {
		news, due := s.news.rung(), m.pinged.Swap(false) || ping
		if due {
			pinged, interval = time.Now(), about(pingEvery)
		}
		if m.visiting || m.told.Load() != nil {
			next, lasts := t.next(due)
			if !lasts {
				return
			} else if next.Position != nil || due {
				next.Ping = ping && m.visiting
				if m.send(next) != nil {
					return
				}
				pause(ctx, tellEvery, nil)
			}
		}
		wait := interval
		if !m.visiting {
			wait = overdue // the visitor may be busy sending
		} else if t.last.Lacking || m.heard().Lacking {
			wait /= 3
		}
		select {
		case <-ctx.Done():
		case <-news:
		case <-time.After(time.Until(pinged.Add(wait))):
		}
		ping = time.Since(pinged) >= wait
	}
}

// next returns the news, and whether the meeting may go on. Some can wait until a message is due anyway.
func (t *teller) next(due bool) (next *message, lasts bool) {
	m := t.to
	merged, scanned, theirs, links := m.merged.Load(), m.scanned.Load(), m.told.Load(), t.share(m.heard().Links)
	v := t.view() // which has whatever those stand for
	next, ours := &message{}, t.position(v, m, scanned)
	if t.last != nil && !due {
		ours.Gained = t.last.Gained
	}
	if theirs != nil {
		t.sent = t.sent.With(theirs.Seen...)
		unjudged := t.first() && theirs.Foreign && !ours.Seen.Covers(theirs.Seen...) // its copy must not follow what the join will put in doubt
		if !t.sent.Covers(ours.Seen...) && (!v.Foreign || m.withFirst) && !unjudged {
			next.Differs, next.difference, t.sent = true, v.Edition().Since(t.sent), t.sent.With(ours.Seen...)
		}
		if !links.isFor(theirs.Links) {
			t.shared = home.Key{}
		} else if links.Digest != t.shared || due && theirs.Untaken {
			next.Shared, t.shared, ours.Links = &links.Shared, links.Digest, links.serial
		}
	}
	if orders := v.Memo(ordersMemo); t.first() && merged && orders != t.orders && v.Claim == idOf(&m.under) {
		next.Orders, t.orders = cmp.Or(orders, "[]"), orders
	}
	if t.first() && merged && !t.compared {
		next.Digest, t.compared = v.Edition().Digest(), true
	} else if m.diverged.Swap(false) {
		next.Differs, next.Repair, next.difference = true, true, v.Edition().Since(nil)
	}
	if t.first() && t.last != nil && theirs.Firm.Covers(ours.Firm...) { // which is then worth no message of its own
		t.last.Firm = ours.Firm
	}
	if next.Differs || next.Orders != "" || next.Digest != (home.Key{}) || next.Shared != nil || !reflect.DeepEqual(ours, t.last) {
		next.Position, t.last = ours, ours
	}
	return next, t.lasts(m, links.block)
}

func (s *Site) position(v *view, m *meeting, scanned *position) *position {
	ours := &position{Seen: v.vector(), Scanned: v.Scanned, Serving: v.serves(), Links: v.Links, Mirrors: v.Mirrors, Gained: s.gained(), Firm: v.firm}
	p := s.period.Load()
	if s.first() {
		ours.Firm, _ = p.dates()
		ours.Published = s.publishedBut(m.key, p, v)
		ours.Away, ours.Vouching = s.awayHere(), s.vouchings(v)
		ours.Panels = s.saved.Load().Panels
		ours.Paces = v.Memo(folder.PacesMemo)
		ours.Stored, ours.Trust = s.saved.Load().acks[m.key]
		ours.Trust = ours.Trust && !v.Unconfirmed() // or a follower that was shut out would serve the old disk's files
		ours.Unmarked = v.unmarked(m.key, ours.Stored)
		if shown := s.Published(); !m.heard().Stored.Covers(shown...) {
			ours.Shown = shown
		}
		if scanned != nil {
			ours.Check, ours.Whole, ours.Incomplete = scanned.Check, scanned.Whole, scanned.Incomplete
		}
		return ours
	}
	state := s.State()
	ours.Published, ours.Abreast = v.shown(), v.Abreast
	ours.Imported, ours.Trust = v.Imported, !m.withFirst && v.Acknowledged()
	ours.Refusing = !m.withFirst && s.refusing.Load()
	ours.Serving = ours.Serving && p.hasSearched() && !v.Foreign
	ours.Foreign, ours.Lacking, ours.Untaken, ours.Links = v.Foreign, s.lacking(v), v.untaken != nil, s.linksHad(v, state)
	if f := state.Following(s.Block); m.withFirst && f != nil {
		saved := s.saved.Load()
		ours.Stored, ours.Check, ours.Forgotten, ours.Reports = saved.vector(), s.checks.Load(), f.Forgotten, s.reports()
		ours.Firm, ours.Trust, ours.Published = v.firmHere(), saved.AllAcknowledged(), saved.shown()
		ours.Named = saved.Named
		if trusted, trusts := v.Trusted(); trusts && !ours.Serving && p.hasSearched() && !v.Foreign {
			ours.Trusted = trusted
		}
	} else if !m.withFirst {
		ours.Panels = v.Panels
		ours.Copying, ours.Copied, ours.Ready = v.copying(), s.copiedOf(v, m.heard().Copying), s.ready(p, v).Within(m.heard().Seen)
		if v.Abreast != idOf(&v.signpost) { // the first holder's word leaves out this follower itself
			ours.Published = ours.Published.Within(v.firmHere()).Within(s.saved.Load().vector())
		}
		ours.Shown = ours.Published
	}
	return ours
}

// scanFor answers a follower's questions whether it is in step.
func (s *Site) scanFor(ctx context.Context, m *meeting) {
	var done uint64
	s.onNews(ctx, func() {
		if asked := m.heard().Check; asked > done {
			done = asked
			m.scanned.Store(&position{Check: asked, Whole: s.scan(ctx), Incomplete: s.incomplete()})
			s.Notify()
		}
	})
}
