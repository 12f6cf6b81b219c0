package disk

import (
	"errors"
	"io/fs"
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
