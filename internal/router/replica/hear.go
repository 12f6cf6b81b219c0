package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/upgrade"
)

var errEnded = errors.New("the meeting has ended")

// An Intake is a message that has been merged, and has yet to be Taken.
type Intake struct {
	// Merged says that the holder now has all that the other has told of.
	Merged bool
	// Unjudged says that a follower has brought entries which may be another router's, or undone. A scan must judge those before the message is Taken.
	Unjudged bool
	position *Position
}

// Hear merges a message. If that Differs, a follower then reads the signpost again.
func (s *State) Hear(line any, got *News) (Intake, error) {
	m := s.own(line)
	if m == nil {
		return Intake{}, errEnded
	}
	if m.HeardAt, m.pong = s.Now, max(m.pong, got.Ping); got.Pong == m.ping && !m.pingedAt.IsZero() {
		m.sureAt, m.trip, m.pingedAt = m.pingedAt, s.Since(m.pingedAt), time.Time{}
	}
	if m.WithFirst {
		s.HeardFirst, s.reachedFirst = s.Now, m.sureAt
	} else if cmp.Or(got.Position, m.Theirs()).Trust {
		s.heardKnown = s.Now
	}
	if s.Leads() {
		s.heardAt = with(s.heardAt, m.Key, s.Now)
	}
	if got.Position == nil {
		s.noteLed(m)
		return Intake{}, nil
	}
	in, err := s.role().hear(m, got)
	in.position = got.Position
	return in, err
}

// Taken follows Hear, once the caller has done its part with the message. Only then does the sender's position count.
func (s *State) Taken(line any, in Intake) {
	m, theirs := s.own(line), in.position
	if m == nil || theirs == nil {
		return
	}
	m.Told, m.Merged, m.unjudged = theirs, m.Merged || in.Merged, false
	if s.noteLed(m); s.Leads() {
		s.AsFirst().recallPanels(theirs.Panels)
	}
	if in.Merged && s.Leads() {
		s.Acknowledge(nameOf(m.Key), theirs.Stored, theirs.Firm)
		s.acks = with(s.acks, m.Key, theirs.Stored)
		m.waived = m.waived || s.panelOf(m.Key).Waived
		s.AsFirst().hearArbiters(m)
	}
	s.Searched = s.Searched || in.Merged && theirs.Serving
}

func (s First) hear(m *Meeting, got *News) (_ Intake, err error) {
	theirs, d := got.Position, got.Difference
	m.foreign = m.foreign && !m.Merged || theirs.Foreign || slices.ContainsFunc(theirs.Scanned, s.HasReplaced)
	m.unjudged = got.Differs && m.foreign
	switch {
	case got.Repair:
		err = s.Repair(d)
	case m.foreign && len(d.Seen) > 0:
		s.Mirrors.Numbers, err = upgrade.Join(&s.Holder, d, s.Mirrors.Numbers, theirs.Imported)
	case s.Blank && slices.Contains(s.Awaited, m.Key) && len(d.Changes) > 0:
		s.Blank, err = false, s.Join(d)
		for _, id := range theirs.Scanned { // whose history begins after the folder's time, so it cannot show which contents are old
			s.Outdate(FolderAt(id.Port), d)
		}
	case theirs.Unstored && !s.Unconfirmed() && s.Edition().Covers(theirs.Lasting...): // nothing shows that its disk has lost what it had stored
		m.unjudged = m.unjudged || !s.Edition().Covers(d.Seen...)
		err = s.MergeUnstored(d)
	default:
		err = s.Merge(d)
	}
	if !slices.Contains(s.Followers(), m.Key) && len(s.Unlisted) < home.MaxHolders {
		s.Unlisted = append(slices.Clip(s.Unlisted), m.Key)
	}
	s.Unmet = without(s.Unmet, []home.Key{m.Key})
	s.hearVouched(m, theirs)
	if got.Differs {
		s.Rescans++
	}
	return Intake{Merged: s.Edition().Covers(theirs.Seen...), Unjudged: m.unjudged}, err
}

func (s Follower) hear(m *Meeting, got *News) (Intake, error) {
	s.keepMoving() // it may have offered its present edition since the last step
	before, theirs := *s.State, got.Position
	if err := s.Merge(got.Difference); err != nil {
		return Intake{}, err
	}
	if got.Digest != (home.Key{}) && slices.Equal(s.Vector(), theirs.Seen) {
		m.diverged = s.Edition().Digest() != got.Digest
	}
	m.hearsFirst = theirs.HearsFirst
	s.hearLasting(before.lasting(), theirs)
	s.show(before.showing().With(theirs.Published...))
	s.elsewhere = s.elsewhere.With(theirs.Shown...)
	if m.WithFirst {
		s.accounted = s.accounted || theirs.Accounted
		s.away, s.overruled = theirs.Away, s.overruled || s.Passed != home.Key{} || theirs.Waived && !m.Theirs().Waived
	}
	news := !before.Vector().Covers(got.Difference.Seen...)
	if news {
		s.mergedAt = s.Now
	}
	// The first holder does not know that this one has any signpost among that, and may count on one that has stopped it.
	if news && (theirs.HearsFirst || !m.WithFirst && (before.Behind() || !s.Edition().HasSignpostsOf(s.Vector(), before.Vector()))) {
		s.LoseTouch()
	}
	if m.WithFirst || news { // a follower that has just returned calls all changes firm
		s.firm = s.firm.With(theirs.Firm...)
		s.hearPanels(theirs.Panels)
	}
	s.noteMerge(before.AsFollower(), theirs.Scanned)
	defer s.keepMoving()
	if !s.Edition().Covers(theirs.Seen...) {
		return Intake{Merged: theirs.Foreign}, nil // which gives other followers nothing
	}
	if m.WithFirst {
		s.Scanned, s.Mirrors, s.watching = theirs.Scanned, theirs.Mirrors, true
	} else {
		s.Scanned = slices.Concat(s.Scanned, slices.DeleteFunc(slices.Clone(theirs.Scanned), s.HasScanned))
	}
	if theirs.Serving && (m.WithFirst || !theirs.HearsFirst) {
		s.Vouch()
	}
	if m.WithFirst && theirs.Trust {
		if !theirs.Unmarked {
			s.Trust(theirs.Stored)
		}
		s.Foreign, s.Passed = s.Foreign && !theirs.Seen.Covers(s.Vector()...), home.Key{}
		if !s.Foreign {
			s.Imported = nil
		}
	}
	return Intake{Merged: true}, nil
}

// Heed takes the first holder that a welcome names, unless that is only another follower's word against what this one knows.
// The caller then reads the signpost again.
func (s Follower) Heed(named Leader, fromFirst bool) {
	if named == s.Leader || !fromFirst && s.Leader.Key != (home.Key{}) {
		return
	}
	if s.Leader.Seal != named.Seal {
		s.Foreign, s.Scanned, s.Links, s.Mirrors, s.Panels = len(s.Vector()) > 0, nil, Serial{}, mirrors{}, nil
		s.Named, s.Former = nil, nil
	}
	s.Leader, s.Upgraded, s.pasts = named, false, nil
	s.Distrust()
}
