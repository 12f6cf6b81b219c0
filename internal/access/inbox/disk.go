package inbox

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"

	"lanternwick.org/wick/internal/disk"
)

// A Disk takes every write of an inbox or an outbox, so that tests can fill it and cut its power.
type Disk interface {
	// Write makes a private file, and syncs its content.
	Write(path string, content io.Reader) error
	Rename(from, to string) error
	Remove(path string) error
	SyncDir(path string) error
}

// Machine is the real Disk.
var Machine Disk = machine{}

type machine struct{}

func (machine) Rename(from, to string) error { return disk.Rename(from, to) }
func (machine) Remove(path string) error {
	return disk.WhenFree(func() error { return os.Remove(path) })
}
func (machine) SyncDir(path string) error { return disk.SyncDir(path) }

func (machine) Write(path string, content io.Reader) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = io.Copy(file, content); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// Partial starts the name of a file that is still being written, or whose writer was killed.
const Partial = ".partial-"

// A Draft is a file that is on the disk, and has yet to get its name.
type Draft struct {
	on   Disk
	Path string
}

// WriteDraft makes one in a directory. It must be discarded in any case.
func WriteDraft(on Disk, dir string, content io.Reader) (Draft, error) {
	d := Draft{on, filepath.Join(dir, Partial+rand.Text())}
	return d, on.Write(d.Path, content)
}

// Install gives the draft a name in its directory, durably.
func (d Draft) Install(name string) error {
	dir := filepath.Dir(d.Path)
	if err := d.on.Rename(d.Path, filepath.Join(dir, name)); err != nil {
		return err
	}
	return d.on.SyncDir(dir)
}

// Discard removes the draft, unless it has been installed.
func (d Draft) Discard() { _ = d.on.Remove(d.Path) }
