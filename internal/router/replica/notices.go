package replica

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// A follower gives a notice if it serves although the first holder may count on the signpost to stop it.
const (
	// passedLabel says that its member has had it serve. The next change then needs another signpost.
	passedLabel = "wick signpost passed 1"
	// mergedLabel stands for an acknowledgement that may never arrive.
	mergedLabel = "wick signpost merged 1"
	// outranLabel says that it shows changes which the first holder has left unpublished. That stops the followers which have not met it since.
	outranLabel = "wick signpost outran 1"
)

// savedWithin is how long a follower goes on serving while no friend has saved its notice of mergedLabel.
const savedWithin = 2 * time.Second

// OutrunAfter is how long a follower leaves it to a silent first holder to publish what that has told it.
const OutrunAfter = Overdue + 2*time.Second

func (s *State) noticeAt(signpost home.Key, label string) home.Notice {
	return claim.Derive(s.Leader.Seal, label, signpost[:])
}

func (s *State) isGiven(label string) bool { return s.World.Given(s.noticeAt(s.signpostID, label)) }

// outranLabels are by a follower's rank, so that two which give the notice at once can tell.
var outranLabels = [home.MaxHolders]string{
	outranLabel, outranLabel + " second", outranLabel + " third", outranLabel + " fourth", outranLabel + " fifth", outranLabel + " sixth", outranLabel + " seventh",
}

// rank counts the followers that come before this one.
func (s Follower) rank() (rank int) {
	for _, key := range s.Followers() {
		if bytes.Compare(key[:], s.Follower[:]) < 0 {
			rank++
		}
	}
	return min(rank, len(outranLabels)-1)
}

// isOutran reports whether the mesh has any follower's notice of outranLabel for a signpost.
func (s *State) isOutran(signpost home.Key) bool {
	return slices.ContainsFunc(outranLabels[:], func(label string) bool { return s.World.Given(s.noticeAt(signpost, label)) })
}

func (s Follower) give(as stage, label string) {
	s.record = record{stage: as, until: s.Now.Add(savedWithin), changes: s.Vector()}
	s.begin(Task{Give: s.noticeAt(s.signpostID, label), Done: func(s *State) {
		if as == outrunning {
			s.record.stage, s.record.until = spreading, s.Now.Add(spreadWithin)
		} else {
			s.record, s.lookAt, s.spreadBy = record{}, s.Now, s.Now.Add(spreadWithin)
		}
	}})
}

// owedNotice returns the label of one that it has yet to give, if any.
func (s Follower) owedNotice() string {
	switch {
	case s.OwesPassed():
		return passedLabel
	case s.signpostID != noSignpost && s.ServesUnacknowledged() && s.isOnItsOwn() && !s.isGiven(mergedLabel):
		return mergedLabel
	}
	return ""
}

// isUnheard reports whether that notice is held up, or cannot spread to its arbiters. A first holder on a snapshot may then count on the
// signpost to have stopped it, publish, and leave. So it must not go on serving when the notice gets through.
func (s Follower) isUnheard() bool {
	late := s.record.stage == giving && !s.before(s.record.until)
	return (late || s.tally.outvoted && s.Now.Before(s.spreadBy)) && s.Passed != s.signpostID
}

// OwesPassed reports whether the mesh has yet to hear that its member has had it serve.
func (s Follower) OwesPassed() bool {
	return s.signpostID != noSignpost && s.Passed == s.signpostID && !s.isGiven(passedLabel)
}

func (s Follower) isOnItsOwn() bool {
	alone := len(s.replaced) > 0 || s.Since(s.heardKnown) >= Overdue // only the first holder is sure to end an earlier version
	return alone && min(s.Since(s.Began), s.Since(s.reachedFirst)) >= Overdue
}

// publishAlone publishes by a notice what a silent first holder has told, and heeds another follower's.
// There is one for each signpost, so the first holder posts anew when it is back.
func (s Follower) publishAlone() {
	signpost, noticed := s.signpostID, home.Key{}
	if s.Leader.Seal != (home.Key{}) && s.isOutran(s.signpostID) {
		noticed = signpost
	}
	// With a third follower, the notice may be for changes that have just come by way of that, and this one may never meet its giver.
	// So the first holder's word must be later than the notice, and a follower that goes on shows nothing earlier by itself.
	many := len(s.Followers()) > 2
	vouches := func(m *Meeting) bool {
		theirs := m.Theirs()
		agrees := len(s.replaced) == 0 || theirs.Ready.Covers(theirs.Seen...)
		current := !many || s.outranAt == signpost && !m.sureAt.Before(s.outranSince)
		return m.Merged && s.Fresh(m) && agrees && s.Edition().Covers(theirs.Seen...) && (m.WithFirst && theirs.Serving && current || theirs.Abreast == signpost)
	}
	switch {
	case noticed == signpost && s.Abreast != signpost && s.Meets(vouches):
		if s.Abreast = signpost; many {
			s.replaced = nil
		}
	case noticed != s.outranAt:
		s.outranAt, s.outranSince, s.work.Look = noticed, s.Now, true
	case noticed != signpost && s.record.stage == idle && s.holdsBack() && s.Standing() == Serving && s.hasMerged() && s.Since(s.HeardFirst) >= OutrunAfter && s.allHear():
		s.Abreast = signpost
		s.give(outrunning, outranLabels[s.rank()])
	default:
		return
	}
	s.changed()
}

func (s Follower) allHear() bool {
	for _, key := range s.Followers() {
		if !s.hearsRecords(key) {
			return false
		}
	}
	return true
}

// keepOutrunning shows the changes once their notice has spread. It gives way to one of an earlier rank that has crossed its own.
func (s Follower) keepOutrunning() {
	switch {
	case s.record.stage != spreading:
		return
	case !s.allHear() || slices.ContainsFunc(outranLabels[:s.rank()], s.isGiven):
		s.Abreast = home.Key{}
	case s.before(s.record.until):
		return
	default:
		s.agreed, s.othersCopying = s.agreed.With(s.record.changes...), maps.Clone(s.othersCopying)
		maps.DeleteFunc(s.othersCopying, func(key home.Key, _ []lag) bool { return s.With(key) == nil })
	}
	s.record = record{}
	s.changed()
}

func (s Follower) holdsBack() bool {
	return !s.showing().With(s.stillAgreed()...).Covers(s.Edition().Latest()...)
}

// WaitsForOthers reports whether it has changes that no notice can publish any more.
func (s Follower) WaitsForOthers() bool { return s.holdsBack() && s.outranAt != home.Key{} }
