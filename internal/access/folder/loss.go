package folder

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"lanternwick.org/wick/internal/disk"
)

// A LossError says that published files are out of reach, and not because they were deleted.
type LossError struct {
	Place string // from the top, with slashes; the top is "."
	Cause Cause
}

// A Cause is worded to follow a path.
type Cause string

// The causes of a loss.
const (
	Missing    Cause = "is missing"
	Unmounted  Cause = "was on a disk that is not mounted now"
	Displaced  Cause = "has been moved or replaced, which a router in a sandbox or a container sees only after a restart"
	Emptied    Cause = "is empty, as it is when its disk is missing"
	Unreadable Cause = "can no longer be read"
	Failing    Cause = "cannot be read, since its disk or share gives errors"
	Stalled    Cause = "cannot be read, since its disk or share does not answer"
	Unfilled   Cause = "has been replaced, and may still be filling"
)

func (e *LossError) Error() string { return e.Place + " " + string(e.Cause) }

// Is has a disk that is away count as a missing folder.
func (e *LossError) Is(target error) bool {
	return target == fs.ErrNotExist && slices.Contains([]Cause{Missing, Unmounted, Displaced, Emptied}, e.Cause)
}

// Confirmable reports whether the folder could be scanned without what it has lost. A faulty disk must first be unmounted.
func (e *LossError) Confirmable() bool {
	return slices.Contains([]Cause{Unmounted, Emptied, Unfilled}, e.Cause) || e.Cause == Unreadable && e.Place != "."
}

// lossBy returns the loss at a place that has given an error.
func lossBy(place string, err error) *LossError {
	switch loss, is := errors.AsType[*LossError](err); {
	case is:
		return &LossError{place, loss.Cause}
	case errors.Is(err, errStalled):
		return &LossError{place, Stalled}
	case errors.Is(err, fs.ErrPermission):
		return &LossError{place, Unreadable}
	case isFault(err):
		return &LossError{place, Failing}
	case place == ".":
		return &LossError{place, Missing}
	}
	return &LossError{place, Unmounted} // some systems remove a mount point with its disk
}

// cannotRead reports whether the system has refused or failed to read something that may well be there.
func cannotRead(err error) bool {
	_, system := errors.AsType[syscall.Errno](err)
	return system && isFault(err)
}

type losses []*LossError

// covers reports whether a place is a folder or lies in it.
func covers(folder, place string) bool {
	return folder == "." || place == folder || strings.HasPrefix(place, folder) && place[len(folder)] == '/'
}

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
		if on := h.recorded(h.site().Holder()).placeOf(place); on != "." {
			place = on
		}
		stalled = stalled.with(&LossError{place, Stalled})
	}
	return stalled
}

// Away returns all that was last found to be out of reach. It does not use the disk.
func (h *Handler) Away() []*LossError {
	all, w := h.stalls(), &h.watch
	w.Lock()
	defer w.Unlock()
	for _, place := range slices.Sorted(maps.Keys(w.places)) {
		if cause := w.places[place].cause; cause != "" {
			all = all.with(&LossError{place, cause})
		}
	}
	unread := slices.Clone(w.unread)
	for _, file := range slices.Sorted(maps.Keys(w.misreads)) {
		unread = append(unread, &LossError{file, Failing})
	}
	return append(all, slices.DeleteFunc(unread, func(loss *LossError) bool { return all.cover(loss.Place) })...)
}

// A misread is a failure to read a file through.
type misread struct {
	err   error
	stamp disk.Stamp
	at    time.Time
}

// misreadRest spares a failing disk, which each scan would otherwise have read the same bad block.
const misreadRest = 15 * time.Second

func (h *Handler) misreadAt(place string) misread {
	h.watch.Lock()
	defer h.watch.Unlock()
	return h.watch.misreads[place]
}

// readThrough reads a file unless that has just failed, and keeps the outcome.
func (h *Handler) readThrough(place string, stamp disk.Stamp, read func() error) error {
	if last := h.misreadAt(place); last.err != nil && last.stamp == stamp && time.Since(last.at) < misreadRest {
		return last.err
	}
	err, w := read(), &h.watch
	w.Lock()
	defer w.Unlock()
	if err == nil {
		delete(w.misreads, place)
	} else if cannotRead(err) {
		if w.misreads == nil {
			w.misreads = map[string]misread{}
		}
		w.misreads[place] = misread{err, stamp, time.Now()}
	}
	return err
}
