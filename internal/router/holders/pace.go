package holders

import (
	"time"

	"lanternwick.org/wick/internal/router/replica"
)

// The simulator plays the traffic between holders at this pace.
const (
	// lookEvery is about how often a follower looks for a first holder that is away.
	lookEvery = 3 * time.Second
	// Once that has been away for patience times as long, the pause grows with its absence. It calls when it is back.
	patience = 60
	// Calls is how often a first holder calls followers that stay away. That outlasts the time that the mesh takes to mend.
	Calls = 8
	// SilentAfter is how long another holder may be silent before it counts as away.
	SilentAfter = 14 * time.Second
	// SearchPause is about how long a follower that has just returned waits after a look.
	SearchPause = lookEvery / 8
	// usualSearch is when that follower has ended its search, unless a visit hangs.
	usualSearch = replica.LeastSearch + 4*SearchPause
)

// LookPause is about how long a follower waits after any later look, by how long it has missed the first holder.
func LookPause(missed time.Duration) time.Duration {
	return min(max(missed/patience, lookEvery), replica.LongestLag/2)
}

// CallPause is about how long a first holder waits after so many calls.
func CallPause(done int) time.Duration { return time.Duration(done+1) * lookEvery / 4 }
