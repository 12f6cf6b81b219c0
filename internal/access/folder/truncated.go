package folder

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternwick.org/wick/internal/core/edition"
)

// A restore that breaks off leaves a truncated file, whose content is new although nobody has written it. So where a missing
// file would be in doubt, a shorter one counts as missing too, until another holder has shown that it ends otherwise.
// If no holder has the longer version, there is nothing better to keep, just as at a site without followers.
const (
	// copyBlock divides the size of each write by the usual programs that copy, also if it is of an earlier version.
	copyBlock = 512
	// comparedEnd is how much of a shorter file is compared.
	comparedEnd  = 4 << 10
	compareWait  = 5 * time.Second
	mostCompared = 16 // at a time
)

// A shortening is a file that is shorter than the site's.
type shortening struct {
	name       string
	site, disk edition.Content
}

// mayBeTruncated does not use the disk.
func (h *Handler) mayBeTruncated(e edition.Edition, f edition.Found) (shortening, bool) {
	s := shortening{f.Name, e.At(h.pathOf(f.Name)).Kept(), f.Content}
	if !s.disk.IsFile() || !s.site.IsFile() || s.disk.Size >= s.site.Size {
		return s, false
	}
	edited, _ := h.shortenings.Load(s)
	return s, h.mayBeOfAnyVersion(s) || edited != true && s.site.Kind == edition.File && h.site().Followed()
}

// mayBeOfAnyVersion reports whether a file may be the start of an earlier version, so that to compare it with the site's shows nothing.
func (h *Handler) mayBeOfAnyVersion(s shortening) bool {
	_, rebuilt := h.rebuilt.Load(s)
	return s.disk.Size%copyBlock == 0 && (!rebuilt || s.disk.Size == 0)
}

// hasNewWork reports whether some file of the site has a content that it never had, and that no copying would have broken off at.
func (h *Handler) hasNewWork(e edition.Edition, found []edition.Found) bool {
	return slices.ContainsFunc(found, func(f edition.Found) bool {
		entries := e.At(h.pathOf(f.Name))
		return f.Content.Kind == edition.File && f.Content.Size%copyBlock != 0 && entries.Kept().Kind == edition.File && entries.Kept() != f.Content && !entries.LeftBehind(f.Content)
	})
}

// omitTruncated takes the files that may be truncated for missing. It reports whether it has compared all that it can.
func (h *Handler) omitTruncated(s *sight, r *report) bool {
	e := s.holder.Edition()
	inDoubt := func(e edition.Edition, name string) bool {
		_, sure := e.At(h.pathOf(name)).Sure()
		return !sure
	}
	after := func(scan edition.Scan) edition.Edition {
		trial := *s.holder
		trial.Scan(scan)
		return trial.Edition()
	}
	hasLost := sync.OnceValue(func() bool {
		judged := after(r.Scan)
		return slices.ContainsFunc(r.Found, func(f edition.Found) bool { return inDoubt(judged, f.Name) && !inDoubt(e, f.Name) })
	})
	without, suspects := r.Scan, map[int]shortening{}
	without.Found = slices.Clone(r.Found)
	for i, f := range r.Found {
		if short, may := h.mayBeTruncated(e, f); may && (r.Replaced || inDoubt(e, f.Name) || r.Unwatched && hasLost()) {
			without.Found[i].Content, suspects[i] = edition.Content{}, short
		}
	}
	if len(suspects) == 0 {
		return true
	}
	if !hasLost() && h.hasNewWork(e, r.Found) { // a restore that breaks off brings nothing new, and seldom reaches its last file
		for _, short := range suspects {
			if !inDoubt(e, short.name) {
				h.rebuilt.Store(short, true)
			}
		}
	}
	judged := after(without)
	maps.DeleteFunc(suspects, func(_ int, short shortening) bool { return !inDoubt(judged, short.name) }) // the place was rebuilt
	finished := h.compareEnds(s, slices.Collect(maps.Values(suspects)))
	for i := range suspects {
		if _, may := h.mayBeTruncated(e, r.Found[i]); may {
			r.Found[i].Content = edition.Content{}
		}
	}
	return finished
}

// compareEnds reports whether another try just now would learn nothing more.
func (h *Handler) compareEnds(s *sight, all []shortening) bool {
	ctx, cancel := context.WithTimeout(context.Background(), compareWait)
	defer cancel()
	var learned atomic.Bool
	var work errgroup.Group
	work.SetLimit(mostCompared)
	for _, short := range all {
		if _, known := h.shortenings.Load(short); !known && !h.mayBeOfAnyVersion(short) && ctx.Err() == nil {
			work.Go(func() error {
				same, err := h.endsAlike(ctx, s.placeOf(short.name), short)
				if err == nil {
					h.shortenings.Store(short, !same)
					learned.Store(true)
				}
				return err
			})
		}
	}
	_ = work.Wait() // the next scan tries again
	return !learned.Load() || ctx.Err() == nil
}

func (h *Handler) endsAlike(ctx context.Context, place string, short shortening) (bool, error) {
	size := min(short.disk.Size, comparedEnd)
	from, theirs := short.disk.Size-size, make([]byte, size)
	stream, err := h.site().Relay(ctx, entryOf(short.name, short.site), from, size)
	if errors.Is(err, ErrNobodyHas) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer stream.Close()
	if _, err := io.ReadFull(stream, theirs); err != nil {
		return false, err
	}
	return goThrough(h, func(t *tree) (bool, error) {
		file, err := t.open(filepath.FromSlash(place))
		if err != nil {
			return false, err
		}
		defer file.Close()
		ours := make([]byte, size)
		_, err = file.ReadAt(ours, from)
		return bytes.Equal(ours, theirs), err
	})
}
