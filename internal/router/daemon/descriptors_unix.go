//go:build unix

package daemon

import (
	"errors"

	"golang.org/x/sys/unix"
)

// reservedDescriptors are for the router's files and its member's commands.
const reservedDescriptors = 32

// descriptorsAreScarce takes one and looks at its number: the system hands out the lowest that is free.
func descriptorsAreScarce() bool {
	next, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return errors.Is(err, unix.EMFILE)
	}
	_ = unix.Close(next)
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return false
	}
	return limit.Cur-min(reservedDescriptors, limit.Cur/4) <= uint64(next)
}
