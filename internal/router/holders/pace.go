package holders

import "time"

// The simulator plays the traffic between holders at this pace.
const (
	PingEvery   = pingEvery
	Overdue     = overdue
	SilentAfter = silentAfter
	Calls       = calls
	LeastSearch = leastSearch
	// SearchPause is about how long a follower that has just returned waits after a look.
	SearchPause = lookEvery / 8
	// AwayAfter is how long after a follower's last message the first holder takes it to be away, and posts a signpost for any change.
	AwayAfter = overdue + leftAfter
)

// LookPause is about how long a follower waits after any later look, by how long it has missed the first holder.
func LookPause(missed time.Duration) time.Duration {
	return min(max(missed/patience, lookEvery), longestLag/2)
}

// CallPause is about how long a first holder waits after so many calls.
func CallPause(done int) time.Duration { return time.Duration(done+1) * lookEvery / 4 }
