package engine

import (
	"time"

	"golang.org/x/sys/unix"
)

// uptime reads a clock that runs on while the machine sleeps, and that nobody can set.
func uptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // every kernel that Go runs on has it
	return time.Duration(now.Nano())
}
