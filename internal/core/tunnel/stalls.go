package tunnel

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/tunnel/rate"
)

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
	resumedAt   time.Duration // the end of the last stall
	longest     time.Duration
	longestAt   time.Duration
	unevenUntil time.Duration // silences that begin earlier are not those of a steady link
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
func (s *stalls) note(now, silence time.Duration) {
	if silence < stallFrom {
		return
	}
	worked := now - silence - s.resumedAt
	s.resumedAt = now
	if worked < silence || silence > longestStall {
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

// patience is how long a silence that began at some time may last.
func (p *peer) patience(began time.Duration) time.Duration {
	if silence := p.endpoint.overflow.explains(began); silence > 0 {
		return silence
	}
	return min(max(p.stalls.remembered(began)*3/2, p.slowness(began), downAfter), longestStall)
}

// slowness is the silence that a link can have while it works. On a slow line, the
// packets of other tunnels can keep ours waiting for longer than downAfter.
func (p *peer) slowness(began time.Duration) time.Duration {
	return max(p.stalls.lateness(began)*latePatience, 2*p.congestion.TimeFor(rate.LeastWindow), p.endpoint.round)
}

// stalling reports whether the tunnel is up, but has been silent for longer than its link is while it works.
func (p *peer) stalling(now time.Duration) bool {
	if p.missed && p.up {
		return true
	}
	if !p.up || now-p.lastHeard < downAfter || now < p.endpoint.graceUntil {
		return false
	}
	return now-p.silentSince() >= max(p.slowness(p.lastHeard), downAfter) && now < p.deafAt()
}

// Stalling has a bit for each friend whose tunnel is kept up through a silence, while others are heard.
// Routes must leave it as soon as they would any other: it may be dead, and if the ways to some
// place fail seconds apart, the whole mesh tries each in turn. See journal/the-split.md.
func (e *Endpoint) Stalling(now time.Duration) (friends uint32) {
	for _, p := range e.peers {
		if p.stalling(now) {
			friends |= 1 << p.id
		}
	}
	if friends == 0 || !slices.ContainsFunc(e.peers, func(p *peer) bool { return p.up && now-p.silentSince() < suspectAfter }) {
		return 0 // our own line is silent, and there is no other way
	}
	return friends
}

// Hears reports whether some tunnel is up, and would be so without the patience that it has earned.
func (e *Endpoint) Hears(now time.Duration) bool {
	return slices.ContainsFunc(e.peers, func(p *peer) bool { return p.up && now-p.silentSince() < downAfter })
}

// forget is for a change of address at either end, which explains the silence and brings another line.
func (s *stalls) forget(now time.Duration) { *s = stalls{resumedAt: now} }

// measureRound finds how long our line needs for a window of each friend. It is at least as fast as the fastest tunnel.
func (e *Endpoint) measureRound() {
	fastest, friends := 0.0, 0
	for _, p := range e.peers {
		if p.current != nil {
			fastest, friends = max(fastest, p.congestion.Measured()), friends+1
		}
	}
	e.round = 0
	if fastest > 0 {
		e.round = rate.SendingTime(friends*rate.LeastWindow, fastest)
	}
}
