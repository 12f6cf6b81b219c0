package folder

import (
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
	if len(entries) == 0 || entries[0].At == 0 {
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

// excuseMoves believes the files that have come from another name in the site, since those keep their dates too.
func (h *Handler) excuseMoves(e edition.Edition, found []edition.Found) {
	if !slices.ContainsFunc(found, func(f edition.Found) bool { return f.Restored }) {
		return
	}
	left := map[edition.Content]bool{}
	for _, f := range found {
		if was := e.At(h.pathOf(f.Name)).Kept(); was != f.Content {
			left[was] = true
		}
	}
	for i, f := range found {
		found[i].Restored = f.Restored && !left[f.Content]
	}
}
