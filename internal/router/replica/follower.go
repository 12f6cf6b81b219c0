package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/edition"
)

// A follower that returns looks this often and this long before it takes the others to be away.
const (
	LeastLooks  = 3
	LeastSearch = 5 * time.Second
)

func (s Follower) step() {
	s.keepMoving()
	if s.due(&s.countAt, countEvery) {
		s.keepLeased()
		s.keepOutrunning() // in the same step, since the lease may have come with a notice
		s.heedOutrun()
		s.keepNoticed()
		s.nameArbiters()
	}
	s.keepVouching()
	if s.ServesUnacknowledged() && !s.reachesFirst() && (s.isUnheard() || s.anotherHearsFirst()) {
		s.LoseTouch()
		s.changed()
	} else if !s.Serving() && s.isVouchedFor() {
		s.Vouch()
		s.changed()
	}
	if s.due(&s.lookAt, SignpostEvery) {
		if owed := s.owedNotice(); owed != "" && s.record.stage == idle {
			s.give(owed)
		} else if s.mayOutrun() {
			s.outrun()
		}
	}
	s.keepChanging()
	s.keepPublished()
}

// HasSearched reports whether so many looks in this period are enough to set Searched.
func (s Follower) HasSearched(looks int) bool {
	searching := s.Since(s.Began)
	return (looks >= LeastLooks && searching >= LeastSearch && s.World.HeardFriends() || searching >= LongestLag) && s.hasMerged()
}

// A Copy is how far a follower's copy of one folder has come.
type Copy struct {
	ID FolderID
	// Goal is the edition that it follows, and Whole says that it has all of that.
	Goal  edition.Vector
	Whole bool
	// Read says that its record has been read, and Failed that its disk has a fault.
	Read, Failed bool
	// Ahead says that it has had changes that the edition lacks: the router's directory may be older than the copy, or new.
	// A holder that has those changes ends that. If none will, the copy's files may be the last of their kind.
	Ahead bool
}

// Lacking reports whether some copy is not as the edition has it.
func (s Follower) Lacking() bool {
	return slices.ContainsFunc(s.World.Copies(), func(c Copy) bool { return !c.Whole || !c.Goal.Covers(s.Vector()...) })
}

// HasFirstsEdition reports whether it is meeting the first holder, and has all that this has told of.
func (s Follower) HasFirstsEdition() bool {
	return s.Meets(func(m *Meeting) bool { return m.WithFirst && m.Merged && s.Edition().Covers(m.Theirs().Seen...) })
}

// Adopt stamps the paths in which a copy is ahead, under a run of the follower's own. The first holder then judges them like
// those of any follower that joins. Until then they prevail over the edition, or else are its rivals.
func (s Follower) Adopt(all []edition.Import, ahead edition.Vector, prevail bool) {
	var own edition.Holder
	if prevail {
		_ = own.Merge(s.Edition().Since(nil)) // a whole edition leaves no gap
		for i := range all {
			all[i].Earlier = append(all[i].Earlier, historyOf(s.Edition().At(all[i].Path))...)
		}
	}
	own.Import(s.World.NewRun(), all)
	_ = s.Merge(own.Edition().Since(nil))
	s.pasts = nil
	s.Foreign, s.Adopted = true, s.Adopted.With(ahead...)
}

// historyOf returns all that a path has been, as far as short hashes tell.
func historyOf(entries edition.Entries) (history []edition.Content) {
	for _, e := range entries {
		history = append(history, e.Content)
		for _, short := range e.Earlier {
			c := edition.Content{Kind: edition.File}
			binary.BigEndian.PutUint64(c.Sum[:], uint64(short))
			history = append(history, c)
		}
	}
	return history
}

// Confirm has it show all that it has, serve if it was stopped, and leave arbiters that are out of reach. It reports whether that has changed anything.
func (s Follower) Confirm(stopped bool) (wasHeld bool) {
	if stopped {
		s.Holder.Confirm()
		s.Passed, s.Abreast = s.signpostID, s.outranAt
	}
	s.overruled = s.InTouch() && !s.reachesAllLists()
	wasHeld = stopped || s.Unpublished || s.overruled || s.HidesUnstored()
	if s.HidesUnstored() {
		s.Unstored, s.Lasting = false, nil
	}
	s.show(s.Vector())
	s.Confirms++
	return wasHeld
}
