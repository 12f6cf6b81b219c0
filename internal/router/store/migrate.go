package store

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
	files "lanternwick.org/wick/internal/member/store"
)

// Before version 3 beacons had no spare bytes, and version 1 had no room for their keys.
const (
	cellSize2 = cellSize - claim.BeaconSpareSize
	cellSize1 = cellSize2 - claim.MaxMastersSize
)

// oldCellSize returns 0 unless the file has an earlier version.
func oldCellSize(file io.ReaderAt) int {
	found := make([]byte, len(header()))
	n, _ := file.ReadAt(found, 0) // open reports an unreadable file
	return map[string]int{string(headerOf(1)): cellSize1, string(headerOf(2)): cellSize2}[string(found[:n])]
}

// withSpareBytes brings a record of an earlier version into the present form, in which its signatures still hold.
func withSpareBytes(record []byte) []byte {
	const end = claim.RecordSize - claim.BeaconSpareSize
	return slices.Concat(record[:end], make([]byte, claim.BeaconSpareSize), record[end:])
}

// oldFile is a store of an earlier version, which it shows from memory in the present format. The first write that finds
// room replaces the file, atomically. So a full disk keeps no router from starting after an upgrade.
type oldFile struct {
	path     string
	image    atomic.Pointer[[]byte] // nil once it is replaced
	replaced *os.File
}

// openOld reads a store of an earlier version, closes its file, and returns the size that it has in the present format.
func openOld(file *os.File) (*oldFile, int64, error) {
	err := file.Sync() // as in open
	disk.DropCache(file)
	content, unread := io.ReadAll(file)
	if err = errors.Join(err, unread, file.Close()); err != nil {
		return nil, 0, err
	}
	image, next := header(), position(1)
	for record := range Records(content) {
		image = appendCell(append(image, make([]byte, int(next.offset())-len(image))...), record)
		next++
	}
	f := &oldFile{path: file.Name()}
	f.image.Store(&image)
	_ = f.replace() // each write tries again, and reports why not
	return f, int64(len(image)), nil
}

func (f *oldFile) replace() (err error) {
	image := f.image.Load()
	if image == nil {
		return nil
	}
	// A try that must fail would take, for a moment, the room that smaller files need.
	if free, _, err := disk.Room(filepath.Dir(f.path)); err == nil && free < int64(len(*image)) {
		return &os.PathError{Op: "write", Path: f.path, Err: syscall.ENOSPC}
	}
	if err := files.WriteFile(f.path, *image); err != nil {
		return err
	}
	if f.replaced, err = os.OpenFile(f.path, os.O_RDWR, 0); err == nil {
		f.image.Store(nil)
	}
	return err
}

func (f *oldFile) ReadAt(p []byte, offset int64) (int, error) {
	if image := f.image.Load(); image != nil {
		return bytes.NewReader(*image).ReadAt(p, offset)
	}
	return f.replaced.ReadAt(p, offset)
}

func (f *oldFile) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.replace(); err != nil {
		return 0, err
	}
	return f.replaced.WriteAt(p, offset)
}

func (f *oldFile) Sync() error {
	if f.image.Load() != nil {
		return nil
	}
	return f.replaced.Sync()
}

func (f *oldFile) Close() error {
	if f.image.Load() != nil {
		return nil
	}
	return f.replaced.Close()
}

// DropCache has nothing to do: all that the store shows at its start is durable.
func (*oldFile) DropCache() {}
