// Package store keeps every block's claim and beacon in one file, so that they
// survive power loss and need not stay in memory.
//
// A record is never overwritten by its successor: the new one goes to a free
// cell, and the old cell is freed once fsync has returned. So whatever a crash
// tears, the last durable record of each block is whole. At the next start the
// directory picks the best record of each block, which needs no log.
package store

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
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

// File is a directory.Store on disk. One goroutine writes and another reads,
// and neither holds the lock meanwhile, so a stalled disk holds up no caller.
type File struct {
	disk            medium
	path            string                  // empty unless it is a file
	witness         atomic.Pointer[witness] // nil until there is a record
	finished        func()
	toWrite, toRead chan struct{}
	closing         chan struct{}
	close           func() error

	mu     sync.Mutex
	writes []write // not yet durable, oldest first
	reads  []read
	done   []directory.Result
	free   []position
	end    position // cells up to here are in use or free, or being written
	err    error
}

// read is a cell that the directory has asked for.
type read struct {
	block claim.Address
	at    position
}

var _ directory.Store = (*File)(nil)

// Open opens or creates a store. It calls finished, on one of the store's
// goroutines, whenever Done has something new.
func Open(path string, finished func()) (*File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	f, err := openFile(file, finished)
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	f.path = path
	return f, nil
}

func openFile(file *os.File, finished func()) (*File, error) {
	info, err := file.Stat()
	if err = errors.Join(err, disk.SyncDir(filepath.Dir(file.Name()))); err != nil {
		return nil, err
	}
	if size := info.Size(); oldCellSize(file) == 0 {
		if size == 0 { // so that an empty file is one that has been emptied
			n, _ := file.WriteAt(header(), 0) // the first record's write tries again
			size = int64(n)
		}
		return open(osFile{file}, size, finished)
	}
	old, size, err := openOld(file)
	if err != nil {
		return nil, err
	}
	return open(old, size, finished)
}

func open(d medium, size int64, finished func()) (*File, error) {
	// After a crash of the process alone, the file may show records that are not
	// durable yet, or whose fsync failed, and the directory acknowledges all that it loads.
	if size > 0 {
		if err := d.Sync(); err != nil {
			return nil, err
		}
		d.DropCache()
	}
	whole, err := readHeader(d, size)
	if err != nil {
		return nil, err
	}
	if finished == nil {
		finished = func() {}
	}
	f := &File{
		disk: d, finished: finished, end: cellsIn(size),
		toWrite: make(chan struct{}, 1), toRead: make(chan struct{}, 1), closing: make(chan struct{}),
	}
	var running sync.WaitGroup
	running.Go((&writer{File: f, hasHeader: whole}).run)
	running.Go(f.serveReads)
	f.close = sync.OnceValue(func() error {
		close(f.closing)
		running.Wait()
		return errors.Join(f.Err(), d.Close())
	})
	return f, nil
}

// Close writes what is left and stops the store's goroutines, so the caller must
// not hold a lock that finished takes.
func (f *File) Close() error { return f.close() }

// Err returns why records are not becoming durable, or nil. The store keeps
// them in memory and goes on trying.
func (f *File) Err() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.err
}

// Load implements directory.Store. Cells that cannot be read are left alone.
func (f *File) Load(network claim.Network) directory.Index {
	const pagesPerRead = 16
	buffer := make([]byte, pagesPerRead*pageSize)
	var record claim.Record
	loader := directory.NewLoader(int(f.end))
	for first := position(1); first <= f.end; first += position(pagesPerRead * cellsPerPage) {
		n, _ := f.disk.ReadAt(buffer, first.offset()) // short at the end of the file
		for p := first; p <= f.end && p.offset()-first.offset() <= int64(n-cellSize); p++ {
			if !decodeCell(buffer[p.offset()-first.offset():], &record) || !loader.Add(network, &record, directory.Place(p)) {
				f.free = append(f.free, p)
			}
		}
	}
	index, beaten := loader.Finish()
	for _, p := range beaten {
		f.free = append(f.free, position(p))
	}
	f.witness.Store(f.lastInUse())
	return index
}

// Write implements directory.Store.
func (f *File) Write(block claim.Address, r *claim.Record, replaces directory.Place) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.writes = append(f.writes, write{block: block, record: r, replaces: position(replaces)})
	signal(f.toWrite)
}

// Read implements directory.Store.
func (f *File) Read(block claim.Address, at directory.Place) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.reads = append(f.reads, read{block, position(at)})
	signal(f.toRead)
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Done implements directory.Store.
func (f *File) Done() (done []directory.Result) {
	f.mu.Lock()
	defer f.mu.Unlock()
	done, f.done = f.done, nil
	return done
}

func (f *File) serveReads() {
	cell := make([]byte, cellSize)
	for {
		select {
		case <-f.toRead:
		case <-f.closing:
			return
		}
		f.mu.Lock()
		reads := f.reads
		f.reads = nil
		f.mu.Unlock()

		results := make([]directory.Result, len(reads))
		for i, r := range reads {
			record := new(claim.Record)
			if n, _ := f.disk.ReadAt(cell, r.at.offset()); n < cellSize || !decodeCell(cell, record) {
				record = nil
			}
			results[i] = directory.Result{Block: r.block, Record: record}
		}
		f.report(results)
	}
}

func (f *File) report(results []directory.Result) {
	if len(results) > 0 {
		f.mu.Lock()
		f.done = append(f.done, results...)
		f.mu.Unlock()
		f.finished()
	}
}
