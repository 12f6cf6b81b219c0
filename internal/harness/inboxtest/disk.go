// Package inboxtest has a disk that fails, and a record of deliveries to check against what inboxes promise.
package inboxtest

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
)

var errNoPower = errors.New("the disk has lost power")

// A Fault is one that is planted in a Disk, to show that a test finds it.
type Fault string

// The faults.
const (
	SkipsSyncs    Fault = "skips syncs"
	DropsReceipts Fault = "drops receipts"
)

// A Disk is an inbox.Disk for one run of a router. Its files are real. When it loses power, each
// new name whose directory has not been synced may be undone, and nothing more is written.
type Disk struct {
	Planted Fault

	mu       sync.Mutex
	random   *rand.Rand
	unsynced []change
	full     bool
	dead     bool
	steps    int
	then     func()
}

type change struct {
	dir  string
	undo func()
}

// NewDisk returns one whose losses are drawn from a seed.
func NewDisk(seed uint64) *Disk { return &Disk{random: rand.New(rand.NewPCG(seed, 0))} }

// Fill says whether new files and names are refused.
func (d *Disk) Fill(full bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.full = full
}

// CutPower ends the disk's run.
func (d *Disk) CutPower() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.cut()
}

// CutPowerAt has that happen just before the nth step from now.
func (d *Disk) CutPowerAt(n int) { d.at(n, d.cut) }

// FillAt is CutPowerAt for a disk that fills.
func (d *Disk) FillAt(n int) { d.at(n, func() { d.full = true }) }

func (d *Disk) at(n int, do func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.steps, d.then = n, do
}

// Failed reports whether the disk is full or has lost power.
func (d *Disk) Failed() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.full || d.dead
}

func (d *Disk) cut() {
	for _, c := range slices.Backward(d.unsynced) {
		if d.random.IntN(3) > 0 {
			c.undo()
		}
	}
	d.unsynced, d.dead = nil, true
}

func (d *Disk) step(needsRoom bool, do func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.steps--
	if d.steps == 0 {
		d.then()
	}
	if d.dead {
		return errNoPower
	} else if d.full && needsRoom {
		return syscall.ENOSPC
	}
	return do()
}

// Write leaves half a file if it fails midway.
func (d *Disk) Write(path string, content io.Reader) error {
	var data bytes.Buffer
	_, unread := data.ReadFrom(content)
	if d.Planted == DropsReceipts && filepath.Base(filepath.Dir(path)) == "receipts" {
		return nil
	}
	if err := errors.Join(unread, d.step(true, func() error {
		if _, err := os.Lstat(path); err != nil {
			d.unsynced = append(d.unsynced, change{filepath.Dir(path), func() { _ = os.Remove(path) }})
		}
		return os.WriteFile(path, data.Bytes()[:data.Len()/2], 0o600)
	})); err != nil {
		return err
	}
	return d.step(true, func() error { return os.WriteFile(path, data.Bytes(), 0o600) })
}

// Rename is atomic, as on disks with a journal.
func (d *Disk) Rename(from, to string) error {
	return d.step(true, func() error {
		replaced, absent := os.ReadFile(to)
		d.unsynced = append(d.unsynced, change{filepath.Dir(to), func() {
			if os.Rename(to, from) == nil && absent == nil {
				_ = os.WriteFile(to, replaced, 0o600)
			}
		}})
		return os.Rename(from, to)
	})
}

// Remove is never undone.
func (d *Disk) Remove(path string) error {
	return d.step(false, func() error { return os.Remove(path) })
}

// SyncDir makes a directory's new names last.
func (d *Disk) SyncDir(path string) error {
	return d.step(false, func() error {
		d.unsynced = slices.DeleteFunc(d.unsynced, func(c change) bool { return c.dir == path && d.Planted != SkipsSyncs })
		return nil
	})
}
