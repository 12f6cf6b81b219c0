package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lanternwick.org/wick/internal/disk"
)

// errNotDurable marks the one failure of a write that comes after the file is replaced.
var errNotDurable = errors.New("but a loss of power could still undo that")

// WriteFile replaces the file at path, readable by its owner only. A crash leaves the
// old content or the new, and once WriteFile returns the new content survives one.
func WriteFile(path string, data []byte) error {
	path, err := behindLink(path)
	if err != nil {
		return err
	}
	return write(path, data, disk.Rename)
}

// behindLink returns the file to replace. Renaming would replace a link, and so put keys that were meant for another disk on this one.
func behindLink(path string) (string, error) {
	target, notLink := os.Readlink(path)
	if notLink != nil {
		return path, nil
	}
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil {
		return "", fmt.Errorf("cannot write %s, a link to %s: %w", path, target, err)
	}
	return resolved, nil
}

// CreateFile is WriteFile for a file that must not exist yet.
func CreateFile(path string, data []byte) error {
	return write(path, data, func(from, to string) error {
		err := os.Link(from, to)
		if err == nil || errors.Is(err, fs.ErrExist) {
			return errors.Join(err, os.Remove(from))
		}
		// A memory stick's file system has no links. There an empty file wins the name first.
		empty, err := os.OpenFile(to, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
		if err != nil {
			return err
		}
		if err = errors.Join(empty.Close(), disk.Rename(from, to)); err != nil {
			discard(to)
		}
		return err
	})
}

func write(path string, data []byte, install func(from, to string) error) error {
	temporary, err := os.CreateTemp(filepath.Dir(path), temporaryPattern(path))
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", path, errors.Unwrap(err))
	}
	return writeThrough(temporary, path, data, install)
}

// writeThrough puts data in place of whatever a temporary file holds, closes it, and installs it at path.
func writeThrough(temporary *os.File, path string, data []byte, install func(from, to string) error) error {
	_, err := temporary.Write(data)
	if info, _ := temporary.Stat(); err == nil && (info == nil || info.Size() > int64(len(data))) {
		err = temporary.Truncate(int64(len(data)))
	}
	if err == nil {
		err = temporary.Sync()
	}
	if err = errors.Join(err, temporary.Close()); err == nil {
		err = install(temporary.Name(), path)
	}
	if err != nil {
		discard(temporary.Name())
		return fmt.Errorf("cannot write %s, which is unchanged: %w", path, err)
	}
	if err := disk.SyncDir(filepath.Dir(path)); err != nil {
		return fmt.Errorf("%s is changed, %w: %w", path, errNotDurable, err)
	}
	return nil
}

func temporaryPattern(path string) string { return "." + filepath.Base(path) + ".new*" }
