package holders

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// A position is what one holder tells another of itself.
type position struct {
	edition
	// Latest is the highest number from which a follower has any file. It is above Copied while some are still to come.
	Latest uint64 `json:"latest,omitempty"`
	// Lent is the highest number that a follower may have passed to another.
	Lent uint64 `json:"lent,omitempty"`
	// OutOfDate says that a follower is below the floor, and Lagging that it keeps files back.
	OutOfDate bool `json:"out_of_date,omitempty"`
	Lagging   bool `json:"lagging,omitempty"`
	// Foreign says that Copied may be another first holder's number.
	Foreign bool `json:"foreign,omitempty"`
	// Lost says that it does not serve its folder: it cannot read that, or it is the first holder and a copy is better.
	Lost bool `json:"lost,omitempty"`
	// Partial says that a first holder lists files which it cannot read, and leaves readers to a follower that has its list.
	Partial bool `json:"partial,omitempty"`
}

func (p *position) latest() uint64 { return max(p.Copied, p.Latest) }

// compare ranks followers by their latest file, but one that keeps files back by its oldest: it may have only a list of the latest.
func (p *position) compare(other *position) int {
	rank := func(p *position) uint64 {
		if p.Lagging {
			return p.Copied
		}
		return p.latest()
	}
	return cmp.Or(cmp.Compare(rank(p), rank(other)), cmp.Compare(p.Copied, other.Copied), cmp.Compare(p.latest(), other.latest()))
}

// canServe reports whether a follower would answer readers if nobody were ahead of it.
func (p *position) canServe() bool { return p.Copied > 0 && !p.Lost }

// positionOf returns a follower's position, if its files have a tag just now.
func (s *Site) positionOf(e Stored, tag string) position {
	p := position{edition: e.edition, Latest: s.latest(e), Lent: e.Lent, Foreign: e.Foreign, OutOfDate: s.now().outOfDate}
	if p.Tag = tag; tag == "" && s.hasFiles() {
		files := s.files()
		p.Lost = files == nil || files.Check() != nil || !s.copy.Recorded()
	}
	p.Lagging = tag != "" && s.copy.Outdated("")
	return p
}

// meet takes what another follower says of itself, in a question or an answer, and reports whether that one is ahead.
// It then has the readers, whether or not its files can be copied. The order is total, so somebody always serves.
func (s *Site) meet(ctx context.Context, other *position) bool {
	if !other.canServe() || other.OutOfDate {
		return false
	} else if ours := s.positionOf(s.stored(), s.tag(ctx)); other.compare(&ours) <= 0 || other.Tag != "" && other.Tag == ours.Tag {
		return false
	}
	s.note(func(p *progress) { p.standsIn, p.searched, p.touched, p.outranked = false, false, false, time.Now() })
	return true
}

// ahead reports whether there is anything to get from a holder. Links that cannot be stored
// are passed over for a while, or the follower would never find out who has the best files.
func (s *Site) ahead(ctx context.Context, a *answer) bool {
	return a.Shared != nil && time.Since(s.now().untakenAt) > longestLag || s.isSource(ctx, a)
}

// isSource reports whether a holder's files are to be followed.
func (s *Site) isSource(ctx context.Context, a *answer) bool {
	if a.fromFirst() {
		return !a.Lost && (!s.More || s.sameFolder(a))
	}
	return s.lacksFiles(ctx, a)
}

// lacksFiles reports whether another follower has files that are newer than ours, or that ours have lost, and none that is older.
func (s *Site) lacksFiles(ctx context.Context, a *answer) bool {
	if !s.hasFiles() || !s.sameFolder(a) || a.Tag == "" {
		return false
	}
	ours := s.stored()
	if taken, _ := unseal(ours.Seal, s.copy.Edition()); taken.tag == a.Tag && s.tag(ctx) != a.Tag {
		return true // we have begun with that very list
	}
	latest := s.latest(ours)
	if a.Seal == ours.Seal && !ours.Foreign && !a.comesFrom(latest) {
		return false // one of us has followed an old disk, and only the first holder's member can say which files count
	}
	return a.Copied >= latest && (a.Copied > ours.Copied || a.latest() > latest || !slices.Contains([]string{a.Tag, ours.Tag}, s.tag(ctx)))
}
