package folder

import (
	"path/filepath"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
)

// An undo is written after the version that it replaces. A backup's file keeps its date from before. See journal/bugs/restore-in-place-passes-for-edits.md.
const (
	// longestSave is how long a program may take from writing a file to giving it its name.
	longestSave = time.Second
	// longestStamping is how long before a change is stamped the next one may have been written.
	longestStamping = time.Minute
)

// isBackdated reports whether a file is dated before the state that the edition has for its name.
func (h *Handler) isBackdated(entries edition.Entries, stamp disk.Stamp) bool {
	if len(entries) == 0 || entries[0].At == 0 || stamp.Modified == 0 {
		return false
	}
	before := time.UnixMilli(entries[0].At).Add(-h.site().ClockOffset()).Sub(time.Unix(0, stamp.Modified))
	return before > 0 && time.Duration(stamp.Changed-stamp.Modified) > longestSave || before > longestStamping && entries[0].Content.Kind != edition.Unhashed
}

// mayBeRestored reports whether it takes a file's hash to tell.
func (h *Handler) mayBeRestored(e edition.Edition, name string, f *finding) bool {
	entries := e.At(h.pathOf(name))
	return h.isBackdated(entries, f.Stamp) && len(entries[0].Earlier) > 0 && !mayBe(f.content(), entries.Kept())
}

// foundAs returns the state of a path, which is Restored if it has gone back to an earlier content with an earlier date.
func (h *Handler) foundAs(e edition.Edition, name string, content edition.Content, stamp disk.Stamp) edition.Found {
	found := edition.Found{Name: name, Content: content}
	if content.Kind != edition.File {
		return found
	}
	if entries := e.At(h.pathOf(name)); entries.LeftBehind(content) {
		short, _ := content.Short()
		returns := entries[0].Content.Kind != edition.File && slices.Index(entries[0].Earlier, short) == 0 // it was only away, or held back
		found.Restored = !returns && h.isBackdated(entries, stamp)
	}
	return found
}

// excuseMoves believes the files that have come from another name in the folder, since those keep their dates too.
// That is the very file, as with an editor's backup, or a copy of one that the site still has.
func (h *Handler) excuseMoves(s *sight, found []edition.Found) {
	suspects, changed := map[edition.Content][]int{}, map[string]bool{}
	e := s.holder.Edition()
	for i, f := range found {
		if f.Restored {
			suspects[f.Content] = append(suspects[f.Content], i)
			found[i].Restored = !h.memory.layElsewhere(filepath.FromSlash(s.placeOf(f.Name)), s.found[f.Name].Stamp)
		}
	}
	if len(suspects) == 0 {
		return
	}
	for _, f := range found {
		changed[f.Name] = !e.At(h.pathOf(f.Name)).Is(f.Content)
	}
	for name, content := range e.Present(h.pathOf("")) {
		for _, i := range suspects[content] {
			from, to := h.memory.get(filepath.FromSlash(name)).Stamp, s.found[found[i].Name].Stamp
			if keptByRename(from) == keptByRename(to) || !changed[name] && from.Modified == to.Modified {
				found[i].Restored = false
			}
		}
	}
}

// mostFormer bounds the memory of former places.
const mostFormer = 50_000

// noteFormer is told of a file that is not published at a place, or no longer lies there. It runs under the lock.
func (m *memory) noteFormer(place string, stamp disk.Stamp) {
	if m.former == nil || len(m.former) >= mostFormer {
		m.former = map[disk.Stamp]string{}
	}
	if other, known := m.former[keptByRename(stamp)]; known && other != place {
		place = ""
	}
	m.former[keptByRename(stamp)] = place
}

func (m *memory) noteLeftOut(place string, stamp disk.Stamp) {
	m.Lock()
	defer m.Unlock()
	m.noteFormer(place, stamp)
}

func (m *memory) layElsewhere(place string, stamp disk.Stamp) bool {
	m.Lock()
	defer m.Unlock()
	other, known := m.former[keptByRename(stamp)]
	return known && other != place
}
