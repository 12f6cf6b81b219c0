package store

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
)

const (
	maxBatch = 8192
	// Between two fsyncs. It makes a catch-up a few large writes, and costs a
	// lone claim nothing.
	restAfterSync    = 50 * time.Millisecond
	restAfterFailure = time.Second
)

// writer is the goroutine that writes.
type writer struct {
	*File
	hasHeader bool
}

// write is one record on its way to a cell.
type write struct {
	block        claim.Address
	record       *claim.Record
	replaces, to position
}

func (w *writer) run() {
	for more := false; ; {
		if !more {
			select {
			case <-w.toWrite:
			case <-w.closing:
			}
		}
		rest := restAfterSync
		more = w.flush()
		if w.Err() != nil {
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
		} else if last := (&witness{batch[written-1].to, appendCell(nil, batch[written-1].record)}); last.missingFrom(w.path) {
			written, err = 0, errNotKept
		} else {
			w.witness.Store(last)
		}
	}
	more = w.finishBatch(batch[:written], batch[written:], err)
	results := make([]directory.Result, written)
	for i, done := range batch[:written] {
		results[i] = directory.Result{Block: done.block, Record: done.record, Written: directory.Place(done.to)}
	}
	w.report(results)
	return more
}

// takeBatch gives free cells to unwritten records, in the order of the file.
// Those that replace one go first: on a full disk each frees another cell.
func (w *writer) takeBatch() []write {
	w.mu.Lock()
	defer w.mu.Unlock()
	slices.SortStableFunc(w.writes, func(a, b write) int { return cmp.Compare(b.replaces, a.replaces) })
	n := min(len(w.writes), maxBatch)
	batch := w.writes[:n:n]
	w.writes = append([]write(nil), w.writes[n:]...)
	for i := range batch {
		batch[i].to = w.takeCell()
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
	if w.witness.Load().missingFrom(w.path) {
		return 0, ErrReplaced
	} else if err := w.writeHeader(); err != nil {
		return 0, err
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

func (w *writer) writeHeader() (err error) {
	if w.hasHeader {
		return nil
	}
	if _, err = w.disk.WriteAt(header(), 0); err == nil {
		err = w.disk.Sync()
	}
	w.hasHeader = err == nil
	return err
}

// finishBatch frees the cells that were replaced, and queues what failed again.
func (w *writer) finishBatch(durable, failed []write, err error) (more bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.err = err
	for _, failed := range slices.Backward(failed) {
		if failed.to == w.end {
			w.end--
		} else {
			w.free = append(w.free, failed.to)
		}
	}
	for _, done := range durable {
		if done.replaces != 0 {
			w.free = append(w.free, done.replaces)
		}
	}
	w.writes = slices.Concat(failed, w.writes)
	return len(w.writes) > 0
}
