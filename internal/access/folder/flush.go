package folder

import (
	"maps"
	"os"
	"path"
	"path/filepath"
	"sync"
	"time"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
)

// Most programs leave what they write in the system's memory. After a power cut such a file may be empty, cut short,
// gone or as it was before, and that would pass for the member's edit. So no change is stamped before it is on the disk.

// mostFlushedSingly is the number of places beyond which a scan has whole disks written out, which takes one commit for each.
const mostFlushedSingly = 64

// flushes has what is known to be on the disk, of all that the system may not yet have written out by itself.
type flushes struct {
	sync.Mutex
	newest int64                 // each file that was changed until then, in Unix nanoseconds
	stamps map[string]disk.Stamp // and these, by place
}

func isLately(changed int64) bool { return time.Since(time.Unix(0, changed)) < writtenOut }

// awaits reports whether a file may be only in memory. One that was made anew with the same bytes is no news, and can come back empty all the same.
func (f *flushes) awaits(place string, stamp disk.Stamp) bool {
	if !isLately(stamp.Changed) {
		return false
	}
	f.Lock()
	defer f.Unlock()
	return stamp.Changed > f.newest && f.stamps[place] != stamp
}

// note takes places that have been written out. If that was done for whole disks, it covers all that is as old.
func (f *flushes) note(places map[string]disk.Stamp, whole bool) {
	f.Lock()
	defer f.Unlock()
	stamps := maps.Clone(places)
	for place, stamp := range f.stamps {
		if _, again := stamps[place]; !again {
			stamps[place] = stamp
		}
	}
	for _, stamp := range places {
		if whole {
			f.newest = max(f.newest, min(stamp.Changed, time.Now().UnixNano()))
		}
	}
	maps.DeleteFunc(stamps, func(_ string, stamp disk.Stamp) bool { return stamp.Changed <= f.newest || !isLately(stamp.Changed) })
	f.stamps = stamps
}

// flush writes out what a scan has found changed. It passes over errors: a disk that is read-only or of another
// machine has nothing to write, and one that fails is found by the next reading.
func (t *tree) flush(s *sight) {
	places := s.changedPlaces(t.host)
	flush := func(place string, write func(*os.File) error) (err error) {
		file, err := t.open(filepath.FromSlash(place))
		if err == nil {
			t.errand.aside(elsewhere, func() { err = write(file.File) }) // a large file takes long, which is no stall
			file.Close()
		}
		if err == nil && t.host.flushed != nil {
			t.host.flushed(place)
		}
		return err
	}
	disks := map[string]bool{}
	for place := range places {
		disks[s.records.placeOf(place)] = true
	}
	whole := len(disks) == max(1, len(s.records.places))
	defer func() { t.host.flushes.note(places, whole) }()
	for top := range disks {
		if len(places) > mostFlushedSingly && flush(top, disk.SyncAll) == nil {
			continue
		}
		whole = false
		for place := range places {
			if s.records.placeOf(place) == top {
				_ = flush(place, (*os.File).Sync)
			}
		}
	}
}

// changedPlaces returns the files that are news or have been written again, with their stamps, and the directories in which a name has come or gone.
func (s *sight) changedPlaces(h *Handler) map[string]disk.Stamp {
	places := map[string]disk.Stamp{}
	add := func(name string, content edition.Content, stamp disk.Stamp) {
		place, isNews := s.placeOf(name), h.isNews(s.holder, h.asKnown(s.holder, edition.Found{Name: name, Content: content}))
		if isRewritten := content.IsFile() && h.flushes.awaits(place, stamp); !isNews && !isRewritten || s.trustAt(name) == away {
			return
		}
		places[path.Dir(path.Clean(place))] = disk.Stamp{}
		if content.IsFile() {
			places[place] = stamp
		}
	}
	for name, f := range s.found {
		add(name, f.content(), f.Stamp)
	}
	for _, name := range s.missing {
		add(name, edition.Content{}, disk.Stamp{})
	}
	return places
}
