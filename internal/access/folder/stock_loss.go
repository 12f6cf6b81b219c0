package folder

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"lanternwick.org/wick/internal/disk"
)

// Copies delete what a list omits. So a folder gives no list while files are out of reach that nobody has deleted.

// briefAbsence is how long a program may take to make a folder anew. After that, it is taken to be restored.
const briefAbsence = 10 * time.Second

// A LossError says that published files are gone, and not because they were deleted.
type LossError struct {
	Place string // from the top, with slashes; the top is "."
	Cause Cause
}

// A Cause is worded to follow a path.
type Cause string

// The causes of a loss.
const (
	Unmounted  Cause = "was on a disk that is not mounted now"
	Emptied    Cause = "is empty, as it is when its disk is missing"
	Unreadable Cause = "can no longer be read"
	Failing    Cause = "cannot be read, since its disk or share gives errors"
	Stalled    Cause = "cannot be read, since its disk or share does not answer"
	Unfilled   Cause = "has been away, and lacks some of the files that it had"
)

func (e *LossError) Error() string { return e.Place + " " + string(e.Cause) }

// Is has a disk that is away count as a missing folder.
func (e *LossError) Is(target error) bool {
	return target == fs.ErrNotExist && e.Cause != Unreadable && e.Confirmable()
}

// Confirmable reports whether the folder could be listed without what it has lost. A faulty disk must first be unmounted.
func (e *LossError) Confirmable() bool { return e.Cause != Failing && e.Cause != Stalled }

// lossBy returns the loss at a place that cannotRead.
func lossBy(place string, err error) *LossError {
	if errors.Is(err, fs.ErrPermission) {
		return &LossError{place, Unreadable}
	}
	return &LossError{place, Failing}
}

// Loss returns the LossError that was last found, unless the folder has been whole since. It does not use the disk.
func (h *Handler) Loss() error {
	if place, stalled := h.errands.stalledAt(); stalled {
		return &LossError{slashed(place), Stalled}
	}
	h.stock.Lock()
	defer h.stock.Unlock()
	if h.stock.loss == nil {
		return nil
	}
	return h.stock.loss
}

// footingOf returns that of an open directory.
func (t *tree) footingOf(directory *item) (footing, error) {
	own, err := disk.FootingOf(directory.File)
	f := footing{own, filepath.Join(t.top, directory.place)}
	if err == nil && !own.Mount {
		f.On, err = disk.MountPointOf(filepath.Dir(f.On))
	}
	return f, err
}

// hasLeft reports whether a folder now lies beneath the mount point of the disk that it was on.
func (t *tree) hasLeft(place string, was, now footing) bool {
	return was.On != now.On && inside(was.On, now.On) && inside(filepath.Join(t.top, place), was.On)
}

// isSurely reports whether a folder is the very one that it was, so that whatever it lacks has been deleted.
func (f footing) isSurely(was footing) bool { return f.Footing == was.Footing && f.Born != 0 }

// judgeFooting returns the loss in a folder whose files were had, or nil.
func (t *tree) judgeFooting(had *inventory, place string, now footing, lacks func(file string) bool, empty func() bool) *LossError {
	switch was, files := had.Footings[place], had.under(place); {
	case len(files) == 0 || now.isSurely(was):
	case t.hasLeft(place, was, now) && slices.ContainsFunc(files, lacks):
		return &LossError{place, Unmounted}
	case empty():
		return &LossError{place, Emptied}
	}
	return nil
}

// checkFootings fails if the disk that a clean URL path lay on is away. It does not walk.
func (h *Handler) checkFootings(t *tree, name string) error {
	if h.Copy != nil {
		return h.Copy.Check()
	} else if !h.keepsStock() {
		return nil
	}
	had, err := h.inventory()
	if err != nil {
		return err
	}
	for place := range had.Footings {
		if covers(place, path.Join(".", name)) {
			if err := h.checkFooting(t, had, place); err != nil {
				return err
			}
		}
	}
	return nil
}

