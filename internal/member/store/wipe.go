package store

import (
	"os"
	"runtime"
)

// Removing or replacing a file leaves its bytes on the disk. Not every disk
// honours an overwrite either, so a failure to wipe is no error.

// WipeAfter overwrites a file's old content once replace has succeeded. Doing so before could leave
// half a file after a crash. Content that has another name too, as in a snapshot, is spared unless everywhere is set.
func WipeAfter(path string, everywhere bool, replace func() error) error {
	old, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return replace()
	}
	defer old.Close()
	if runtime.GOOS == "windows" { // which cannot replace an open file
		old.Close()
	}
	if err := replace(); err != nil {
		return err
	}
	if info, err := old.Stat(); err == nil && (everywhere || nameless(info)) {
		_, _ = old.Write(make([]byte, info.Size()))
		_ = old.Sync()
	}
	return nil
}

// discard removes a temporary file, which may hold keys.
func discard(path string) {
	_ = WipeAfter(path, false, func() error { return os.Remove(path) }) // the next writer tries again
}
