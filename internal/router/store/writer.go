package store

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/route"
)

const (
	maxBatch = 8192
	// Between two fsyncs. It makes a catch-up a few large writes, and costs a
	// lone claim nothing.
	restAfterSync    = 50 * time.Millisecond
	restAfterFailure = time.Second
)

// writer is the store's goroutine.
type writer struct {
	*File
	hasHeader bool
}

// write is one record on its way to a cell.
type write struct {
	key    int
	record *route.Record
	to     position
}

func (w *writer) run() {
	defer close(w.closed)
	for more := false; ; {
		if !more {
			select {
			case <-w.work:
			case <-w.closing:
			}
		}
		rest := restAfterSync
		if more = w.flush(); w.Err() != nil {
			rest = restAfterFailure
		}
		select {
		case <-time.After(rest):
		case <-w.closing:
			for w.flush() && w.Err() == nil {
				continue
			}
			return
		}
	}
}

// flush makes one batch durable, or as much of it as the disk takes, and
// reports whether records are left.
func (w *writer) flush() (more bool) {
	batch := w.takeBatch()
	if len(batch) == 0 {
		return false
	}
	written, err := w.write(batch)
	if written > 0 {
		// After a failed fsync nothing is known of these cells, so they are written again.
		if syncErr := w.disk.Sync(); syncErr != nil {
			written, err = 0, syncErr
		}
	}
	more = w.finishBatch(batch, written, err)
	if written > 0 && w.durable != nil {
		w.durable()
	}
	return more
}

// takeBatch gives free cells to unwritten records, in the order of the file.
// Blocks that already have a cell go first: on a full disk each frees another.
func (w *writer) takeBatch() []write {
	w.mu.Lock()
	defer w.mu.Unlock()
	batch := make([]write, 0, min(len(w.unwritten), maxBatch))
	for _, replacing := range [...]bool{true, false} {
		for key, record := range w.unwritten {
			if len(batch) == maxBatch {
				break
			}
			if replacing == (key < len(w.positions) && w.positions[key] != 0) {
				batch = append(batch, write{key: key, record: record, to: w.takeCell()})
			}
		}
	}
	slices.SortFunc(batch, func(a, b write) int { return cmp.Compare(a.to, b.to) })
	return batch
}

func (w *writer) takeCell() position {
	if last := len(w.free) - 1; last >= 0 {
		p := w.free[last]
		w.free = w.free[:last]
		return p
	}
	w.end++
	return w.end
}

// write returns how many of the batch's first records it wrote.
func (w *writer) write(batch []write) (written int, err error) {
	if !w.hasHeader {
		if _, err := w.disk.WriteAt(header(), 0); err != nil {
			return 0, err
		}
		if err := w.disk.Sync(); err != nil {
			return 0, err
		}
		w.hasHeader = true
	}
	run := make([]byte, 0, pageSize)
	for written < len(batch) {
		offset, next := batch[written].to.offset(), written
		for run = run[:0]; next < len(batch) && batch[next].to.offset() == offset+int64(len(run)); next++ {
			run = appendCell(run, batch[next].record)
		}
		if _, err := w.disk.WriteAt(run, offset); err != nil {
			return written, err
		}
		written = next
	}
	return written, nil
}

func (w *writer) finishBatch(batch []write, written int, err error) (more bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.err = err
	for _, failed := range slices.Backward(batch[written:]) {
		if failed.to == w.end {
			w.end--
		} else {
			w.release(failed.to)
		}
	}
	for _, done := range batch[:written] {
		w.release(w.move(done.key, done.to))
		if w.unwritten[done.key] == done.record {
			delete(w.unwritten, done.key)
			w.finished = append(w.finished, done.key)
		}
	}
	if len(w.unwritten) == 0 {
		w.unwritten = nil // maps never shrink
	}
	return w.unwritten != nil
}