func (h *Handler) checkFooting(t *tree, had *inventory, place string) error {
	directory, err := t.open(filepath.FromSlash(place), "")
	if errors.Is(err, fs.ErrNotExist) && len(had.under(place)) > 0 { // some systems remove a mount point with its disk
		return h.noteLoss(&LossError{place, Unmounted})
	} else if err != nil {
		return nil //nolint:nilerr // whoever opens it next finds out
	}
	defer directory.Close()
	if own, err := disk.FootingOf(directory.File); err != nil || (footing{Footing: own}).isSurely(had.Footings[place]) {
		return err
	}
	now, err := t.footingOf(directory)
	if err != nil {
		return err
	}
	loss := t.judgeFooting(had, place, now, func(file string) bool {
		_, err := t.Lstat(filepath.FromSlash(file))
		return err != nil
	}, func() bool { return isEmpty(directory) })
	if loss != nil {
		return h.noteLoss(loss)
	}
	s := &h.stock
	s.Lock()
	defer s.Unlock()
	if s.had == had && t.hasLeft(place, had.Footings[place], now) { // all its files have moved, and one check of that will do
		s.had = &inventory{had.Files, maps.Clone(had.Footings), had.Refilling}
		s.had.Footings[place] = now
	}
	return nil
}

// noteLoss keeps a loss that was found without a whole walk, and returns it.
func (h *Handler) noteLoss(loss *LossError) error {
	h.stock.Lock()
	defer h.stock.Unlock()
	h.stock.loss = loss
	return loss
}

func isEmpty(directory *item) bool {
	for {
		names, err := directory.Readdirnames(16)
		if err != nil || slices.ContainsFunc(names, func(name string) bool { return !leftOut(name) }) {
			return errors.Is(err, io.EOF)
		}
	}
}

// misses reports whether a clean URL path that has given an error leads to files that were published, and not deleted.
func (h *Handler) misses(name string, err error) bool {
	s, place := &h.stock, path.Join(".", name)
	if h.Copy != nil {
		return h.Copy.Came(place) || h.Copy.Came(place+"/") || h.Copy.Outdated(place)
	}
	s.Lock()
	defer s.Unlock()
	return s.had != nil && s.had.hasAnyAt(place) && (cannotRead(err) || s.loss != nil && covers(s.loss.Place, place) && errors.Is(err, fs.ErrNotExist))
}

// missesFront is misses for a directory whose front page has given an error.
func (h *Handler) missesFront(directory *item, names []string, err error) bool {
	return slices.ContainsFunc(slices.Concat(frontPages, names), func(name string) bool {
		return slices.Contains(frontPages, strings.ToLower(name)) && h.misses(path.Join(slashed(directory.place), name), err)
	})
}

// cannotRead reports whether the system has refused or failed to read something that may well be there.
func cannotRead(err error) bool {
	_, system := errors.AsType[syscall.Errno](err)
	return system && isFault(err)
}

// noteGone takes the outcome of a check of the whole folder.
func (h *Handler) noteGone(err error) {
	if !h.keepsStock() {
		return
	}
	s := &h.stock
	if errors.Is(err, fs.ErrNotExist) {
		h.noteAway()
		return
	}
	s.Lock()
	defer s.Unlock()
	if err == nil && s.loss == nil {
		s.awayFrom = time.Time{}
	}
}

// noteAway says that the folder, or a disk in it, is not there just now.
func (h *Handler) noteAway() {
	if _, err := h.inventory(); err != nil {
		return
	}
	s := &h.stock
	s.Lock()
	s.awayFrom = cmp.Or(s.awayFrom, time.Now())
	long := !s.had.Refilling && time.Since(s.awayFrom) >= briefAbsence
	if long {
		s.had = &inventory{s.had.Files, s.had.Footings, true}
	}
	s.Unlock()
	if long {
		_ = h.saveStock() // the next walk tries again
	}
}

// A tally is what one walk has found.
type tally struct {
	inventory                    // of what is published
	others    []string           // files that are there, but not published
	closed    []*LossError       // what could not be read
	former    map[string]footing // of the folders that had one
}

