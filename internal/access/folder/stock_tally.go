package folder

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"time"

	"lanternwick.org/wick/internal/disk"
)

// A tally is what one walk has found.
type tally struct {
	inventory                    // of what is published
	others    inventory          // files that are there, but not published
	closed    losses             // what could not be read
	former    map[string]footing // of the folders that had one
	oldest    map[string]int64   // for each footing, the earliest time at which one of its files last changed
	refills   map[string]refill  // of the footings that are not surely the same
	mending   bool               // a mending was unfinished as the walk began or ended
}

// takeStock is run, but also returns what the folder lacks that was not deleted.
func (w walk) takeStock() (losses, error) {
	if !w.keepsStock() {
		return nil, w.run()
	}
	began := time.Now()
	had, failed := w.inventory()
	if failed != nil {
		return nil, failed
	}
	w.tree.shunned = w.stalls()
	found := &tally{inventory: inventory{Footings: map[string]footing{}}, former: map[string]footing{}, oldest: map[string]int64{}, refills: map[string]refill{}}
	found.mending = w.tree.awaitsMending()
	enter, visit := w.enter, w.visit
	w.enter = func(path string, directory *item, names []string) {
		failed = cmp.Or(failed, found.enter(w.tree, had, directory))
		enter(path, directory, names)
	}
	w.visit = func(e entry) {
		found.visit(had, e)
		visit(e)
	}
	if err := cmp.Or(w.run(), failed); cannotRead(err) && !errors.Is(err, fs.ErrPermission) {
		return nil, w.noteLoss(lossBy(slashed(w.tree.errand.place()), err))
	} else if err != nil {
		return nil, err
	}
	found.mending = found.mending || w.tree.awaitsMending()
	slices.Sort(found.Files)
	slices.Sort(found.others.Files)
	found.Files = slices.Compact(found.Files) // links lead to some twice
	lost := w.restock(found, began)
	for _, loss := range lost {
		if errors.Is(loss, fs.ErrNotExist) && loss.Cause != Unfilled {
			w.noteAway(loss.Place)
		}
	}
	return lost, nil
}

// restock makes what a walk has found the inventory, except at the places that it shows to be lost.
func (w walk) restock(found *tally, began time.Time) losses {
	s := &w.stock
	s.Lock()
	defer s.Unlock()
	s.forgetDeleted(found, w.tree.shunned.with(found.closed...))
	lost := found.judge(w.tree, s.had, s.unwatched)
	if began.Before(s.takenAt) {
		return lost
	}
	s.takenAt, s.lost, s.mending = began, lost, found.mending
	s.noteRefills(found.refills)
	next := &inventory{Files: slices.DeleteFunc(found.Files, lost.cover), Footings: found.Footings, Away: map[string]bool{}, Last: s.had.Last, Longest: s.had.Longest}
	if len(lost) > 0 {
		next.Files = append(next.Files, slices.DeleteFunc(slices.Clone(s.had.Files), func(file string) bool { return !lost.cover(file) })...)
		slices.Sort(next.Files)
	}
	for place, was := range s.had.Footings {
		if !lost.cover(place) {
			delete(s.unwatched, place)
			delete(s.awayFrom, place)
		} else if next.Footings[place] = was; s.had.Away[place] {
			next.Away[place] = true
		} else if found.mending && lost.unfilled(place) { // what the mending does not bring is still missed after it
			s.unwatched[place] = true
		}
	}
	maps.DeleteFunc(s.unread, func(file string, _ misread) bool { return !next.has(file) || lost.cover(file) })
	if !next.equal(s.had) {
		s.had = next
	}
	return lost
}

func (y *tally) enter(t *tree, had *inventory, directory *item) error {
	place := slashed(directory.place)
	own, err := disk.FootingOf(directory.File)
	_, known := had.Footings[place]
	_, again := y.former[place] // by a link
	if counts := place == "." || own.Mount; err == nil && !again && (counts || known) {
		if y.former[place], err = t.footingOf(directory); counts {
			y.Footings[place] = y.former[place]
		}
	}
	return err
}

