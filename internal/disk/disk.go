// Package disk holds the steps to durability that syncing a file leaves out.
package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
)

// SyncDir makes the names in a directory durable, where its file system has a way to.
func SyncDir(path string) error {
	if runtime.GOOS == "windows" {
		return nil // it cannot sync a directory, and NTFS journals names
	}
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return unlessUnsupported(dir.Sync())
}

// unlessUnsupported drops the errors with which network shares and memory sticks say that they sync no directories.
func unlessUnsupported(err error) error {
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// Remove durably removes those of the named files that are in a directory.
func Remove(dir string, names ...string) error { return remove(dir, names, SyncDir) }

func remove(dir string, names []string, sync func(string) error) error {
	for _, name := range names {
		if err := WhenFree(func() error { return os.Remove(filepath.Join(dir, name)) }); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return sync(dir)
}

// MakeDir makes a private directory, and any that are missing above it, durably.
func MakeDir(path string) error { return makeDir(filepath.Clean(path), SyncDir) }

func makeDir(path string, sync func(string) error) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := makeDir(parent, sync); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return sync(parent)
}

// ReadBack returns what the disk holds of a file, and not what the system remembers having written.
func ReadBack(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	_ = file.Sync() // for a file that another program wrote; read-only disks and Windows refuse
	DropCache(file)
	return io.ReadAll(file)
}