// takeStock is run, but fails with a LossError unless all that the folder lacks was deleted.
func (w walk) takeStock() error {
	if !w.keepsStock() {
		return w.run()
	}
	began := time.Now()
	had, failed := w.inventory()
	if failed != nil {
		return failed
	}
	found := &tally{inventory: inventory{Footings: map[string]footing{}}, former: map[string]footing{}}
	enter, visit := w.enter, w.visit
	w.enter = func(path string, directory *item, names []string) {
		failed = cmp.Or(failed, found.enter(w.tree, had, directory))
		enter(path, directory, names)
	}
	w.visit = func(e entry) {
		found.visit(e)
		visit(e)
	}
	if err := cmp.Or(w.run(), failed); cannotRead(err) && !errors.Is(err, fs.ErrPermission) { // a folder has failed midway
		return w.noteLoss(lossBy(slashed(w.tree.errand.place()), err))
	} else if err != nil {
		return err
	}
	slices.Sort(found.Files)
	slices.Sort(found.others)
	found.Files = slices.Compact(found.Files) // links lead to some twice
	if loss := w.restock(found, began); loss != nil {
		if errors.Is(loss, fs.ErrNotExist) {
			w.noteAway()
		}
		return loss
	}
	_ = w.saveStock() // a full disk must not keep changes from the copies
	return nil
}

// restock makes what a walk has found the inventory, unless that shows a loss.
func (w walk) restock(found *tally, began time.Time) *LossError {
	s := &w.stock
	s.Lock()
	defer s.Unlock()
	loss := found.judge(w.tree, s.had)
	if began.Before(s.takenAt) {
		return loss
	}
	if s.takenAt, s.loss = began, loss; loss == nil {
		if s.awayFrom = (time.Time{}); !found.equal(s.had) {
			s.had = &inventory{Files: found.Files, Footings: found.Footings}
		}
	}
	return loss
}

func (y *tally) enter(t *tree, had *inventory, directory *item) error {
	place := slashed(directory.place)
	own, err := disk.FootingOf(directory.File)
	_, known := had.Footings[place]
	if counts := place == "." || own.Mount; err == nil && (counts || known) {
		if y.former[place], err = t.footingOf(directory); counts {
			y.Footings[place] = y.former[place]
		}
	}
	return err
}

func (y *tally) visit(e entry) {
	place := slashed(e.place)
	_, private := errors.AsType[LeftOutError](e.err)
	switch {
	case cannotRead(e.err):
		y.closed = append(y.closed, lossBy(place, e.err))
	case e.isDir(), errors.Is(e.err, fs.ErrNotExist), leftOut(path.Base(place)):
	case private:
		y.others = append(y.others, place)
	default:
		y.Files = append(y.Files, place)
	}
}

func (y *tally) judge(t *tree, had *inventory) *LossError {
	for _, loss := range y.closed {
		if had.hasAnyAt(loss.Place) {
			return loss
		}
	}
	others, back := inventory{Files: y.others}, true
	lacks := func(file string) bool { return !y.has(file) && !others.has(file) }
	for _, place := range slices.Sorted(maps.Keys(had.Footings)) {
		now, there := y.former[place]
		if back = back && now.Footing == had.Footings[place].Footing; !there {
			if slices.ContainsFunc(had.under(place), lacks) && !y.hasMoved(had, place) {
				return &LossError{place, Unmounted}
			}
			continue
		}
		if loss := t.judgeFooting(had, place, now, lacks, func() bool { return !y.hasAnyAt(place) && !others.hasAnyAt(place) }); loss != nil {
			return loss
		}
	}
	// A restore brings only names that there were. A new one shows that the member has gone on without the rest.
	if had.Refilling && !back && slices.ContainsFunc(had.Files, lacks) && !slices.ContainsFunc(y.Files, func(file string) bool { return !had.has(file) }) {
		return &LossError{".", Unfilled}
	}
	return nil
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
