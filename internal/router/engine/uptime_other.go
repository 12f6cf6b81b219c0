//go:build !linux

package engine

import "time"

// uptime reads a clock that runs on while the machine sleeps. Here that is the wall clock, so setting it ahead passes for a sleep.
func uptime() time.Duration { return time.Duration(time.Now().UnixNano()) }
