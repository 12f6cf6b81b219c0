package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
)

// ErrReplaced says that the file at the store's path is not as the store has left it, so that a restart would not find its records.
var ErrReplaced = errors.New("the file of claims has been replaced, emptied or moved away")

// errNotKept is ErrReplaced for a write that has gone to another file, although the one at the path may have all earlier records.
var errNotKept = fmt.Errorf("%w since it was opened", ErrReplaced)

// A witness is the last record that has become durable. Its cell stays as it is until a later one has, so a file without it is another.
// That holds on any file system, whatever it keeps of times and inodes.
type witness struct {
	at   position
	cell []byte
}

// missingFrom is false if the file cannot be read, which says nothing of its content.
func (w *witness) missingFrom(path string) bool {
	if w == nil || path == "" {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	defer file.Close()
	found := make([]byte, len(w.cell))
	_, err = file.ReadAt(found, w.at.offset())
	return errors.Is(err, io.EOF) || err == nil && !bytes.Equal(found, w.cell)
}

// Replaced reports whether the file at the store's path lacks what the store has there. No record becomes durable meanwhile.
func (f *File) Replaced() bool {
	w := f.witness.Load()
	return errors.Is(f.Err(), errNotKept) || w.missingFrom(f.path) && w == f.witness.Load()
}

// lastInUse returns the witness for a store that has just been loaded, or nil.
func (f *File) lastInUse() *witness {
	w, free := &witness{f.end, make([]byte, cellSize)}, slices.Sorted(slices.Values(f.free))
	for ; len(free) > 0 && free[len(free)-1] == w.at; w.at-- {
		free = free[:len(free)-1]
	}
	if w.at == 0 {
		return nil
	}
	if _, err := f.disk.ReadAt(w.cell, w.at.offset()); err != nil || w.missingFrom(f.path) { // a file of an earlier version has it elsewhere
		return nil
	}
	return w
}
