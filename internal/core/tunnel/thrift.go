package tunnel

import "time"

// Heartbeats and pairs cost 1.4 GB a month for each friend. If either side is thrifty, both rest between
// them, and a silence counts only from when a heartbeat or an answer is due.
const (
	thriftyRest = 10 * time.Second
	// shortRest is for TCP, which ends after 4 s of silence, and for a link that does not work.
	shortRest = 3 * time.Second
	// A thrifty tunnel without traffic measures its delay once in so many rests.
	restsForAPing = 6
)

// SetThrifty has all tunnels send as little as they can while idle. Friends learn it from a new handshake.
func (e *Endpoint) SetThrifty(thrifty bool) { e.thrifty = thrifty }

// rest is how much longer than a tick the two sides may be silent.
func (p *peer) rest() time.Duration {
	switch s := p.current; {
	case s == nil || !s.ours.thrifty && !s.theirs.thrifty:
		return 0
	case p.way.Carrier.Stream():
		return shortRest
	}
	return thriftyRest
}

// silentSince is when the friend was last known to be all right.
func (p *peer) silentSince() time.Duration {
	rest := p.rest()
	if rest == 0 || p.askedAt < p.lastHeard {
		return p.lastHeard + rest
	}
	return min(p.lastHeard+rest, p.askedAt+p.rtt.smoothed)
}
