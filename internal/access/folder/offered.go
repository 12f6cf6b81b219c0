package folder

import (
	"context"
	"iter"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
)

// Paths gives the escaped paths of the folder's files and directories, and their sizes. A visitor may yet be refused some.
func (h *Handler) Paths(ctx context.Context) iter.Seq2[string, int64] {
	return func(yield func(string, int64) bool) {
		if h.Copy == nil {
			_ = h.Glance(ctx) // if it fails, so do the requests
		}
		if !yield("/", 0) {
			return
		}
		for name, content := range h.site().Holder().Edition().List(h.Folder) {
			if !yield("/"+filelist.Escape(name), content.Size) {
				return
			}
		}
	}
}

// Changes returns what differs whenever the Paths, or what lies at them, have been seen to.
func (h *Handler) Changes() edition.Vector { return h.site().Holder().Edition().Vector() }
