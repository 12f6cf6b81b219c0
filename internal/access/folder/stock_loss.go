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

// Copies delete what a list omits. So no list omits files that are out of reach, and that nobody has deleted.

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
	Displaced  Cause = "has been moved or replaced, which a router in a sandbox or a container sees only after a restart"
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

type losses []*LossError

// cover reports whether a place is lost, or lies in one that is.
func (all losses) cover(place string) bool {
	return slices.ContainsFunc(all, func(loss *LossError) bool { return covers(loss.Place, place) })
}

// with adds each loss that is not covered yet.
func (all losses) with(more ...*LossError) losses {
	for _, loss := range more {
		if !all.cover(loss.Place) {
			all = append(slices.Clip(all), loss)
		}
	}
	return all
}

// stalls returns the disks in the folder that do not answer. On the top's own disk, it names the very place.
func (h *Handler) stalls() (stalled losses) {
	for _, place := range h.errands.stalledAt() {
		place = slashed(place)
		h.stock.Lock()
		if had := h.stock.had; had != nil && had.diskOf(place) != "." {
			place = had.diskOf(place)
		}
		h.stock.Unlock()
		stalled = stalled.with(&LossError{place, Stalled})
	}
	return stalled
}

// Losses returns all that was last found to be lost. It does not use the disk.
func (h *Handler) Losses() []*LossError {
	all, s := h.stalls(), &h.stock
	s.Lock()
	defer s.Unlock()
	all = all.with(s.lost...)
	for _, file := range slices.Sorted(maps.Keys(s.unread)) {
		all = append(all, &LossError{file, Failing})
	}
	return all
}

// A misread is a failure to read a file through.
type misread struct {
	err   error
	stamp disk.Stamp
	at    time.Time
}

// misreadRest spares a failing disk, which each list would otherwise have read the same bad block.
const misreadRest = 15 * time.Second

// readThrough reads a file unless that has just failed, and keeps the outcome.
func (h *Handler) readThrough(place string, stamp disk.Stamp, read func() error) error {
	s := &h.stock
	s.Lock()
	last := s.unread[place]
	s.Unlock()
	if last.err != nil && last.stamp == stamp && time.Since(last.at) < misreadRest {
		return last.err
	}
	err := read()
	s.Lock()
	defer s.Unlock()
	if err == nil {
		delete(s.unread, place)
	} else if s.had != nil && cannotRead(err) {
		s.unread[place] = misread{err, stamp, time.Now()}
	}
	return err
}

// footingOf returns that of an open directory.
func (t *tree) footingOf(directory *item) (footing, error) {
	own, err := disk.FootingOf(directory.File)
	f := footing{Footing: own, On: filepath.Join(t.top, directory.place)}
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
	if loss, displaced := errors.AsType[*LossError](err); displaced {
		return h.noteLoss(loss)
	} else if errors.Is(err, fs.ErrNotExist) && len(had.under(place)) > 0 { // some systems remove a mount point with its disk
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
		s.had = new(*had)
		s.had.Footings = maps.Clone(had.Footings)
		s.had.Footings[place] = now
	}
	return nil
}

// noteLoss keeps a loss that was found without a whole walk, and returns it.
func (h *Handler) noteLoss(loss *LossError) error {
	h.stock.Lock()
	defer h.stock.Unlock()
	h.stock.lost = losses{loss}.with(h.stock.lost...)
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
	lost := s.lost.cover(place) && errors.Is(err, fs.ErrNotExist)
	return s.had != nil && (cannotRead(err) || lost) && (s.had.hasAnyAt(place) ||
		lost && s.had.Last != nil && slices.ContainsFunc(s.had.Last.Entries, func(e listedEntry) bool { return e.Further && e.place() == place }))
}

// missesTarget is misses for a name that leads elsewhere in the folder by symbolic links.
func (h *Handler) missesTarget(t *tree, name string) bool {
	if !h.keepsStock() {
		return false
	}
	target := "/" + slashed(t.leadsTo(name))
	return target != name && (h.checkFootings(t, target) != nil || h.misses(target, fs.ErrNotExist))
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
	if errors.Is(err, fs.ErrNotExist) {
		h.noteAway(".")
		return
	}
	s := &h.stock
	s.Lock()
	defer s.Unlock()
	if err == nil {
		maps.DeleteFunc(s.awayFrom, func(place string, _ time.Time) bool { return !s.lost.cover(place) })
	}
}

// noteAway says that the folder, or a disk in it, is not there just now.
func (h *Handler) noteAway(place string) {
	if _, err := h.inventory(); err != nil {
		return
	}
	s := &h.stock
	s.Lock()
	before := s.had
	for inner := range before.Footings {
		if !covers(place, inner) {
			continue
		}
		if s.awayFrom[inner] = cmp.Or(s.awayFrom[inner], time.Now()); !before.Away[inner] && time.Since(s.awayFrom[inner]) >= briefAbsence {
			away := map[string]bool{inner: true}
			maps.Copy(away, s.had.Away)
			s.had = new(*s.had)
			s.had.Away = away
		}
	}
	changed := s.had != before
	s.Unlock()
	if changed {
		_ = h.saveStock() // the next walk tries again
	}
}
