package tunnel

import "time"

const (
	// A silence of stallFrom is more than a lost heartbeat explains.
	stallFrom = 2 * downAfter / 3
	// A link that has stalled may be silent half as long again, up to longestStall, for stallMemory.
	longestStall = 5 * time.Second
	stallMemory  = 2 * time.Minute
	// A router that has just read a packet late is starved, and may stand still for latePatience times as long.
	latePatience = 4
	lateMemory   = 20 * time.Second
)

// stalls tells a line that falls silent now and then, as a radio does, from a dead one.
// Going down breaks every flow on a link, so only a link with no such history goes down at downAfter.
type stalls struct {
	count     uint64        // silences of downAfter or more that the tunnel stayed up through
	resumedAt time.Duration // the end of the last stall
	longest   time.Duration
	longestAt time.Duration
	// latest is the longest that a packet has lately been held up, at either end or between.
	latest, latestAt time.Duration
}

func (s *stalls) noteUnread(now, waited time.Duration) {
	if waited*latePatience > downAfter && waited >= s.lateness(now) {
		s.latest, s.latestAt = waited, now
	}
}

func (s *stalls) lateness(now time.Duration) time.Duration {
	if now-s.latestAt > lateMemory {
		return 0
	}
	return s.latest
}

// note takes a silence that has just ended. Only a link that works most of the time earns patience.
func (s *stalls) note(now, silence time.Duration, up bool) {
	if silence < stallFrom {
		return
	}
	if up && silence >= downAfter {
		s.count++
	}
	worked := now - silence - s.resumedAt
	if s.resumedAt = now; worked < silence || silence > longestStall {
		return
	}
	// Stalls of one kind differ by where in the heartbeat they begin.
	if silence > s.longest-2*heartbeatInterval || now-s.longestAt > stallMemory {
		s.longest, s.longestAt = max(silence, s.remembered(now)), now
	}
}

func (s *stalls) remembered(now time.Duration) time.Duration {
	if now-s.longestAt > stallMemory {
		return 0
	}
	return s.longest
}

// patience is how long a silence that began at some time may last. On a slow
// line, the packets of another tunnel or two can keep ours waiting for longer than downAfter.
func (p *peer) patience(began time.Duration) time.Duration {
	return min(max(p.stalls.remembered(began)*3/2, p.stalls.lateness(began)*latePatience, 2*p.congestion.timeFor(leastWindow), downAfter), longestStall)
}

// forget is for a change of address at either end, which explains the silence and brings another line.
func (s *stalls) forget(now time.Duration) { *s = stalls{count: s.count, resumedAt: now} }