func (y *tally) visit(had *inventory, e entry) {
	place := slashed(e.place)
	_, private := errors.AsType[LeftOutError](e.err)
	switch {
	case cannotRead(e.err):
		y.closed = append(y.closed, lossBy(place, e.err))
	case e.isDir(), errors.Is(e.err, fs.ErrNotExist), errors.Is(e.err, errStalled), leftOut(path.Base(place)):
	case private:
		y.others.Files = append(y.others.Files, place)
	default:
		y.Files = append(y.Files, place)
		if !e.linked {
			y.date(had, e)
		}
	}
}

// date notes when a file last changed.
func (y *tally) date(had *inventory, e entry) {
	place, changed := y.diskOf(slashed(e.place)), e.Stamp.Changed
	f := y.Footings[place]
	f.Newest = max(f.Newest, changed)
	y.Footings[place], y.oldest[place] = f, min(cmp.Or(y.oldest[place], changed), changed)
	if was, known := had.Footings[place]; known && !f.isSurely(was) {
		r := y.refills[place]
		r.add(had, was, e)
		r.on = f.Footing
		y.refills[place] = r
	}
}

func (y *tally) judge(t *tree, had *inventory, unwatched map[string]bool) losses {
	lost := slices.Clone(t.shunned)
	for _, loss := range y.closed {
		if had.hasAnyAt(loss.Place) {
			lost = lost.with(loss)
		}
	}
	lacks := func(file string) bool { return !y.has(file) && !y.others.has(file) && !lost.cover(file) }
	places := slices.Sorted(maps.Keys(had.Footings))
	for _, place := range places {
		if now, there := y.former[place]; !there {
			if slices.ContainsFunc(had.under(place), lacks) && !y.hasMoved(had, place) {
				lost = lost.with(&LossError{place, Unmounted})
			}
		} else if loss := t.judgeFooting(had, place, now, lacks, func() bool {
			return !y.hasAnyAt(place) && !y.others.hasAnyAt(place) && slices.ContainsFunc(had.under(place), lacks)
		}); loss != nil {
			lost = lost.with(loss)
		}
	}
	for _, place := range places {
		now, there := y.former[place]
		if was := had.Footings[place]; !there || now.isSurely(was) || !had.Away[place] && (!unwatched[place] && !y.mending || !y.isAnother(place, was)) {
			continue
		}
		// Names and lengths say nothing of a folder that is half mended: any file may still be a backup's.
		if y.mending && len(had.under(place)) > 0 {
			lost = lost.with(&LossError{place, Unfilled})
			continue
		}
		// After a disk has been seen to go, a restore is so likely that it takes a new name.
		if r := y.refills[place]; r.newName || r.longer && !had.Away[place] {
			continue
		}
		misses := func(file string) bool { return had.diskOf(file) == place && lacks(file) }
		if slices.ContainsFunc(had.under(place), misses) ||
			had.Last != nil && slices.ContainsFunc(had.Last.Entries, func(e listedEntry) bool { return e.Further && misses(e.place()) }) {
			lost = lost.with(&LossError{place, Unfilled})
		}
	}
	return lost
}

// isAnother reports whether a footing that is not surely the same shows that it was made anew.
// Without times of birth, that takes every file in it to have been written since.
func (y *tally) isAnother(place string, was footing) bool {
	return was.Born != 0 || y.former[place].Born != 0 || y.oldest[place] > was.Newest
}

// hasMoved reports whether a disk is now mounted at a new place in the folder, as after a folder above it was renamed.
func (y *tally) hasMoved(had *inventory, place string) bool {
	for other, now := range y.Footings {
		if _, known := had.Footings[other]; !known && now.isSurely(had.Footings[place]) {
			return true
		}
	}
	return false
}
