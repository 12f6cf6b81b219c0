package replica

import (
	"slices"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
)

// A site's only follower stores the earlier edition that it offers, so that it can go on with that after a restart. Until its disk
// has a later one, it neither acknowledges nor shows that. Among several followers, one that has restarted asks the others instead.

// mostStored bounds the paths in which a stored edition may differ, since all notes are written at each change.
const mostStored = 256

// A storedPast leads from the edition beside it back to the Offered one. Its zero value stands for none.
type storedPast struct {
	// Of is the vector of the edition beside it, and Seen that of the earlier one.
	Of   edition.Vector `json:"of,omitempty"`
	Seen edition.Vector `json:"seen,omitempty"`
	// Undoing is an edition.Difference.
	Undoing []byte `json:"undoing,omitempty"`
}

// startsFrom returns the changes from before which a follower that started on this disk would show nothing.
func (k *Kept) startsFrom() edition.Vector {
	if k.hasPast() {
		return k.Past.Seen
	}
	return k.Vector()
}

func (k *Kept) hasPast() bool { return len(k.Past.Undoing) > 0 && slices.Equal(k.Past.Of, k.Vector()) }

func (s Follower) isOnlyFollower() bool {
	return len(without(s.Followers(), []home.Key{s.Follower})) == 0
}

// storePast follows each change of its pasts or its edition. One that it offers in spite of a firm change has been acknowledged, and is left out.
func (s Follower) storePast() {
	var past storedPast
	if len(s.pasts) > 0 && s.isOnlyFollower() && s.ShowsFrom().Covers(s.firm...) {
		if s.hasPast() && slices.Equal(s.Past.Seen, s.ShowsFrom()) {
			return
		} else if undoing, small := s.Edition().Undoing(s.editionAt(0), mostStored); small {
			past.Of, past.Seen = s.Vector(), s.ShowsFrom()
			past.Undoing, _ = undoing.MarshalBinary() // it cannot fail
		}
	}
	if len(s.Past.Undoing)+len(past.Undoing) > 0 {
		s.Past = past
		s.changed()
	}
}

// recallPast comes at the start.
func (s Follower) recallPast() {
	var undoing edition.Difference
	if !s.hasPast() || undoing.UnmarshalBinary(s.Past.Undoing) != nil {
		return
	}
	files, _, _ := s.changesSince(undoing.Seen)
	s.pasts = []past{{s.Rewound(undoing), files}}
}
