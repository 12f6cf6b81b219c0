package home

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lanternwick.org/wick/internal/disk"
)

// WriteFile replaces the file at path, readable by its owner only. A crash leaves the
// old content or the new, and once WriteFile returns the new content survives one.
func WriteFile(path string, data []byte) error {
	// Renaming would replace a link, and so put keys that were meant for another disk on this one.
	if target, err := os.Readlink(path); err == nil {
		resolved, err := filepath.EvalSymlinks(path)
		if err != nil {
			return fmt.Errorf("cannot write %s, a link to %s: %w", path, target, err)
		}
		path = resolved
	}
	return write(path, data, os.Rename)
}

// CreateFile is WriteFile for a file that must not exist yet.
func CreateFile(path string, data []byte) error {
	return write(path, data, func(from, to string) error {
		err := os.Link(from, to)
		if err == nil || errors.Is(err, fs.ErrExist) {
			return errors.Join(err, os.Remove(from))
		}
		return os.Rename(from, to) // a memory stick's file system has no links
	})
}

func write(path string, data []byte, install func(from, to string) error) error {
	dir := filepath.Dir(path)
	temporary, err := os.CreateTemp(dir, temporaryPattern(path))
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", path, errors.Unwrap(err))
	}
	_, err = temporary.Write(data)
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
	return disk.SyncDir(dir)
}

func temporaryPattern(path string) string { return "." + filepath.Base(path) + ".new*" }

// Key is 32 bytes, stored in hexadecimal.
type Key [32]byte

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error { return decodeHex(k[:], text) }

func decodeHex(into, text []byte) error {
	if len(text) != hex.EncodedLen(len(into)) {
		return fmt.Errorf("a value has %d hexadecimal digits instead of %d", len(text), hex.EncodedLen(len(into)))
	}
	_, err := hex.Decode(into, text)
	return err
}
