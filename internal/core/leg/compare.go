package leg

import (
	"time"

	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

// A full link delays a probe by fewer than this many of its round trips, and of its rounds of requests.
const fullLinkTrips, fullLinkRounds = 64, 4

// CompareWith condemns the leg if its probe is late while a sibling's are quick, and returns when to look again.
// That sibling is the control, and its legs start at the friend via.
func (g *Guest) CompareWith(control *Guest, via route.Friend) time.Duration {
	if !g.Late() || control == g {
		return sched.Never
	}
	if due := g.ComparableAt(via, g.end.probe.moved); g.now() < due {
		return due
	}
	if l := control.Leg(); l != nil && g.end.stalled() {
		l.ProbePage() // it may share the path
	}
	damning, again := control.Vouches(g.end.probe.silentSince())
	if damning {
		g.end.condemn()
	}
	return again
}

// ComparableAt returns when a control behind the friend via may speak against something that the guest has owed since then.
// One behind another friend does not share the guest's link, which a site's pages may have filled.
func (g *Guest) ComparableAt(via route.Friend, then time.Duration) time.Duration {
	if g.end == nil {
		return 0
	}
	friend, _, remote := g.end.channel.End.Link()
	if !remote || via == friend {
		return 0
	}
	return then + g.d.FullLinkDelay(friend)
}

// FullLinkDelay returns the most that the link to a friend can delay a request by being full.
func (d *Dialer) FullLinkDelay(friend route.Friend) time.Duration {
	health := d.Flows.Health(friend) // its queue may have held a probe for seconds, and be gone by now
	return max(fullLinkTrips*health.RTT, fullLinkRounds*health.WorstRTT) + fullLinkRounds*d.Flows.Round(friend)
}

// HopeEnds returns when the guest stops being a reason not to draw another door. Only a control can condemn
// a silent leg, so a router whose legs have all fallen silent needs a new one.
func (g *Guest) HopeEnds() time.Duration {
	switch {
	case !g.Hopeful():
		return 0
	case !g.Late():
		return sched.Never
	}
	return max(g.end.probe.silentSince()+2*leastSilence, g.ComparableAt(Anyone, g.end.probe.moved))
}

// LearnFrom has a new guest pass a whole page before it is used, if a sibling has lost pages.
func (g *Guest) LearnFrom(sibling *Guest) { g.score.pages = g.score.pages || sibling.score.pages }
