package tunnel

import (
	"time"

	"lanternwick.org/wick/internal/core/sched"
)

// Two packets that leave together arrive as far apart as the second takes on the narrowest line. Such pairs go by the
// clock, on idle tunnels as on full ones. The rate that traffic finds would cost nothing, but a visitor chooses the traffic.
const (
	// A line is narrow from when it carries under narrowBelow bytes a second, until it carries twice that.
	narrowBelow = 800e3 / 8

	// A small pair goes in every scoutTicks. One that speaks against the verdict starts a trial, with a pair in every trialTicks.
	// Those are larger, unless the line seems to carry under sparingBelow.
	scoutTicks, trialTicks  = 20, 4
	scoutSize, sparingBelow = 192, narrowBelow / 4
	// Each pair against the verdict earns a point, and trialPoints overturn it. Jitter makes up to half of all pairs look
	// slow, but by differing amounts. So a slow one counts only if it is within alike of the last, and a quick one takes two points away.
	trialPoints, alike = 8, 1.5
	// The last point against a line must come from a pair that ends a hush. A quick one acquits it for firstAcquittal, which doubles.
	firstAcquittal, longestAcquittal = 2 * time.Second, 5 * time.Minute
	// A new sequence first lists routes and records, while other friends may still be dialling.
	firstPairAfter = 10 * time.Second
	// Without pairs, as on TCP, a trial ends and a verdict lapses.
	pairsLast = time.Minute
)

// widthGauge judges the pairs that a friend sends.
type widthGauge struct {
	narrow         bool
	last           float64 // the width of the last slow pair
	points         int
	pairAt         time.Duration
	acquittals     int
	acquittedUntil time.Duration
}

func (g *widthGauge) needsHush() bool { return !g.narrow && g.points == trialPoints-1 }

// pair takes the bytes a second that a pair has shown.
func (g *widthGauge) pair(now time.Duration, width float64, hushed bool) {
	if now-g.pairAt > pairsLast {
		g.narrow, g.points = false, 0
	}
	g.pairAt = now
	switch slow := width < narrowBelow; {
	case now < g.acquittedUntil, g.needsHush() && slow && !hushed:
	case g.narrow && width >= 2*narrowBelow:
		g.points++
	case !g.narrow && slow:
		if g.points == 0 || hushed || max(width, g.last) < alike*min(width, g.last) {
			g.points++
		}
		g.last = width
	case g.narrow:
		if slow {
			g.points = max(g.points-1, 0)
		}
	case g.needsHush():
		if now > g.acquittedUntil+longestAcquittal {
			g.acquittals = 0
		}
		g.points, g.acquittedUntil = 0, now+sched.Doubled(firstAcquittal, g.acquittals, longestAcquittal)
		g.acquittals++
	default:
		g.points = max(g.points-2, 0)
	}
	if g.points == trialPoints {
		g.narrow, g.points = !g.narrow, 0
	}
}

func (g *widthGauge) findings(now time.Duration) (f findings) {
	if now-g.pairAt > pairsLast {
		return 0
	}
	if g.narrow {
		f |= findsAiling
	}
	if g.points > 0 {
		f |= wantsPairs
	}
	if g.points > 0 && (g.narrow || g.last >= sparingBelow) {
		f |= wantsLarge
	}
	if g.needsHush() {
		f |= wantsHush
	}
	return f
}

// sendPair runs on the tick. A thrifty tunnel cannot spare the bytes, and TCP keeps no gaps.
func (p *peer) sendPair(now time.Duration) {
	e, asked := p.endpoint, p.friendsFindings(now)
	size, every, hushed := scoutSize, uint(scoutTicks), byte(0)
	switch {
	case asked&wantsHush != 0 && e.hush.ripe:
		every, hushed = 1, 1
	case asked&(wantsPairs|wantsHush) == wantsPairs:
		every = trialTicks
	}
	// Tunnels take turns, or one's pairs would always find the queue that another's have filled.
	if (e.ticks+uint(p.id))%every != 0 || !p.up || now < p.ailment.begunAt+firstPairAfter || p.rest() > 0 || p.way.Carrier.Stream() {
		return
	}
	if asked&wantsLarge != 0 {
		size = p.path.least()
	}
	p.sendFindings(now)
	body := e.payload[:size-packetOverhead-1]
	clear(body)
	body[0] = hushed
	p.sendControlFrame(now, controlPair, body)
	p.congestion.PauseUntil(now + p.congestion.Backlog(now) + p.congestion.TimeFor(p.wireSize(size))) // payloads make room for it
}

// hearPair takes the second packet of a pair, which came so long after the first.
func (p *peer) hearPair(now time.Duration, body []byte, gap time.Duration) {
	if len(body) > 0 && gap != Never {
		width := float64(p.wireSize(packetOverhead+1+len(body))) / max(gap, 1).Seconds()
		p.ailment.width.pair(now, width, body[0] != 0 && !p.mayBeCrowdedOut(width))
	}
}
