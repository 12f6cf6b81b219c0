package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// A Footing tells a directory from another that has had its path, as the one under a mount point has.
type Footing struct {
	File  uint64
	Born  int64 // Unix nanoseconds, or 0 if the system does not say
	Mount bool  // a file system is mounted here
}

// MountPointOf returns where the disk is mounted that a directory lies on. Its path must be absolute, and have no links.
func MountPointOf(path string) (string, error) {
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		if mounted, err := isMountPoint(path); mounted || err != nil {
			return path, err
		}
	}
	return path, nil
}

// isMountPoint takes a directory that may not be read for none.
func isMountPoint(path string) (bool, error) {
	directory, err := os.Open(path)
	if errors.Is(err, fs.ErrPermission) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer directory.Close()
	footing, err := FootingOf(directory)
	return footing.Mount, err
}
