package folder

import (
	"path/filepath"
	"time"

	"lanternwick.org/wick/internal/core/edition"
)

// Some backup programs write all files first, and date them afterwards. Until then each passes for an undo.

// longestRestore is for how long an undo's date is watched.
const longestRestore = 24 * time.Hour

// An undo is a file that has gone back to an earlier content with a new date.
type undo struct {
	place    string
	file     uint64
	content  edition.Content
	replaced edition.Entries
	at       time.Time
}

// noteUndos is told what a scan is about to stamp.
func (h *Handler) noteUndos(s *sight, found []edition.Found) {
	for _, f := range found {
		entries, seen := s.holder.Edition().At(h.pathOf(f.Name)), s.found[f.Name]
		if f.Content.Kind == edition.File && entries.Kept().Kind == edition.File && entries.LeftBehind(f.Content) && !h.isBackdated(entries, seen.Stamp) {
			if h.undos == nil {
				h.undos = map[string]undo{}
			}
			h.undos[f.Name] = undo{filepath.FromSlash(seen.place), seen.Stamp.File, f.Content, entries, s.began}
		}
	}
}

// reviewUndos follows each scan, and doubts those that have since been given an old date.
func (h *Handler) reviewUndos() {
	restored := map[string]undo{}
	for name, u := range h.undos {
		if now := h.memory.get(u.place); now.Sum == u.content.Sum && now.Stamp.File == u.file && h.isBackdated(u.replaced, now.Stamp) {
			restored[name] = u
		} else if time.Since(u.at) < longestRestore {
			continue
		}
		delete(h.undos, name)
	}
	if len(restored) == 0 {
		return
	}
	h.site().Change(func(holder *edition.Holder) {
		for _, name := range sortedKeys(restored) {
			if u, p := restored[name], h.pathOf(name); holder.First() && holder.Edition().At(p).Is(u.content) {
				holder.Reconsider(p, u.replaced.Kept())
			}
		}
	})
}
