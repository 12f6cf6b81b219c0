// Package depotdisk keeps a guard's depot in a folder, one file for each piece. Nothing in it is synced, or outlasts the router.
package depotdisk

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"lanternwick.org/wick/internal/disk"
)

const (
	// leastFree is left to the member, whatever strangers would like to store.
	leastFree = 1 << 30
	// So many files are read or written at once.
	atOnce = 8
)

// Disk is a depot.Disk. Its methods are called under the node's lock, and do not wait.
type Disk struct {
	folder string
	locked func(func())
	turns  chan struct{}
	// Free returns how many bytes the folder's disk has left.
	Free func() (int64, error)

	mu       sync.Mutex
	stopped  bool
	jobs     sync.WaitGroup
	unwanted []uint64
	removing bool
}

// Open clears a folder of what an earlier run has left. It is made again for the first piece. Locked runs a function under the node's lock.
func Open(folder string, locked func(func())) *Disk {
	_ = os.RemoveAll(folder) // what stays is written over, or found by its checksum
	return &Disk{folder: folder, locked: locked, turns: make(chan struct{}, atOnce), Free: func() (int64, error) {
		free, _, err := disk.Room(folder)
		return free, err
	}}
}

// Run removes the folder once ctx has ended.
func (d *Disk) Run(ctx context.Context) {
	<-ctx.Done()
	d.mu.Lock()
	d.stopped = true
	d.mu.Unlock()
	d.jobs.Wait()
	_ = os.RemoveAll(d.folder) // or else the next start does
}

func (d *Disk) path(number uint64) string {
	return filepath.Join(d.folder, strconv.FormatUint(number, 10))
}

// inTurn runs a job that returns what is then to be done under the lock.
func (d *Disk) inTurn(job func() func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.stopped {
		return
	}
	d.jobs.Go(func() {
		d.turns <- struct{}{}
		then := job()
		<-d.turns
		d.locked(then)
	})
}

func (d *Disk) Write(number uint64, data []byte, done func(ok bool)) {
	d.inTurn(func() func() {
		_ = os.Mkdir(d.folder, 0o700) // if it is not there then, the write fails
		free, unknown := d.Free()
		ok := (unknown != nil || free >= leastFree) && os.WriteFile(d.path(number), data, 0o600) == nil
		return func() { done(ok) }
	})
}

func (d *Disk) Read(number uint64, done func(data []byte)) {
	d.inTurn(func() func() {
		data, _ := os.ReadFile(d.path(number)) // the store checks what it gets
		return func() { done(data) }
	})
}

// Remove implements depot.Disk.
func (d *Disk) Remove(number uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.unwanted = append(d.unwanted, number); !d.removing && !d.stopped {
		d.removing = true
		d.jobs.Go(d.removeUnwanted)
	}
}

func (d *Disk) removeUnwanted() {
	for {
		d.mu.Lock()
		numbers := d.unwanted
		d.unwanted, d.removing = nil, len(numbers) > 0
		d.mu.Unlock()
		if len(numbers) == 0 {
			return
		}
		for _, number := range numbers {
			_ = os.Remove(d.path(number)) // its write may have failed
		}
	}
}
