package folder

import (
	"io"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/metadata"
	"lanternwick.org/wick/internal/disk"
)

// published returns the facts of an open file, and ErrHeldBack if visitors may not have it.
func (h *Handler) published(file *item) (facts, error) {
	known := h.memory.get(file.place)
	if known.Stamp != file.stamp && h.Copy != nil {
		known = facts{Stamp: file.stamp, Sum: h.Copy.SumAt(slashed(file.place), file.stamp)}
		if known.hashed() && file.stamp.Unsettled() == 0 {
			h.memory.put(file.place, known)
		}
	} else if known.Stamp != file.stamp {
		began, settled := time.Now(), file.stamp.Unsettled() == 0
		content := &watchedReader{ReaderAt: file}
		known = facts{Stamp: file.stamp, Traces: metadata.Find(file.place, io.NewSectionReader(content, 0, file.stamp.Size))}
		if content.err != nil {
			return known, content.err
		}
		if h.memory.spent(began); settled {
			h.memory.put(file.place, known)
		}
		if settled && file.stamp.Size <= 2*pieceSize { // now it costs next to nothing, and the first list need not wait
			known, _ = h.hash(file, known)
		}
	}
	err := h.release(file, &known)
	return known, err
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
func (h *Handler) release(file *item, known *facts) error {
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
	if h.Copy != nil {
		return ErrNotCopied
	}
	return ErrHeldBack
}

func (h *Handler) allows(place string, known facts, is func(filelist.Sum) bool) bool {
	if h.Copy != nil {
		return h.Copy.Has(slashed(place), known.Stamp.Size, is)
	}
	return known.Traces == metadata.Traces{} || h.inherits(known.Stamp) || h.Allowed != nil && h.Allowed(slashed(place), known.Stamp.Size, is)
}

// inherits also takes a change in the future for an old one, as on a board that starts with its clock behind.
func (h *Handler) inherits(stamp disk.Stamp) bool {
	before := h.inheritBefore.Load()
	return before != 0 && (stamp.Changed < before || stamp.Changed > time.Now().Add(time.Minute).UnixNano())
}

// hash adds the sum to a file's facts.
func (h *Handler) hash(file *item, known facts) (facts, error) {
	defer h.memory.spent(time.Now())
	settled := known.Stamp.Unsettled() == 0
	d, err := h.digest(file, known.Stamp, known.Stamp.Size)
	if err != nil {
		return known, err
	} else if d.size != known.Stamp.Size {
		return known, errChanged
	}
	if known.Sum = d.sum; settled {
		h.memory.put(file.place, known)
	}
	return known, nil
}
