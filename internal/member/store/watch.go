package store

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"time"

	"lanternwick.org/wick/internal/disk"
)

// coarsestClock is the longest time that a file system may take for one instant.
const coarsestClock = 3 * time.Second

// A Watch tells when files have changed. It reads none whose stamp shows that it has not.
type Watch []watched

type watched struct {
	path    string
	stamp   os.FileInfo
	trusted bool // a later write would leave another stamp
	sum     [sha256.Size]byte
}

// WatchState watches the files of State and Allowed.
func (d *Dir) WatchState() Watch {
	return Watch{{path: d.Path(StateFile)}, {path: d.Path(AllowedFile)}}
}

// WatchConfig watches the file of Config.
func (d *Dir) WatchConfig() Watch { return Watch{{path: d.Path(ConfigFile)}} }

// Changed reports whether a file differs from what the last call saw. Call it before reading them.
func (w Watch) Changed() (changed bool) {
	for i := range w {
		changed = w[i].changed() || changed
	}
	return changed
}

func (w *watched) changed() bool {
	now := time.Now()
	stamp, err := os.Stat(w.path)
	same := stamp == nil && w.stamp == nil || os.SameFile(stamp, w.stamp) && stamp.Size() == w.stamp.Size() && stamp.ModTime().Equal(w.stamp.ModTime())
	if same && w.trusted {
		return false
	}
	last := w.sum
	w.stamp, w.trusted, w.sum = stamp, false, [sha256.Size]byte{}
	if err == nil {
		if data, err := readFile(w.path); err == nil {
			w.trusted, w.sum = now.Sub(stamp.ModTime()).Abs() > coarsestClock, sha256.Sum256(data)
		}
	}
	return !same || w.sum != last
}

// SyncState makes the state durable, in case its writer was stopped just before doing so.
func (d *Dir) SyncState() error {
	path, err := behindLink(d.Path(StateFile))
	if err != nil {
		return err
	}
	return disk.SyncDir(filepath.Dir(path))
}
