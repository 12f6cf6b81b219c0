package disk

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"time"
)

// Windows lets nobody replace or remove a file while another program reads it, nor read one while it is being replaced.
// A router and its commands do both to the same files, each for an instant. The functions here wait for that, and are those of package os elsewhere.

const busyWait, busyRetry = 2 * time.Second, 5 * time.Millisecond

// WhenFree repeats a step for as long as it may have failed because a file is in use.
func WhenFree(step func() error) error {
	const denied, inUse syscall.Errno = 5, 32
	for tries := 0; ; tries++ {
		err := step()
		if runtime.GOOS != "windows" || tries == int(busyWait/busyRetry) || !errors.Is(err, denied) && !errors.Is(err, inUse) {
			return err
		}
		time.Sleep(busyRetry)
	}
}

// Rename is os.Rename, once the files are free.
func Rename(from, to string) error {
	return WhenFree(func() error { return os.Rename(from, to) })
}

// Open is os.Open, once the file is free.
func Open(path string) (file *os.File, err error) {
	err = WhenFree(func() error {
		file, err = os.Open(path)
		return err
	})
	return file, err
}

// ReadFile is os.ReadFile, once the file is free.
func ReadFile(path string) (data []byte, err error) {
	err = WhenFree(func() error {
		data, err = os.ReadFile(path)
		return err
	})
	return data, err
}
