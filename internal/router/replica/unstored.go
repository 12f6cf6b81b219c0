package replica

import (
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
)

// A first holder tells of a change before it has stored that, and also if it cannot. If it stops meanwhile and its member undoes the change,
// it returns to a folder that is just as its disk has recorded. Only a follower knows better. See journal/bugs/unstored-change-outlasts-its-undo.md.

// unstoredLabel is that of a follower's notice, which says that it serves changes which the first holder may not have stored.
const unstoredLabel = "wick signpost unstored 1"

func (s *State) unstored(follower home.Key) home.Notice {
	return claim.Derive(s.Leader.Seal, unstoredLabel, s.signpostID[:], follower[:])
}

// lasting returns the changes that a follower knows its first holder to have stored.
func (s *State) lasting() edition.Vector {
	trusted, _ := s.Trusted()
	return trusted.With(s.firstStored...)
}

// keepUnstoredTold gives that notice once the first holder has stored nothing more for as long as it may be silent.
func (s Follower) keepUnstoredTold() {
	lasting := s.lasting()
	if s.Behind() || !s.Serving() || lasting.Covers(s.Edition().Latest()...) || s.storingAt.IsZero() || !slices.Equal(lasting, s.storingFrom) {
		s.storingAt, s.storingFrom = s.Now, lasting
	} else if s.Since(s.storingAt) >= Overdue && !s.World.Given(s.unstored(s.Follower)) {
		s.announce(s.unstored(s.Follower))
	}
}

// mayHaveLostChanges reports whether one of some followers may have changes that its disk never got. A signpost must then stop that.
func (s First) mayHaveLostChanges(followers []home.Key) bool {
	return slices.ContainsFunc(followers, func(key home.Key) bool { return s.isUnmet(key) && s.World.Given(s.unstored(key)) })
}
