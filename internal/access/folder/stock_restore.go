package folder

import (
	"cmp"
	"hash/fnv"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

// A folder that was made anew, and lacks files, is either being restored or has been rebuilt without them. It counts as rebuilt
// only if it has something that it never had. Otherwise copies keep the files, and serve them only until a restore first pauses.

// longest has the greatest size with which each file was ever listed, by a hash of its place.
type longest map[uint64]int64

// mostForgotten bounds how many files that are gone it remembers.
const mostForgotten = 1 << 15

func placeKey(place string) uint64 {
	sum := fnv.New64a()
	sum.Write([]byte(place))
	return sum.Sum64()
}

// with returns what it becomes by a list.
func (l longest) with(entries []listedEntry) longest {
	adds := func(e listedEntry) bool {
		size, known := l[placeKey(e.place())]
		return !e.IsFolder() && (!known || e.Size > size)
	}
	if !slices.ContainsFunc(entries, adds) {
		return l
	}
	next := longest{}
	for _, e := range entries {
		if key := placeKey(e.place()); !e.IsFolder() {
			next[key] = max(l[key], e.Size)
		}
	}
	room := len(next) + mostForgotten
	for key, size := range l {
		if _, listed := next[key]; !listed && len(next) < room {
			next[key] = size
		}
	}
	return next
}

// A refill is how far a footing that is not surely the same has been filled.
type refill struct {
	filled int64     // bytes and files, of those that it had
	grewAt time.Time // when that was last seen to grow
	// newName and longer say that it has a file which no backup of it, whole or cut off, can have.
	newName, longer bool
	on              disk.Footing // as it is now
}

// add takes a file that a walk has found. One that is older than the stock may be from before all that this remembers.
func (r *refill) add(had *inventory, was footing, e entry) {
	place, fresh := slashed(e.place), e.Stamp.Modified >= was.Newest
	size, listed := had.Longest[placeKey(place)]
	if had.has(place) {
		r.filled += 1 + min(e.Stamp.Size, size)
	}
	r.newName = r.newName || fresh && !listed && !had.has(place)
	r.longer = r.longer || fresh && listed && e.Stamp.Size > size
}

// noteRefills keeps what a walk has found of the places that are Unfilled. It runs under the lock.
func (s *stock) noteRefills(found map[string]refill) {
	maps.DeleteFunc(s.refills, func(place string, _ refill) bool { return !s.lost.unfilled(place) })
	for place, now := range found {
		if last, known := s.refills[place]; known && now.filled <= last.filled {
			now.filled, now.grewAt = last.filled, last.grewAt
		} else if s.had.Away[place] {
			now.grewAt = time.Now()
		}
		if s.lost.unfilled(place) {
			s.refills[place] = now
		}
	}
}

// restoring reports whether a footing has been away, and has just been seen to fill.
func (s *stock) restoring(place string) bool {
	return time.Since(s.refillAt(place).grewAt) < briefAbsence
}

func (s *stock) refillAt(place string) refill {
	s.Lock()
	defer s.Unlock()
	return s.refills[place]
}

// forgetDeleted takes from the last list the further files that have left the very folder in which they appeared. It runs under the lock.
func (s *stock) forgetDeleted(y *tally, unread losses) {
	deleted := func(e listedEntry) bool {
		return e.Further && !y.has(e.place()) && !y.others.has(e.place()) && !unread.cover(e.place()) &&
			y.former[s.had.diskOf(e.place())].isSurely(footing{Footing: e.On})
	}
	if last := s.had.Last; last != nil && slices.ContainsFunc(last.Entries, deleted) {
		s.had = new(*s.had)
		s.had.Last = new(*last)
		s.had.Last.Entries = slices.DeleteFunc(slices.Clone(last.Entries), deleted)
	}
}

// isMended reports whether the member is copying the site back from another holder, which must then give all that it has.
func (t *tree) isMended() bool {
	info, err := t.Lstat(filepath.FromSlash(filelist.MendingFile))
	return err == nil && time.Since(info.ModTime()).Abs() < briefAbsence
}

// awaitsMending reports whether such a copy has begun and not finished, however long ago. In doubt, it has.
func (t *tree) awaitsMending() bool {
	t.errand.turnTo(".")
	defer t.errand.progress()
	_, err := t.Lstat(filepath.FromSlash(filelist.MendingFile))
	return err == nil || mayPass(err)
}

// AwaitsMending reports whether the places that are Unfilled stay so until a mirror into the folder has finished.
func (h *Handler) AwaitsMending() bool {
	h.stock.Lock()
	defer h.stock.Unlock()
	return h.stock.mending
}

// EditsFrom returns when a file last changed before the folder lost any, or zero if it has lost none.
func (h *Handler) EditsFrom() (from int64) {
	s := &h.stock
	s.Lock()
	defer s.Unlock()
	for _, loss := range s.lost {
		if s.had != nil {
			newest := s.had.Footings[s.had.diskOf(loss.Place)].Newest
			from = min(cmp.Or(from, newest), newest)
		}
	}
	return from
}

// outOfReach leaves out the places whose files can be read, though some are missing.
func (all losses) outOfReach() losses {
	return slices.DeleteFunc(slices.Clone(all), func(loss *LossError) bool { return loss.Cause == Unfilled })
}

func (all losses) unfilled(place string) bool {
	return slices.ContainsFunc(all, func(loss *LossError) bool { return *loss == LossError{place, Unfilled} })
}
