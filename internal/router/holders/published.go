package holders

import (
	"context"
	"math"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
)

// A change is published once each follower has it, or the mesh has a signpost that stops that follower. No holder shows
// it before, so whoever has seen it never gets what it has replaced. See journal/publishing-a-change.md.

// Published returns the changes that this holder may show.
func (s *Site) Published() edition.Vector {
	if !s.first() {
		v := s.view()
		if saved := s.saved.Load(); saved != nil { // or a crash would bring back what those changes have replaced
			return v.shown().Within(saved.vector().With(v.elsewhere...))
		}
	} else if shown := s.shown.Load(); shown != nil {
		return *shown
	}
	return nil
}

// AwaitPublished reports whether some changes have become such before ctx ended.
func (s *Site) AwaitPublished(ctx context.Context, changes []edition.Stamp) bool {
	return s.await(ctx, math.MaxInt64, func() bool { return s.Published().Covers(changes...) })
}

// Finish comes before a router stops. It returns once the changes that a first holder's folders have had so far are
// published, or have had their time. Followers would otherwise serve what those replace, until the router is back.
func (s *Site) Finish() {
	p := s.present()
	if p == nil || !s.first() || len(s.followers(s.view())) == 0 || len(s.Files(s.Block)) == 0 || !s.view().leads() {
		return
	}
	scanning, cancel := context.WithTimeout(p, scanWait)
	defer cancel()
	s.scan(scanning)
	changes := s.view().Edition().Latest()
	s.await(p, longestLag, func() bool { return s.Published().Covers(changes...) })
}

// AwaitCopied reports whether a follower has stopped showing what some changes replace, or has lost the first holder, before ctx ended.
func (s *Site) AwaitCopied(ctx context.Context, changes []edition.Stamp) bool {
	return s.await(ctx, math.MaxInt64, func() bool { return !s.meetsFirst() || s.view().firmHere().Covers(changes...) })
}

// shown is a follower's Published.
func (v *view) shown() edition.Vector {
	if v.Unpublished {
		return v.Shown
	}
	return v.vector()
}

func (v *view) show(changes edition.Vector) {
	v.Unpublished, v.Shown = !changes.Covers(v.Edition().Latest()...), nil
	if v.Unpublished {
		v.Shown = changes
	}
}

// keepPublished follows what the other holders have. While the first is away, followers find that out among themselves.
func (s *Site) keepPublished(p *period) {
	s.onNews(p, func() {
		v, shown := s.view(), s.Published()
		if s.first() {
			if now := s.publishedBut(home.Key{}, p, v); !shown.Covers(now...) {
				s.shown.Store(&now)
				if !v.AllHave(namesOf(s.followers(v)), now) && !v.Released.Covers(now...) {
					s.change(func(v *view) { v.Released = now })
				}
				s.Notify()
			}
		} else if m := p.first(); v.Unpublished && (m == nil || !m.fresh()) {
			if had := s.hadByFollowers(p, v); !shown.Covers(had...) {
				s.change(func(v *view) { v.show(v.shown().With(had...)) })
			}
		}
	})
}

// publishedBut returns the changes of a first holder that wait for no follower, or for only one. That may show them as soon as it has them.
func (s *Site) publishedBut(one home.Key, p *period, v *view) edition.Vector {
	changes := v.vector()
	for _, key := range s.followers(v) {
		if key != one {
			changes = changes.Within(p.reached(key, v))
		}
	}
	return s.Published().With(v.Released...).With(changes...)
}

// reached returns the changes from before which a follower serves nothing, since it has them or is stopped.
func (p *period) reached(key home.Key, v *view) edition.Vector {
	changes, told := v.Has(nameOf(key)), v.told([]home.Key{key}, v.vector()) && v.signpost == v.savedPost && v.hearsRecords(key)
	var silent bool
	p.note(func() { silent = slices.Contains(p.silent, key) })
	_, late := p.dates()
	switch m := p.with(key); {
	case m != nil && m.fresh():
		if told { // though it may have merged the signpost, which then does not stop it
			changes = changes.With(m.heard().Firm...).With(late...)
		}
	case told && silent:
		changes = v.vector()
	case told && v.Posted.ID == idOf(&v.signpost):
		changes = changes.With(v.Posted.Seen.Within(late)...)
	}
	return changes
}

