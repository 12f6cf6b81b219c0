// Package virtual runs a loop in virtual time, for the tests of the core. What happens at one moment
// happens in the order in which it was planned, so a seed gives the same run every time.
package virtual

import (
	"time"

	"lanternwick.org/wick/internal/core/sched"
)

// At has the loop call do once, at that time.
func At(loop *sched.Loop, when time.Duration, do func()) { loop.At(&sched.Task{Run: do}, when) }

// Until runs the loop from one deadline to the next, and reports whether done came to hold within limit.
func Until(loop *sched.Loop, limit time.Duration, done func() bool) bool {
	for end := loop.Now() + limit; !done(); loop.Run() {
		if loop.Deadline() > end {
			loop.Advance(end)
			return false
		}
		loop.Advance(loop.Deadline())
	}
	return true
}

// Pass runs the loop for that long.
func Pass(loop *sched.Loop, d time.Duration) { Until(loop, d, func() bool { return false }) }
