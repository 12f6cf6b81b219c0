package replica

import (
	"slices"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
)

// A change is published once each follower has it, or the mesh has a signpost that stops that follower. No holder shows
// it before, so whoever has seen it never gets what it has replaced. See journal/publishing-a-change.md.

// Showable returns the changes that this holder may show.
func (s *State) Showable() edition.Vector {
	if s.Leads() {
		return s.shown
	}
	changes := s.showing().With(s.AsFollower().stillAgreed()...).Within(s.Saved.Vector().With(s.elsewhere...)) // or a crash would bring back what those changes have replaced
	if s.AsFollower().HidesUnstored() {
		return changes.Within(s.Lasting)
	}
	return changes
}

// showing returns the changes that a follower knows to be published.
func (k *Kept) showing() edition.Vector {
	if k.Unpublished {
		return k.Shown
	}
	return k.Vector()
}

func (s Follower) show(changes edition.Vector) {
	s.Unpublished, s.Shown = !changes.Covers(s.Edition().Latest()...), nil
	if s.Unpublished {
		s.Shown = changes
	}
}

func (s First) keepPublished(followers []home.Key) {
	if now := s.publishedBut(home.Key{}); !s.shown.Covers(now...) {
		if s.shown = now; !s.AllHave(namesOf(followers), now) && !s.Released.Covers(now...) {
			s.Released = now
		}
		s.changed()
	}
}

// publishedBut returns the changes that wait for no follower, or for only one. That may show them as soon as it has them.
func (s First) publishedBut(one home.Key) edition.Vector {
	changes := s.Vector()
	for _, key := range s.Followers() {
		if key != one {
			changes = changes.Within(s.Reached(key))
		}
	}
	return s.shown.With(s.Released...).With(changes...)
}

// Reached returns the changes from before which a follower serves nothing, since it has them or is stopped.
func (s First) Reached(key home.Key) edition.Vector {
	changes := s.Has(nameOf(key))
	switch m, told := s.With(key), s.told([]home.Key{key}, s.Vector()); {
	case s.signpostID != s.savedPost || !s.hearsRecords(key):
	case told && s.Fresh(m): // it may have merged the signpost, which then does not stop it
		return changes.With(m.Theirs().Firm...).With(s.dates.late...)
	case told && slices.Contains(s.silent, key):
		return s.Vector()
	case s.Posted.ID == s.signpostID && s.stops([]home.Key{key}, s.Posted.Seen): // whether or not later changes need another
		return changes.With(s.Posted.Seen.Within(s.dates.late)...)
	}
	return changes
}

// noteSilent is told which followers are away. One that gives a notice may be any of them, and serves in spite of the signpost.
func (s First) noteSilent(away []home.Key) {
	if len(away) > 0 && (s.isGiven(mergedLabel) || s.isGiven(passedLabel)) {
		away = nil
	}
	away = slices.DeleteFunc(slices.Clone(away), func(key home.Key) bool {
		asOf := s.receipts[key].asOf
		if s.panelOf(key).Waived {
			asOf = s.Now
		}
		return !s.outlastsPings(key) || !s.outlastsNotices(asOf)
	})
	if !slices.Equal(s.silent, away) {
		s.silent = away
		s.changed()
	}
}

// keepPublished has followers find out among themselves what all have, while the first holder is away.
func (s Follower) keepPublished() {
	if !s.Unpublished || s.Fresh(s.WithFirst()) || s.World.Block() == nil {
		return
	}
	had, _ := s.ready()
	for _, key := range s.Followers() {
		if key != s.Follower {
			had = had.Within(s.With(key).Theirs().Ready)
		}
	}
	if !s.agreed.Covers(had...) {
		s.agreed = s.agreed.With(had...)
		s.changed()
	}
	if agreed := s.stillAgreed(); !s.Shown.Covers(agreed...) && !s.Lacking() {
		s.show(s.Shown.With(agreed...))
		s.changed()
	}
}

// stillAgreed returns what followers have published among themselves, unless this one may now get bytes in whose place another shows the
// version before. So that one lost edit holds up no others, they do not wait for bytes that none of them has.
func (s Follower) stillAgreed() edition.Vector {
	if !s.Unpublished || s.Fresh(s.WithFirst()) {
		return nil
	}
	for _, lags := range s.othersCopying {
		if copied, unknown := s.copiedOf(lags); !s.Shown.Covers(unknown...) || slices.ContainsFunc(copied, func(l lag) bool { return !s.Shown.Covers(l.Point...) }) {
			return nil
		}
	}
	return s.agreed
}

// ready returns its position's Ready, and its Copied for each meeting. One look at its copies serves both, so that they agree.
func (s Follower) ready() (changes edition.Vector, copied map[*Meeting][]lag) {
	changes, copied = s.Saved.Vector().Within(s.Vector()), map[*Meeting][]lag{}
	for _, m := range s.Meetings {
		var unknown edition.Vector
		if copied[m], unknown = s.copiedOf(m.Theirs().Copying); m.WithFirst || m.Told == nil || !s.Fresh(m) {
			continue
		} else if len(copied[m])+len(unknown) > 0 {
			changes = nil
		}
		changes = changes.Within(m.Told.Seen)
	}
	return changes, copied
}
