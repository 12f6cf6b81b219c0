package folder

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
)

// An inventory is what a folder had when each part of it was last found whole. It is replaced, and never changed.
// Its places have slashes, and the top is ".".
type inventory struct {
	Files []string // in order
	// Footings are those of the top, and of each folder in it where a disk is mounted.
	Footings map[string]footing
	// Away has those of them that have been away for a while, so that what appears there may be only a start.
	Away map[string]bool
	// Last is nil until a list has been made.
	Last *lastList
	// Longest is shared with the next inventory until a list adds to it.
	Longest longest
}

// A footing is a folder's own, with the path at which its disk is mounted.
type footing struct {
	disk.Footing
	On     string
	Newest int64 // when a file on that disk last changed
}

func (v *inventory) has(file string) bool {
	_, found := slices.BinarySearch(v.Files, file)
	return found
}

// under returns the files in a folder, at any depth.
func (v *inventory) under(place string) []string {
	if place == "." {
		return v.Files
	}
	from, _ := slices.BinarySearch(v.Files, place+"/")
	to, _ := slices.BinarySearch(v.Files, place+"0") // the byte after a slash
	return v.Files[from:to]
}

func (v *inventory) hasAnyAt(place string) bool { return v.has(place) || len(v.under(place)) > 0 }

func (v *inventory) equal(other *inventory) bool {
	return maps.Equal(v.Away, other.Away) && maps.Equal(v.Footings, other.Footings) && slices.Equal(v.Files, other.Files)
}

// diskOf returns the place of the footing that another lies on.
func (v *inventory) diskOf(place string) string {
	for ; place != "." && place != "/"; place = path.Dir(place) {
		if _, found := v.Footings[place]; found {
			return place
		}
	}
	return "."
}

// covers reports whether a place is a folder or lies in it.
func covers(folder, place string) bool {
	return folder == "." || place == folder || strings.HasPrefix(place, folder+"/")
}

// stock is what a Handler knows of its folder's past.
type stock struct {
	sync.Mutex
	had       *inventory           // nil until it has been read
	takenAt   time.Time            // when the last walk that counts began
	lost      losses               // what was last found
	unread    map[string]misread   // files whose content gave an error when it was last hashed
	awayFrom  map[string]time.Time // since when each footing has been seen to be away
	unwatched map[string]bool      // the footings that have not been found whole since the router started
	refills   map[string]refill    // of the footings that are Unfilled
	mending   bool                 // the last walk met a mending that is unfinished

	saver disk.Saver
	saved atomic.Pointer[inventory]
}

// keepsStock is false for a copy, which has its own record, and for one file, which cannot be taken for empty.
func (h *Handler) keepsStock() bool { return h.Stock != "" && h.Copy == nil && !h.OneFile }

// inventory reads the stock's file at the first call. A damaged one counts as empty.
func (h *Handler) inventory() (*inventory, error) {
	s := &h.stock
	s.Lock()
	defer s.Unlock()
	if s.had == nil {
		data, err := os.ReadFile(h.Stock)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if s.had = (&inventory{}); gob.NewDecoder(bytes.NewReader(data)).Decode(s.had) != nil || !slices.IsSorted(s.had.Files) {
			s.had = &inventory{}
		}
		s.saved.Store(s.had)
		s.unread, s.awayFrom, s.unwatched, s.refills = map[string]misread{}, map[string]time.Time{}, map[string]bool{}, map[string]refill{}
		for place := range s.had.Footings {
			s.unwatched[place] = true
		}
	}
	return s.had, nil
}

// saveStock writes the inventory if that has changed. After a failure, the next call tries again.
// It waits only briefly, since that disk may hang while the folder's is sound.
func (h *Handler) saveStock() error { return h.stock.saver.Save(h.writeStock) }

func (h *Handler) writeStock() error {
	s := &h.stock
	had, err := h.inventory()
	if err != nil || had == s.saved.Load() || giveWay(h.Stop) != nil { // no trace may stay of what is no longer published
		return err
	}
	var data bytes.Buffer
	_ = gob.NewEncoder(&data).Encode(had) // a buffer cannot fail
	if err = disk.MakeDir(filepath.Dir(h.Stock)); err == nil {
		err = home.WriteFile(h.Stock, data.Bytes())
	}
	if err == nil {
		s.saved.Store(had)
	}
	return err
}

// Confirm takes the folder as it is now for what its member wants. It reports whether anything had been taken for lost.
func (h *Handler) Confirm() (wasLost bool, _ error) {
	if stalled := h.stalls(); len(stalled) > 0 {
		return false, stalled[0]
	}
	_, err := h.Survey(nil)
	if _, lost := errors.AsType[*LossError](err); !lost {
		return false, err
	}
	s := &h.stock
	s.Lock()
	for _, loss := range s.lost {
		if !loss.Confirmable() {
			s.Unlock()
			return false, loss
		}
	}
	s.had, s.takenAt, s.lost = &inventory{Longest: s.had.Longest}, time.Now(), nil
	s.Unlock()
	if _, err := h.Survey(nil); err != nil {
		return true, err
	}
	return true, s.saver.Finish(h.writeStock)
}
