package store

import "sync"

// Stalling is a disk in memory whose reads and writes hang while it is locked.
type Stalling struct {
	flakyDisk
	sync.RWMutex
}

func (d *Stalling) wait() {
	d.RLock()
	defer d.RUnlock()
}

func (d *Stalling) ReadAt(p []byte, offset int64) (int, error) {
	d.wait()
	return d.flakyDisk.ReadAt(p, offset)
}

func (d *Stalling) WriteAt(p []byte, offset int64) (int, error) {
	d.wait()
	return d.flakyDisk.WriteAt(p, offset)
}

func (d *Stalling) Open() (*File, error) { return open(d, 0, nil) }
