package disk

import (
	"errors"
	"io/fs"
	"os"
	"runtime"
	"syscall"
)

// Absent reports whether an error shows that nothing has a name, or can have it. Any other leaves that open.
func Absent(err error) bool {
	const invalidName, tooLong, noDirectory syscall.Errno = 123, 206, 267 // on Windows
	code, _ := errors.AsType[syscall.Errno](err)
	switch code {
	case syscall.ENOTDIR, syscall.ELOOP, syscall.ENAMETOOLONG, syscall.EINVAL, syscall.EILSEQ:
		return true
	}
	return errors.Is(err, fs.ErrNotExist) || runtime.GOOS == "windows" && (code == invalidName || code == tooLong || code == noDirectory)
}

// Exists reports whether something has a name, if only a link that leads nowhere. With an error it is false, and that is left open.
func Exists(path string) (bool, error) {
	_, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Seen is Exists for a caller that treats what it cannot look at as missing.
func Seen(path string) bool {
	there, _ := Exists(path)
	return there
}
