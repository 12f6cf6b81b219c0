package folder

import (
	"os"
	"path"
	"path/filepath"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
)

// Most programs leave what they write in the system's memory. After a power cut such a file may be empty, cut short,
// gone or as it was before, and that would pass for the member's edit. So no change is stamped before it is on the disk.

// mostFlushedSingly is the number of places beyond which a scan has whole disks written out, which takes one commit for each.
const mostFlushedSingly = 64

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
	for top := range disks {
		if len(places) > mostFlushedSingly && flush(top, disk.SyncAll) == nil {
			continue
		}
		for place := range places {
			if s.records.placeOf(place) == top {
				_ = flush(place, (*os.File).Sync)
			}
		}
	}
}

// changedPlaces returns those of the files that are news, and of the directories in which a name has come or gone.
func (s *sight) changedPlaces(h *Handler) map[string]bool {
	places := map[string]bool{}
	add := func(name string, content edition.Content) {
		if s.trustAt(name) == away || !h.isNews(s.holder, h.asKnown(s.holder, edition.Found{Name: name, Content: content})) {
			return
		}
		place := s.placeOf(name)
		places[path.Dir(path.Clean(place))] = true
		if content.IsFile() {
			places[place] = true
		}
	}
	for name, f := range s.found {
		add(name, f.content())
	}
	for _, name := range s.missing {
		add(name, edition.Content{})
	}
	return places
}
