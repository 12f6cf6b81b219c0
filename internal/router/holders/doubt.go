package holders

import (
	"context"
	"slices"

	"lanternwick.org/wick/internal/member/home"
)

// A first holder that may have lost numbers trusts nothing that it has stored of a follower, until that has asked.
// Before it lets other files stand, it counts past all that the follower may have, and raises the floor there.

// A doubt is stored, since a run may end before it has acted on it.
type doubt struct {
	// Copy says that the directory is one, and Changed that the folder was not as stored. Both end once the followers' bounds allow for it.
	Copy    bool `json:"copy,omitempty"`
	Changed bool `json:"changed,omitempty"`
	// Tag and Floor are those that were stored when it began, or else at the start.
	Tag   string `json:"tag,omitempty"`
	Floor uint64 `json:"floor,omitempty"`
}

// resumeDoubt runs at a first holder's start.
func (e *Stored) resumeDoubt() {
	if !e.Doubt.Copy && !e.Doubt.Changed && !e.Doubtful && !slices.ContainsFunc(e.Followers[:], func(f bounds) bool { return f.Most > e.Heard }) {
		e.Doubt = doubt{Tag: e.Tag, Floor: e.Floor}
	}
	if e.PutBack {
		e.PutBack, e.Restored, e.Doubt.Copy = false, true, true
		for i := range e.Followers {
			e.Followers[i].Asked = false
		}
	}
}

// Beside returns what a further folder starts from, given what is stored for its block's main one.
// One that has no number on a directory that was ever put back may have had some in the lost time.
func (e Stored) Beside(main Stored) Stored {
	e.PutBack = e.PutBack || e.Heard == 0 && (main.PutBack || main.Restored)
	return e
}

// doubtFolder notes that the folder is not as it was stored. It runs within keep.
func (s *Site) doubtFolder(e *Stored) {
	e.Doubt.Changed = true
	for i, f := range e.Followers {
		e.Followers[i].Asked = s.contacts[f.Who].asked
	}
}

// outrunLost keeps a floor from being too low for a follower that has not asked since the doubt began.
// That may have numbers which were never stored here. The next change leaps them. It runs within keep.
func (s *Site) outrunLost(e *Stored, waived uint64) {
	d := &e.Doubt
	if d.Copy || d.Changed {
		lost := uint64(2 * beyondLost) // that time may have had a Confirm
		if d.Copy {
			lost *= 4 // or leaps that no floor has followed
		}
		for follower, last := range s.contacts {
			f := e.boundsOf(follower)
			doubted := d.Copy || d.Changed && (f.Most == 0 || max(f.Most, waived) >= d.Floor)
			if doubted && !last.asked && !f.Asked {
				f.Most = max(f.Most, min(max(e.Heard, e.Floor, waived)+lost, lastNumber))
			}
		}
		d.Copy, d.Changed = false, false
	}
	if s.hashing || e.Tag == d.Tag || e.Later != 0 {
		return
	}
	before := e.Copied
	for _, f := range e.Followers {
		switch {
		case e.Restored && f.Most > e.Heard+beyondLost && unmarked(f.Most) > waived:
			s.leaping = max(s.leaping, f.Most) // the mesh comes first, as the directory may be put back once more before a floor follows
		case f.Most > e.Heard:
			e.Copied = s.count(e, f.Most)
		}
	}
	for i, f := range e.Followers {
		if last := s.contacts[f.Who]; e.Copied != before && (f.Least == before || last.asked && last.copied == before) {
			e.Followers[i].Leapt = e.Copied
		}
	}
}

// spareSame waives a floor for the files that it was raised with, if a follower has left with those just before the leap.
// As after any waiver, the next change raises it again.
func (s *Site) spareSame(ctx context.Context, of *home.Block, raised edition) {
	e, number := s.stored(), unmarked(raised.Copied)
	if e.Copied != raised.Copied || e.Floor != number || !slices.ContainsFunc(e.Followers[:], func(f bounds) bool { return f.Leapt == e.Copied && f.Least < f.Leapt }) {
		return
	}
	if n, ok := s.noticeOf(&s.waiver); ok {
		b := s.floorBlock(n, floor{number: number}, raised.Tag)
		b.StayDark = of.StayDark
		_ = s.Announce(ctx, &b) // or else that follower waits for a holder
	}
}

// passIfSpared has a follower pass a floor that is waived for just the files which it has.
func (s *Site) passIfSpared(ctx context.Context) {
	waived, n := s.inMesh(&s.waiver)
	e := s.stored()
	if e.Tag == "" || waived.number != e.Floor || e.Floor <= max(s.listed(e), e.Void) {
		return
	}
	spared := s.floorBlock(n, waived, e.Tag)
	if given, err := s.Claim(ctx, spared.Address); err == nil && given == spared.Claim && s.tag(ctx) == e.Tag {
		s.keep(func(e *Stored) { e.Void = max(e.Void, waived.number) })
	}
}
