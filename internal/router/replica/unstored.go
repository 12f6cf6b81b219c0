package replica

import (
	"time"

	"lanternwick.org/wick/internal/core/edition"
)

// A first holder tells of a change once it has stored that, or has waited for its disk in vain. If it then stops and its member undoes
// the change, it returns to a folder that is just as its disk has recorded, and serves that. So a follower shows an unstored change only
// while it hears the first holder. See journal/bugs/unstored-change-outlasts-its-undo.md.

// keepStoring finds out whether the disk has had its time for the changes that it lacks.
func (s First) keepStoring() {
	switch {
	case s.hasStored():
		s.storeBy, s.unstoring = time.Time{}, false
	case s.storeBy.IsZero():
		s.storeBy = s.Now.Add(DiskWait)
		fallthrough
	default:
		if !s.before(s.storeBy) && !s.unstoring {
			s.unstoring = true
			s.changed()
		}
	}
}

func (s First) hasStored() bool { return s.Saved.Vector().Covers(s.Vector()...) }

// lasting returns those of a follower's changes that the first holder has stored.
func (k *Kept) lasting() edition.Vector {
	if k.Unstored {
		return k.Lasting
	}
	return k.Vector()
}

// hearLasting follows a merge, before which it had some changes that were lasting.
func (s Follower) hearLasting(had edition.Vector, theirs *Position) {
	if theirs.Unstored {
		had = had.With(theirs.Lasting...)
	} else {
		had = had.With(theirs.Seen...)
	}
	if s.Unstored, s.Lasting = !had.Covers(s.Vector()...), nil; s.Unstored {
		s.Lasting = had
	}
}

// HidesUnstored reports whether it has changes that a first holder which has started since may be serving without.
func (s Follower) HidesUnstored() bool {
	latest := s.Edition().Latest()
	return !s.lasting().Covers(latest...) && (!s.holds(s.reachedFirst, StartWait) || !s.WithFirst().Theirs().Seen.Covers(latest...))
}
