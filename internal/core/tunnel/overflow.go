package tunnel

import "time"

const (
	// A bad line seldom loses overflowRun packets in a row, and a full buffer often does.
	overflowRun = 3
	// Runs of two friends within overflowWithin have one cause.
	overflowWithin = time.Second
	// Friends who have backed off soon try for more again.
	overflowMemory = 30 * time.Second
)

// overflow notices that the buffer before our own line is full. That can drop every packet of one friend
// for seconds, until the others have backed off. See journal/bugs/friends-swamp-a-slow-line.md.
type overflow struct {
	friend PeerID // who last lost a run of packets
	runAt  time.Duration
	seenAt time.Duration
}

func (o *overflow) miss(now time.Duration, friend PeerID, packets uint64) {
	if packets < overflowRun {
		return
	}
	if friend != o.friend && o.runAt != 0 && now < o.runAt+overflowWithin {
		o.seenAt = now
	}
	o.friend, o.runAt = friend, now
}

// explains returns how much of a silence that began at some time may be the overflow's doing.
func (o *overflow) explains(began time.Duration) time.Duration {
	switch {
	case o.seenAt == 0 || began >= o.seenAt+overflowMemory:
		return 0
	case began < o.seenAt+overflowWithin:
		return unansweredAfter
	}
	return longestStall
}
