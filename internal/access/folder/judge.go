package folder

import (
	"io"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/metadata"
	"lanternwick.org/wick/internal/disk"
)

// published returns the facts of an open file, and ErrHeldBack if visitors may not have it.
func (h *Handler) published(file *item) (facts, error) {
	known := h.memory.get(file.place)
	if known.Stamp != file.stamp {
		err := h.judging.alone(file.errand, file.place, func() (err error) {
			known = h.memory.get(file.place)
			if known.Stamp != file.stamp {
				known, err = h.judge(file)
			}
			return err
		})
		if err != nil {
			return facts{Stamp: file.stamp}, err
		}
	}
	err := h.release(file, &known)
	return known, err
}

// judge works out the facts of a file as it is on the disk.
func (h *Handler) judge(file *item) (known facts, err error) {
	began, settled := time.Now(), file.stamp.Unsettled() == 0
	known.Stamp = file.stamp
	if known.Traces, known.Linked, err = findTraces(file, file, file.stamp.Size); err != nil {
		return known, err
	}
	h.memory.spent(began)
	if settled {
		h.memory.put(file.place, known)
	}
	if settled && file.stamp.Size <= 2*pieceSize { // now it costs next to nothing, and the first list need not wait
		known, _ = h.hash(file, known)
	}
	return known, nil
}

// A search can take tens of megabytes, so the whole router makes one at a time in large files, and two in small ones.
var searchingLarge, searchingSmall = make(chan struct{}, 1), make(chan struct{}, 2)

// findTraces searches a file's content for an author, a place and secret links.
func findTraces(file *item, content io.ReaderAt, size int64) (metadata.Traces, metadata.Sites, error) {
	places := searchingSmall
	if size > alwaysRead {
		places = searchingLarge
	}
	giveBack, err := file.errand.borrow(places)
	if err != nil {
		return metadata.Traces{}, "", err
	}
	defer giveBack()
	watched := &watchedReader{ReaderAt: content}
	traces, linked := metadata.Examine(withoutQuery(file.place), io.NewSectionReader(watched, 0, size))
	return traces, linked, watched.err
}

// A watchedReader keeps its error, since a file in which nothing was found may just not have been read.
type watchedReader struct {
	io.ReaderAt
	err error
}

func (r *watchedReader) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.ReaderAt.ReadAt(p, offset)
	if err != nil && err != io.EOF {
		r.err = err
	}
	return n, err
}

// release returns ErrHeldBack for a file that names an author or a place, unless the member has agreed.
// It returns ErrOwnLink for one that has a secret link to this site, which no agreement covers.
func (h *Handler) release(file *item, known *facts) error {
	if h.hasOwnLink(*known) {
		return ErrOwnLink
	}
	var err error
	if h.allows(file.place, *known, func(sum filelist.Sum) bool {
		if !known.hashed() && err == nil {
			*known, err = h.hash(file, *known)
		}
		return known.Sum == sum
	}) {
		return nil
	} else if err != nil {
		return err
	}
	return ErrHeldBack
}

func (h *Handler) allows(place string, known facts, is func(filelist.Sum) bool) bool {
	if h.hasOwnLink(known) {
		return false
	}
	return h.isClean(known.Traces) || h.Allowed != nil && h.Allowed(slashed(place), known.Stamp.Size, is)
}

// hasOwnLink reports whether a file would give its readers a link that outlasts the revocation of their own.
func (h *Handler) hasOwnLink(known facts) bool {
	return slices.ContainsFunc(h.Addresses, known.Linked.Has)
}

// isClean reports whether a file needs no agreement of its own.
func (h *Handler) isClean(traces metadata.Traces) bool {
	return traces == metadata.Traces{} || h.PenNames != nil && traces.Within(h.PenNames())
}

// hash adds the sum to a file's facts.
func (h *Handler) hash(file *item, known facts) (facts, error) {
	defer h.memory.spent(time.Now())
	settled := known.Stamp.Unsettled() == 0
	var d *digest
	if err := h.readThrough(slashed(file.place), known.Stamp, func() (err error) {
		d, err = h.digest(file, known.Stamp, known.Stamp.Size)
		return err
	}); err != nil {
		return known, err
	} else if d.size != known.Stamp.Size {
		return known, errChanged
	}
	// After a change meanwhile, the hash may be of other bytes than were searched.
	now, _ := disk.StampOf(file.File)
	known.Sum = d.sum
	if settled && now == known.Stamp {
		h.memory.put(file.place, known)
	} else {
		h.memory.put(file.place, facts{Stamp: disk.Stamp{File: known.Stamp.File}}) // to tell the next edit in place from a new file
	}
	return known, nil
}
