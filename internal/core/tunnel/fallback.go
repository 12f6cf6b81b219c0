package tunnel

import "time"

// Where the main port fails, the spare port and TCP are tried beside it. A
// tunnel that runs on one of those probes the main port, and goes back.
const (
	fallbackAfter = 2 * time.Second
	// They are tried every quickFallback at first, and every slowDialInterval after eagerFor.
	quickFallback = time.Second
	eagerFor      = 10 * time.Second
	// streamMemory is how long TCP is known to work.
	streamMemory = 10 * time.Second
	// spareLifetime ends a spare port that has not worked: its gateway entry may be dead too.
	spareLifetime = 20 * time.Second

	probeInterval = 3 * time.Second
	// Some filters pass a few datagrams, and then none. If the main port fails
	// within trialTime of our return, the next probe waits: firstWary, doubling up to maxWary.
	trialTime = time.Minute
	firstWary = 15 * time.Second
	maxWary   = 4 * time.Minute
)

type fallback struct {
	dialSince    time.Duration // Never while the tunnel works
	lastFallback time.Duration
	streamHeard  time.Duration // when TCP was last known to work
	chosenAt     time.Duration

	spare      uint16 // the port's number; 0 if closed
	spareSince time.Duration

	leftAt, returnedAt time.Duration // the main port
	lastWish           time.Duration
	probeAt, wary      time.Duration
}

func newFallback() fallback {
	return fallback{
		dialSince: Never, lastFallback: longAgo, streamHeard: longAgo, chosenAt: longAgo, spareSince: longAgo, returnedAt: longAgo,
	}
}

// tryFallbacks follows each dialling from the main port.
func (p *peer) tryFallbacks(now time.Duration) {
	failing, gap := now-p.dialSince, quickFallback
	if failing > eagerFor {
		gap = slowDialInterval
	}
	needed := failing >= fallbackAfter || p.way.Carrier != MainPort || now-p.returnedAt < trialTime
	if p.endpoint.host == nil || !needed || now-p.lastFallback < gap {
		return
	}
	p.lastFallback = now
	if failing >= fallbackAfter && now-p.spareSince >= spareLifetime {
		p.spare, p.spareSince = p.endpoint.host.OpenSpare(p.id), now
		p.place.NoteSoon(now)
	}
	if p.spare != 0 {
		p.callBy(now, SparePort)
	}
	p.callBy(now, Dialled)
}

// shuns reports whether a response is better ignored. UDP that passes only
// hellos would win every race with TCP, and the tunnel would never work.
func (p *peer) shuns(now time.Duration, from Way) bool {
	failedOnUDP := p.current != nil && p.dialSince != Never && !p.way.Carrier.Stream()
	return failedOnUDP && !from.Carrier.Stream() && now-p.streamHeard < streamMemory
}

// bestCarrier is the one to probe, unless the tunnel is on it.
func (p *peer) bestCarrier(now time.Duration) (best Carrier, onIt bool) {
	if p.avoidsUDP(now) {
		return Dialled, p.way.Carrier.Stream()
	}
	return MainPort, p.way.Carrier == MainPort
}

// reviewCarrier runs on each tick at which the tunnel works.
func (p *peer) reviewCarrier(now time.Duration) {
	p.dialSince = Never
	if p.way.Carrier != SparePort && now-p.chosenAt >= settleTime {
		p.closeSpare()
	}
	best, onIt := p.bestCarrier(now)
	if onIt || now < p.probeAt {
		return
	}
	p.probeAt = now + probeInterval + restsForAPing*p.rest()
	if p.way.Carrier == SparePort && best == MainPort { // a dead entry ends only with silence, and we cannot know how long
		p.probeAt += now - p.leftAt
	}
	p.dials++
	for to := range p.targets(now) {
		p.sendHello(now, Way{to, best}, kindProbe, 0, nil)
	}
}

func (p *peer) closeSpare() {
	if p.spare != 0 {
		p.endpoint.host.CloseSpare(p.id)
	}
	p.spare, p.spareSince = 0, longAgo
}

// receiveProbe takes a probe or its echo.
func (p *peer) receiveProbe(now time.Duration, from Way, h hello) bool {
	best, onIt := p.bestCarrier(now)
	switch {
	case from.Carrier == SparePort || !p.proven || h.incarnation != p.theirIncarnation():
		return false
	case h.kind == kindProbe:
		p.sendHello(now, from, kindEcho, h.incarnation, nil)
	case from.Carrier == best && !onIt:
		p.choose(now, from)
		p.ping(now)
	}
	return true
}

func (p *peer) changeCarrier(now time.Duration, from, to Carrier) {
	if from.Stream() {
		p.streamHeard = p.lastHeard
	}
	if from.Stream() != to.Stream() {
		p.throttle.poor = 0
		p.congestion.SearchAfresh()
		if to.Stream() && p.throttle.wantsStream() { // so that a verdict against it needs a cut
			p.congestion.Scale(2*streamGain, p.rtt.recent.Least())
		}
	}
	switch {
	case from != MainPort && to == MainPort:
		p.returnedAt = now
	case from == MainPort && to != MainPort:
		p.wary = min(max(2*p.wary, firstWary), maxWary)
		if now-p.returnedAt > trialTime {
			p.wary = 0
		}
		p.leftAt, p.probeAt = now, now+settleTime+p.wary
	}
}
