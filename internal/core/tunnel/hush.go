package tunnel

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/tunnel/rate"
)

// A token bucket passes a pair at once, unless traffic has emptied it. So a visitor could make such a line look narrow,
// and the last pair of a trial must find it idle. In a hush, a router's slow tunnels send no payloads.
const (
	// A hush lasts until nothing has been in flight for a tick, or for longestHush. The next waits for as long.
	longestHush = 2 * time.Second
	// Any friend can ask for one, so they come hushGap apart, but for the first few.
	hushGap, hushBurst = 30 * time.Second, 8
)

type hush struct {
	until time.Duration
	idle  bool // nothing was in flight at its last tick
	ripe  bool // it ends on this tick, and the line has rested
	spent sched.Budget
}

// keepHush runs on the tick.
func (e *Endpoint) keepHush(now time.Duration) {
	h := &e.hush
	asks := func(p *peer) bool { return p.up && p.friendsFindings(now)&wantsHush != 0 }
	if h.ripe, h.idle = h.idle, false; h.ripe {
		h.until = now
	}
	if now >= h.until+longestHush && slices.ContainsFunc(e.peers, asks) && h.spent.Take(now, hushGap, hushBurst) {
		h.until = now + longestHush
	}
	if now >= h.until {
		return
	}
	h.idle = true
	for _, p := range e.peers {
		if asks(p) || p.up && p.rate() < 2*narrowBelow {
			p.congestion.PauseUntil(now + heartbeatInterval + 2*rate.MaxBurst)
			h.idle = h.idle && p.inFlight == 0
		}
	}
}

// inflow is the bytes that came from a friend between the last two ticks.
type inflow struct{ bytes, total uint64 }

func (f *inflow) tick(total uint64) { *f = inflow{total - f.total, total} }

// mayBeCrowdedOut reports whether other friends, who keep no hush, have been sending about as fast as a pair has come.
// The bucket may then be in front of this router. If they send much more, it is not.
func (p *peer) mayBeCrowdedOut(width float64) bool {
	came := 0.0
	for _, other := range p.endpoint.peers {
		if other != p {
			came += float64(other.ailment.inflow.bytes) / heartbeatInterval.Seconds()
		}
	}
	return came > width/2 && came < 4*narrowBelow
}
