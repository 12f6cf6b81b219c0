package folder

import (
	"context"
	"hash/maphash"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

// A version is one content of an open file. Its reader gives those bytes or an error, never a mixture of two versions.
//
// Each piece is checked against the digest. A large file has no pieces at first, and its stamp vouches for it.
// If the stamp changes, the file is read again to see whether the promised bytes did.
type version struct {
	digest // of a large file, only the size and perhaps the sum
	host   *Handler
	source *item
	stamp  disk.Stamp
	given  map[int64]uint64 // while there is no sum, the checksum of each piece that was read
	piece  []byte           // the one that was read last
	at     int64            // its offset
	err    error
}

// version returns a file's present content, unless that is held back. It waits only so long for a large file's sum.
func (h *Handler) version(ctx context.Context, file *item, patience time.Duration) (*version, error) {
	v := &version{host: h, source: file, stamp: file.stamp, at: -1}
	if file.stamp.Size <= large {
		return v, v.read(file.stamp.Size)
	}
	file.errand.sleep(file.stamp.Unsettled())
	known, err := h.published(file)
	if err != nil {
		return nil, err
	}
	v.size, v.sum = file.stamp.Size, known.Sum
	if !known.hashed() {
		job := h.hashLater(file.place)
		ctx, cancel := context.WithDeadline(ctx, job.dueBy(patience))
		defer cancel()
		known = job.await(ctx, file.errand)
		if known.Stamp == file.stamp {
			v.sum = known.Sum
		}
	}
	if v.sum == (filelist.Sum{}) {
		v.given = map[int64]uint64{}
	}
	return v, nil
}

// read takes the version's digest, and judges the very bytes that it stands for.
func (v *version) read(size int64) error {
	h, place := v.host, v.source.place
	settled := v.stamp.Unsettled() == 0
	d, err := h.digest(v.source, v.stamp, size)
	if err != nil {
		return err
	}
	v.digest = *d
	if h.Copy != nil { // the first holder has judged them
		return nil
	}
	known := h.memory.get(place)
	if known.Sum != d.sum {
		if known.hashed() && known.Stamp == v.stamp && d.size == v.stamp.Size {
			h.memory.recheck(place, d.sum, time.Time{})
		}
		if known, err = v.judge(); err != nil {
			return err
		}
	}
	known.Stamp = v.stamp
	if settled && d.size == v.stamp.Size {
		h.memory.put(place, known)
	}
	known.Stamp.Size = d.size
	return h.release(v.source, &known)
}

// judge returns the facts of the version's bytes, without a stamp. A crowd has them worked out once.
func (v *version) judge() (known facts, err error) {
	h, file := v.host, v.source
	err = h.judging.alone(file.errand, file.place, func() (err error) {
		known = h.memory.get(file.place)
		if known.Sum == v.sum {
			return nil
		}
		known = facts{Stamp: disk.Stamp{File: known.Stamp.File}, Sum: v.sum}
		if known.Traces, known.Linked, err = findTraces(file, v, v.size); err == nil {
			h.memory.put(file.place, known)
		}
		return err
	})
	return known, err
}

// ReadAt implements io.ReaderAt for one goroutine, within the version's size.
func (v *version) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		next := offset + int64(n)
		if err := v.load(next - next%pieceSize); err != nil {
			return n, err
		}
		n += copy(p[n:], v.piece[next-v.at:])
	}
	return n, nil
}

func (v *version) load(at int64) error {
	if at == v.at || v.err != nil {
		return v.err
	}
	if v.piece == nil {
		v.piece = make([]byte, min(v.size, pieceSize))
	}
	v.piece, v.at = v.piece[:min(v.size-at, pieceSize)], -1
	if _, err := v.source.ReadAt(v.piece, at); err != nil || !v.intact(at/pieceSize) {
		v.host.digests.forget(reading{v.source.place, v.stamp, v.size})
		v.err = errChanged
		if v.host.Copy != nil {
			v.host.Copy.Recheck(v.source.place)
		}
		return v.err
	}
	v.at = at
	return nil
}

func (v *version) intact(index int64) bool {
	if v.pieces == nil {
		now, err := disk.StampOf(v.source.File)
		if now.Links != v.stamp.Links { // a new release took its name, which counts as a change but is none to its bytes
			v.stamp.Links, v.stamp.Changed = now.Links, now.Changed
		}
		if err != nil || now != v.stamp && !v.survives(now) {
			return false
		}
	}
	if v.pieces != nil {
		return maphash.Bytes(pieceSeed, v.piece) == v.pieces[index]
	}
	if v.given != nil {
		v.given[index] = maphash.Bytes(pieceSeed, v.piece)
	}
	return true
}

// survives reports whether the file still has all that was promised or given. If so, its pieces vouch from now on.
func (v *version) survives(now disk.Stamp) bool {
	again := &version{host: v.host, source: v.source, stamp: now, at: -1}
	if again.read(v.size) != nil || again.size != v.size || v.given == nil && again.sum != v.sum {
		return false
	}
	for index, checksum := range v.given {
		if again.pieces[index] != checksum {
			return false
		}
	}
	v.pieces, v.stamp, v.given = again.pieces, now, nil
	return true
}