// noteSilent is told which followers are away. One that gives a notice may be any of them, and serves in spite of the signpost.
func (s *Site) noteSilent(p *period, v *view, away []home.Key) {
	if len(away) > 0 && (s.isGiven(v, mergedLabel) || s.isGiven(v, passedLabel)) {
		away = nil
	}
	var before []home.Key
	p.note(func() { before, p.silent = p.silent, away })
	if !slices.Equal(before, away) {
		s.Notify()
	}
}

// hadByFollowers returns the changes that a follower knows all followers to have.
func (s *Site) hadByFollowers(p *period, v *view) edition.Vector {
	b := s.block()
	if b == nil {
		return nil
	}
	changes := s.ready(p, v)
	for _, key := range joined(b) {
		if m := p.with(key); m != nil {
			changes = changes.Within(m.heard().Ready)
		} else if key != s.key(v) {
			return nil
		}
	}
	return changes
}

// ready returns a follower's Ready.
func (s *Site) ready(p *period, v *view) edition.Vector {
	changes := s.saved.Load().vector().Within(v.vector())
	for _, m := range p.meetingsThat(func(m *meeting) bool { return !m.withFirst && m.told.Load() != nil && m.fresh() }) {
		theirs := m.heard()
		if len(s.copiedOf(v, theirs.Copying)) > 0 {
			return nil
		}
		changes = changes.Within(theirs.Seen)
	}
	return changes
}

// outrunAfter is how long a follower leaves it to a silent first holder to publish what that has told it.
const outrunAfter = overdue + 2*time.Second

// publishAlone has a follower publish that by a notice, and heeds another's. There is one for each signpost, so the first holder posts anew when it is back.
func (s *Site) publishAlone(p *period) {
	v, noticed := s.view(), home.Key{}
	signpost := home.Key(idOf(&v.signpost))
	if v.Leader.Seal != (home.Key{}) && s.isGiven(v, outranLabel) {
		noticed = signpost
	}
	var silence time.Duration
	p.note(func() { silence = time.Since(p.heardFirst) })
	vouches := func(m *meeting) bool {
		theirs := m.heard()
		agrees := len(v.replaced) == 0 || theirs.Ready.Covers(theirs.Seen...)
		return m.merged.Load() && m.fresh() && agrees && v.Edition().Covers(theirs.Seen...) && (m.withFirst && theirs.Serving || theirs.Abreast == signpost)
	}
	allHear := func() bool {
		v := s.view()
		return !slices.ContainsFunc(s.followers(v), func(key home.Key) bool { return !v.hearsRecords(key) })
	}
	switch {
	case noticed == signpost && v.Abreast != signpost && p.find(vouches) != nil:
		s.change(func(v *view) { v.Abreast = signpost })
	case noticed != v.outranAt:
		s.change(func(v *view) { v.outranAt = noticed })
		raise(s.called)
	case noticed != signpost && v.Unpublished && s.standsIn(v) && p.hasMerged() && silence >= outrunAfter && allHear():
		changes := s.change(func(v *view) { v.Abreast = signpost }).vector()
		if s.giveNotice(p, v, outranLabel) && !s.await(p, spreadWithin, func() bool { return !allHear() }) && p.Err() == nil {
			s.change(func(v *view) { v.show(v.shown().With(changes...)) })
		} else {
			s.change(func(v *view) { v.Abreast = home.Key{} })
		}
	}
}

// serves is Serving, unless another holder may show changes that this follower lacks.
func (v *view) serves() bool {
	return v.Serving() && !v.isOutvoted() && (v.outranAt == home.Key{} || v.outranAt == v.Abreast)
}
