package replica

import (
	"bytes"
	"slices"
	"time"

	"lanternwick.org/wick/internal/member/home"
)

// If the first holder falls silent before it has published a change, and a follower is away, another follower outruns that one:
// it gives a notice, which stops the followers that have not met it since, and then shows the change.

const (
	outranLabel = "wick signpost outran 1"
	// OutrunAfter is how long a follower leaves it to a silent first holder to publish what that has told it.
	OutrunAfter = Overdue + 2*time.Second
	// outrunInTurn is how much longer it waits for each follower that it meets and that comes before it, since two notices that cross stop both.
	outrunInTurn = 4 * time.Second
	// ledWithout is for how long after a change a first holder may lead a follower that shows what the change has replaced.
	// That one asks no arbiters, so no notice is sure to stop it.
	ledWithout = FirmAfter + DiskWait + pingGranted
)

// outranLabels are by a follower's rank, so that two which give the notice at once can tell.
var outranLabels = [home.MaxHolders]string{
	outranLabel, outranLabel + " second", outranLabel + " third", outranLabel + " fourth", outranLabel + " fifth", outranLabel + " sixth", outranLabel + " seventh",
}

// isOutran reports whether the mesh has any follower's notice of outranLabel for a signpost.
func (s *State) isOutran(signpost home.Key) bool {
	return slices.ContainsFunc(outranLabels[:], func(label string) bool { return s.World.Given(s.noticeAt(signpost, label)) })
}

// rankAmong counts those of some followers that come before this one.
func (s Follower) rankAmong(followers []home.Key) (rank int) {
	for _, key := range followers {
		if bytes.Compare(key[:], s.Follower[:]) < 0 {
			rank++
		}
	}
	return min(rank, len(outranLabels)-1)
}

// mayOutrun reports whether it has changes that only its notice can publish.
func (s Follower) mayOutrun() bool {
	helps := s.holdsBack() && !s.showing().Covers(s.readyWithMet()...)
	if s.record.stage != idle || !helps || s.Standing() != Serving || !s.hasMerged() || s.isOutran(s.signpostID) {
		return false
	}
	followers := s.Followers()
	turn := OutrunAfter + time.Duration(s.rankAmong(without(followers, s.Missing(followers))))*outrunInTurn
	unreachable := func(key home.Key) bool { return !s.reachesArbiters(key) || s.panelOf(key).Older }
	return min(s.Since(s.HeardFirst), s.Since(s.Began)) >= turn && !slices.ContainsFunc(followers, unreachable)
}

// outrun gives the notice.
func (s Follower) outrun() {
	s.Abreast = s.signpostID
	s.record = record{stage: outrunning, until: slices.MaxFunc([]time.Time{s.Began, s.mergedAt}, time.Time.Compare).Add(ledWithout), changes: s.readyWithMet()}
	s.begin(Task{Give: s.noticeAt(s.signpostID, s.ownOutranLabel()), Done: func(s *State) {
		if s.record.stage == outrunning {
			s.record.stage = spreading
		}
	}})
	s.changed()
}

func (s Follower) ownOutranLabel() string { return outranLabels[s.rankAmong(s.Followers())] }

// keepOutrunning shows the changes once every follower has the notice or no lease. Of two that give one at once, at least one hears of
// the other from the arbiters that both ask. It then gives way, since the other may have gone on.
func (s Follower) keepOutrunning() {
	if s.record.stage != outrunning && s.record.stage != spreading {
		return
	}
	stopped := s.record.stage == spreading && s.hasStoppedOthers()
	isRival := func(label string) bool { return label != s.ownOutranLabel() && s.isGiven(label) }
	switch {
	case s.Abreast != s.signpostID: // the first holder is back, and has posted anew
	case slices.ContainsFunc(outranLabels[:], isRival):
		s.Abreast = home.Key{}
	case !stopped:
		return
	default:
		s.show(s.showing().With(s.record.changes...))
	}
	s.record = record{}
	s.changed()
}

// hasStoppedOthers reports whether no follower can serve without its notice. It has all arbiters asked, whatever the first have said.
func (s Follower) hasStoppedOthers() bool {
	stopped := !s.before(s.record.until)
	for _, key := range s.Followers() {
		v := s.askArbiters(key, s.question(key), s.panelOf(key).Doors)
		stopped = stopped && v.Agreed && (v.Wait <= 0 || key == s.Follower)
	}
	return stopped
}

// heedOutrun stops it at another follower's notice of outranLabel, until it has met a holder that has what the notice stands for.
// There is one for each signpost, so the first holder posts anew when it is back.
func (s Follower) heedOutrun() {
	signpost, noticed := s.signpostID, home.Key{}
	if s.Leader.Seal != (home.Key{}) && s.isOutran(s.signpostID) {
		noticed = signpost
	}
	// With a third follower, the notice may be for changes that have just come by way of that, and this one may never meet its giver.
	// So the first holder's word must be later than the notice. A follower that goes on shows nothing earlier by itself.
	many := len(s.Followers()) > 2
	vouches := func(m *Meeting) bool {
		theirs := m.Theirs()
		sinceNotice := s.outranAt == signpost && !m.sureAt.Before(s.outranSince)
		current := (!many || sinceNotice) && !m.sureAt.Before(s.NewestWay) // a word from before a pause may be of any age
		return m.Merged && s.Fresh(m) && s.Edition().Covers(theirs.Seen...) && (m.WithFirst && theirs.Serving && current || theirs.Abreast == signpost)
	}
	switch {
	case noticed == signpost && s.Abreast != signpost && s.Meets(vouches):
		s.Abreast, s.pasts = signpost, nil
	case noticed != s.outranAt:
		s.outranAt, s.outranSince, s.work.Look = noticed, s.Now, true
	default:
		return
	}
	s.changed()
}

func (s Follower) holdsBack() bool {
	return !s.showing().Covers(s.Offered().Edition().Latest()...)
}

// WaitsForOthers reports whether it has changes that no notice can publish any more.
func (s Follower) WaitsForOthers() bool { return s.holdsBack() && s.outranAt != home.Key{} }
