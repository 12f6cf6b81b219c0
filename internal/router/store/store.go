// Package store keeps every block's claim and beacon in one file, so that they
// survive power loss and need not stay in memory.
//
// A record is never overwritten by its successor: the new one goes to a free
// cell, and the old cell is freed once fsync has returned. So whatever a crash
// tears, the last durable record of each block is whole. At the next start the
// routing table picks the best record of each block, which needs no log.
package store

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/disk"
)

// medium is what a store needs of a file.
type medium interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
	DropCache()
}

type osFile struct{ *os.File }

func (f osFile) DropCache() { disk.DropCache(f.File) }

// File is a route.Archive on disk. Its own goroutine does all writing.
type File struct {
	disk    medium
	durable func()
	work    chan struct{}
	closing chan struct{}
	closed  chan struct{}
	close   func() error

	mu        sync.Mutex
	positions []position            // by key: where its last durable record is
	unwritten map[int]*route.Record // by key: a newer record, until it is durable
	finished  []int                 // keys for Durable to report
	free      []position
	end       position // cells up to here are in positions or free, or being written
	err       error
	cell      [cellSize]byte // scratch for Get
}

var _ route.Archive = (*File)(nil)

// Open opens or creates a store. It calls durable, on the store's goroutine,
// whenever the table's Tick would find more records durable.
func Open(path string, durable func()) (*File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil {
		err = disk.SyncDir(filepath.Dir(path))
	}
	var f *File
	if err == nil {
		f, err = open(osFile{file}, info.Size(), durable)
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return f, nil
}

func open(d medium, size int64, durable func()) (*File, error) {
	// After a crash of the process alone, the file may show records that are not
	// durable yet, or whose fsync failed, and the table acknowledges all that it loads.
	if size > 0 {
		if err := d.Sync(); err != nil {
			return nil, err
		}
		d.DropCache()
	}
	found := make([]byte, len(header()))
	if _, err := d.ReadAt(found, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	whole, err := checkHeader(found, size)
	if err != nil {
		return nil, err
	}
	f := &File{
		disk: d, durable: durable, end: cellsIn(size),
		work: make(chan struct{}, 1), closing: make(chan struct{}), closed: make(chan struct{}),
	}
	f.close = sync.OnceValue(func() error {
		close(f.closing)
		<-f.closed
		return errors.Join(f.Err(), d.Close())
	})
	go (&writer{File: f, hasHeader: whole}).run()
	return f, nil
}

// Close writes what is left and stops the store's goroutine, so the caller must
// not hold a lock that durable takes.
func (f *File) Close() error { return f.close() }

// Err returns why records are not becoming durable, or nil. The store keeps
// them in memory and goes on trying.
func (f *File) Err() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.err
}

// Len implements route.Archive.
func (f *File) Len() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return int(f.end)
}

// Load implements route.Archive. Cells that cannot be read are left alone.
func (f *File) Load(place func(*route.Record) (key int, keep bool)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	const pagesPerRead = 16
	buffer := make([]byte, pagesPerRead*pageSize)
	var record route.Record
	for first := position(1); first <= f.end; first += position(pagesPerRead * cellsPerPage) {
		n, _ := f.disk.ReadAt(buffer, first.offset()) // short at the end of the file
		for p := first; p <= f.end && p.offset()-first.offset() <= int64(n-cellSize); p++ {
			unused := p
			if decodeCell(buffer[p.offset()-first.offset():], &record) {
				if key, keep := place(&record); keep {
					unused = f.move(key, p)
				}
			}
			f.release(unused)
		}
	}
}

// move points key at a new cell, and returns the old one.
func (f *File) move(key int, to position) (from position) {
	if missing := key + 1 - len(f.positions); missing > 0 {
		f.positions = append(f.positions, make([]position, missing)...)
	}
	from, f.positions[key] = f.positions[key], to
	return from
}

func (f *File) release(p position) {
	if p != 0 {
		f.free = append(f.free, p)
	}
}

// Put implements route.Archive.
func (f *File) Put(key int, r *route.Record) {
	f.mu.Lock()
	if f.unwritten == nil {
		f.unwritten = map[int]*route.Record{}
	}
	f.unwritten[key] = new(*r)
	f.mu.Unlock()
	select {
	case f.work <- struct{}{}:
	default:
	}
}

// Get implements route.Archive.
func (f *File) Get(key int, into *route.Record) error {
	f.mu.Lock() // also keeps the cell from being reused during the read
	defer f.mu.Unlock()
	if r := f.unwritten[key]; r != nil {
		*into = *r
		return nil
	}
	if key >= len(f.positions) || f.positions[key] == 0 {
		return route.ErrNoRecord
	}
	if _, err := f.disk.ReadAt(f.cell[:], f.positions[key].offset()); err != nil {
		return err
	}
	if !decodeCell(f.cell[:], into) {
		return ErrDamaged
	}
	return nil
}

// Durable implements route.Archive.
func (f *File) Durable(each func(key int)) (pending bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, key := range f.finished {
		if f.unwritten[key] == nil {
			each(key)
		}
	}
	f.finished = nil
	return len(f.unwritten) > 0
}
