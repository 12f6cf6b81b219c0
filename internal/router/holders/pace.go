package holders

import "time"

// The simulator plays the traffic between holders at this pace.
const (
	PingEvery   = pingEvery
	Overdue     = overdue
	SilentAfter = silentAfter
	Calls       = calls
	// AwayAfter is how long after a follower's last message the first holder takes it to be away, and posts a signpost for any change.
	AwayAfter = overdue + startWait
)

// LookPause is about how long a follower waits after a look, by how long it has been searching and how long it has missed the first holder.
func LookPause(searching, missed time.Duration, met bool) time.Duration {
	if !met && searching < leastSearch {
		return lookEvery / 8
	}
	return min(max(missed/patience, lookEvery), longestLag/2)
}

// CallPause is about how long a first holder waits after so many calls.
func CallPause(done int) time.Duration { return time.Duration(done+1) * lookEvery / 4 }
