package folder

import (
	"hash/maphash"
	"path"
	"path/filepath"
	"slices"

	"lanternwick.org/wick/internal/access/metadata"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
)

// Nearly all files are as they were at the last scan. Such a file costs a scan one call to the system, and nothing is worked out for it.

// A baseline has the plain files that a scan has found just as the edition has them. It is never changed.
type baseline struct {
	files       map[uint64]struct{} // by a hash of name and stamp
	vector      edition.Vector      // the edition's
	corrections int                 // the memory's
}

var baselineSeed = maphash.MakeSeed()

func baselineKey(directory, name string, stamp disk.Stamp) uint64 {
	type key struct {
		directory, name string
		stamp           disk.Stamp
	}
	return maphash.Comparable(baselineSeed, key{directory, name, stamp})
}

// unchanged takes the files of one baseline out of a scan's walks, and makes the next.
type unchanged struct {
	last, next *baseline
	restamped  map[string]bool       // the names that the edition has changed since, or has otherwise than the folder
	names      map[string][][]string // by directory, in order, for each walk
}

func (h *Handler) newUnchanged(holder *edition.Holder, usable bool) *unchanged {
	u := &unchanged{last: h.baseline.Load(), restamped: map[string]bool{}, names: map[string][][]string{}}
	u.next = &baseline{vector: holder.Edition().Vector(), corrections: h.memory.corrected()}
	if !usable || u.last == nil || u.last.corrections != u.next.corrections || !u.next.vector.Covers(u.last.vector...) {
		u.last = &baseline{vector: u.next.vector}
	}
	u.next.files = make(map[uint64]struct{}, len(u.last.files))
	for p := range holder.Edition().ChangedSince(u.last.vector) {
		u.restamped[p.Name] = true
	}
	for name := range holder.Unmatched(h.Folder) {
		u.restamped[name] = true
	}
	return u
}

// sift returns the other names in a directory.
func (u *unchanged) sift(t *tree, name string, directory *item, names []string) (others []string, _ error) {
	if len(u.last.files) == 0 || slices.ContainsFunc(t.shunned, func(loss *LossError) bool { return path.Dir(loss.Place) == slashed(directory.place) }) {
		return names, nil
	}
	same := make([]string, 0, len(names))
	for i, inner := range names {
		if i%256 == 255 {
			if err := t.errand.giveWay(); err != nil {
				return nil, err
			}
		}
		t.errand.turnToIn(directory.place, inner)
		stamp, err := disk.StampIn(directory.File, inner)
		key := baselineKey(name, inner, stamp)
		if _, known := u.last.files[key]; err == nil && known && (len(u.restamped) == 0 || !u.restamped[name+inner]) {
			same, u.next.files[key] = append(same, inner), struct{}{}
		} else {
			others = append(others, inner)
		}
	}
	u.names[name] = append(u.names[name], same)
	return others, nil
}

func (u *unchanged) has(name string) bool {
	directory, inner := path.Split(name)
	return slices.ContainsFunc(u.names[directory], func(same []string) bool {
		_, found := slices.BinarySearch(same, inner)
		return found
	})
}

// keepBaseline adds the files that were judged afresh, if they need no more work than that while their stamps stay.
func (h *Handler) keepBaseline(s *sight) {
	for _, name := range sortedKeys(s.found) {
		f := s.found[name]
		directory, inner := path.Split(name)
		plain := f.hashed() && f.place == name && f.Traces == metadata.Traces{} && f.Again == 0 && !IsFrontPage(inner)
		if plain && h.memory.get(filepath.FromSlash(name)) == f.facts && !h.isNews(s.holder, edition.Found{Name: name, Content: f.content()}) {
			s.unchanged.next.files[baselineKey(directory, inner, f.Stamp)] = struct{}{}
		}
	}
	h.baseline.Store(s.unchanged.next)
}
