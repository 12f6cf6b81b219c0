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
	changes := s.showing().Within(s.Saved.startsFrom().With(s.elsewhere...)) // or a crash would bring back what those changes have replaced
	if len(s.pasts) > 0 {
		changes = changes.Within(s.AsFollower().ShowsFrom())
	}
	if s.AsFollower().HidesUnstored() {
		return changes.Within(s.Lasting)
	}
	return changes
}

// Shows returns what a reader gets at a path. It reports false if the reader must wait, or gets 503.
func (s *State) Shows(path edition.Path) (_ edition.Content, shown bool) {
	offered, showable := s.Offered(), s.Showable()
	content, sure := offered.Answer(path)
	return content, sure && !slices.ContainsFunc(offered.Edition().At(path), func(e edition.Entry) bool { return !showable.Covers(e.Stamp) })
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

// Acknowledged returns the changes that a follower is known to have.
func (s First) Acknowledged(key home.Key) edition.Vector { return s.Has(nameOf(key)) }

// Reached returns the changes from before which a follower serves nothing, since it has them or is stopped.
func (s First) Reached(key home.Key) edition.Vector {
	changes, one, m := s.Has(nameOf(key)), []home.Key{key}, s.With(key)
	if s.signpostID != s.savedPost || !s.hearsRecords(key) {
		return changes
	} else if !s.Fresh(m) && slices.Contains(s.silent, key) && s.told(one, s.Vector()) {
		return s.Vector()
	}
	if s.Posted.ID == s.signpostID && s.stops(one, s.Posted.Seen) { // whether or not later changes need another
		changes = changes.With(s.Posted.Seen.Within(s.dates.late)...)
	}
	if s.Fresh(m) && s.stops(one, m.Theirs().Firm) { // after a crash, the signpost stops it
		changes = changes.With(m.Theirs().Firm...)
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

// keepPublished has followers publish among themselves, while the first holder is away, the changes from before which none of them shows anything.
func (s Follower) keepPublished() {
	meetsAll := s.World.Block() != nil && len(without(s.Missing(s.Followers()), []home.Key{s.Follower})) == 0
	if !s.Unpublished || s.Fresh(s.WithFirst()) || !meetsAll {
		return
	}
	if agreed := s.readyWithMet(); !s.Shown.Covers(agreed...) {
		s.show(s.Shown.With(agreed...))
		s.changed()
	}
}

// readyWithMet returns the changes for which it and all followers that it has met are ready.
func (s Follower) readyWithMet() edition.Vector {
	changes := s.ready()
	for _, m := range s.Met() {
		if !m.WithFirst {
			changes = changes.Within(m.Theirs().ready())
		}
	}
	return changes
}

// ready returns the changes from before which it shows nothing, even after a restart.
func (s Follower) ready() edition.Vector { return s.Saved.startsFrom().Within(s.ShowsFrom()) }

// ready is the same for the follower whose position this is.
func (p *Position) ready() edition.Vector {
	changes := p.Ready
	for _, l := range p.Copying {
		changes = changes.Within(l.Point)
	}
	return changes
}
