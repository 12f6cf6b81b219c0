package holders

import (
	"time"

	"lanternwick.org/wick/internal/router/replica"
)

// The simulator plays the traffic between holders at this pace.
const (
	SilentAfter = silentAfter
	Calls       = calls
	// SearchPause is about how long a follower that has just returned waits after a look.
	SearchPause = lookEvery / 8
)

// LookPause is about how long a follower waits after any later look, by how long it has missed the first holder.
func LookPause(missed time.Duration) time.Duration {
	return min(max(missed/patience, lookEvery), replica.LongestLag/2)
}

// CallPause is about how long a first holder waits after so many calls.
func CallPause(done int) time.Duration { return time.Duration(done+1) * lookEvery / 4 }
