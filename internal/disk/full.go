package disk

import (
	"errors"
	"runtime"
	"syscall"
)

// Full reports whether a write failed for lack of room, on the disk or in the user's quota.
func Full(err error) bool {
	if runtime.GOOS == "windows" {
		const handleDiskFull, diskFull, quotaExceeded syscall.Errno = 39, 112, 1295
		return errors.Is(err, handleDiskFull) || errors.Is(err, diskFull) || errors.Is(err, quotaExceeded)
	}
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
