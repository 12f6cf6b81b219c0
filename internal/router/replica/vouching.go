package replica

import (
	"slices"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
)

// A follower that serves can vouch for another that has merged its edition. The signpost then no longer stops that one, so the first
// holder must hear of this before it publishes another change. It publishes none without the voucher's word or a new signpost,
// and the voucher's word always names those that it has vouched for. See journal/vouching.md.

// keepVouching notes each follower that it is about to vouch for.
func (s Follower) keepVouching() {
	for _, m := range s.Meetings {
		if !m.WithFirst && !s.hearsFirst() && !s.hasNoted(m.Key) {
			s.vouchedFor = with(s.vouchedFor, m.Key, s.Vector())
			s.changed()
		}
	}
}

func (s Follower) hasNoted(follower home.Key) bool {
	return s.Edition().HasSignpostsOf(s.Vector(), s.vouchedFor[follower])
}

// mayVouch reports whether it has that note, and may itself pass every signpost that the other follower will get.
func (s Follower) mayVouch(follower home.Key) bool { return s.hasNoted(follower) && !s.AwaitsTrust() }

// hearVouched counts every follower as Handed if one may have given the signpost to another that the first holder has not.
// A follower forgets its notes when it stops, and one of release 0.7.0 makes none.
func (s First) hearVouched(from *Meeting, theirs *Position) {
	hasSignpost := func(changes edition.Vector) bool {
		return s.Posted.ID != home.Key{} && s.Edition().HasSignpost(edition.SignpostID(s.Posted.ID), changes)
	}
	mayHaveForgotten := !theirs.Accounted && (from.Told == nil || from.Older) && (slices.Contains(s.Posted.Handed, from.Key) || hasSignpost(theirs.Seen))
	isOlder := func(key home.Key) bool { return s.panelOf(key).Older } // no signpost counts against it
	others := slices.DeleteFunc(without(s.Followers(), s.Posted.Handed), isOlder)
	if mayHaveForgotten || slices.ContainsFunc(others, func(key home.Key) bool { return hasSignpost(theirs.Vouched[key]) }) {
		s.Posted.Handed = slices.Concat(s.Posted.Handed, others)
	}
}

// hasStoredHanded reports whether a crash would leave it knowing who may have the signpost.
func (s First) hasStoredHanded() bool {
	return s.Saved.Posted.ID == s.Posted.ID && len(s.Saved.Posted.Handed) == len(s.Posted.Handed)
}

func (s Follower) anotherHearsFirst() bool {
	return s.Meets(func(m *Meeting) bool { return m.hearsFirst })
}

// isVouchedFor reports whether no follower hears the first holder, and one that the first holder has acknowledged serves this very edition.
// That one says so only once, which may have been before this one lost touch.
func (s Follower) isVouchedFor() bool {
	servesTheSame := func(m *Meeting) bool {
		theirs := m.Theirs()
		return !m.WithFirst && m.Merged && s.holds(m.HeardAt, Overdue) && theirs.Serving && theirs.Trust && slices.Equal(theirs.Seen, s.Vector())
	}
	return !s.Behind() && !s.Fresh(s.WithFirst()) && !s.anotherHearsFirst() && s.Meets(servesTheSame)
}
