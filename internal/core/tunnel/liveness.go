package tunnel

import (
	"time"
)

const (
	// A new tunnel sends openingPings in quick succession and comes up after
	// samplesBeforeUp answers, so that routing starts with a good round trip.
	openingPings        = 10
	openingPingInterval = 4 * time.Millisecond
	samplesBeforeUp     = 8
	// idlePingInterval keeps delays measured on a tunnel without traffic.
	idlePingInterval = 5 * time.Second

	// A failure is a flap if the link had worked for less than usefulSpell. Each is
	// remembered for flapMemory after the one before is forgotten. Beyond freeFlaps of them, a link must work for a while before it
	// counts as up: firstHold, doubling up to maxHold.
	usefulSpell = 3 * time.Second
	flapMemory  = 15 * time.Second
	freeFlaps   = 4
	firstHold   = time.Second
	maxHold     = 8 * time.Second
)

// liveness decides whether a tunnel is up.
type liveness struct {
	up    bool
	since time.Duration // of the last change of up

	lastHeard, lastSent time.Duration
	askedAt             time.Duration // when the first packet since lastHeard left that needs an answer
	theirFlags          flags         // of the friend's newest packet
	deaf                bool          // we have heard nothing for longer than a stall lasts
	hearingSince        time.Duration // neither side has been deaf since then
	missed              bool          // the present silence has reached missedAt
	stalls              stalls
	lossIn, lossOut     lossGauge

	// A link is proven once a packet numbered proveFrom or above is
	// acknowledged. Packets that sat in a buffer cannot do that.
	proven    bool
	provenAt  time.Duration
	proveFrom uint64
	pings     int
	lastPing  time.Duration

	flapsUntil time.Duration // when all failures will have been forgotten
	holding    bool
	holdUntil  time.Duration
}

func (p *peer) stateFlags(now time.Duration) (f flags) {
	if now-p.silentSince() >= suspectAfter {
		f |= flagSuspect
	}
	if p.deaf {
		f |= flagDeaf
	}
	if p.holding {
		f |= flagHolding
	}
	if now-p.duplicateAt < duplicateMemory {
		f |= flagCopied
	}
	return f
}

// hear takes note of the friend's newest packet, which came at some time before now.
func (p *peer) hear(now, at time.Duration, f flags, afterLoss bool) {
	p.judgeSteadiness(at, at-p.lastHeard, afterLoss)
	p.missed = false
	if p.deaf {
		p.stalls.note(at, at-p.lastHeard) // it may have begun during a rest
	} else {
		p.stalls.note(at, at-p.silentSince())
	}
	if p.eitherDeaf() {
		p.hearingSince = now
	}
	p.lastHeard, p.theirFlags, p.deaf = max(p.lastHeard, at), f, false
	if f&flagCopied != 0 {
		p.copiedAt = now
	}
	if f&flagDeaf != 0 && p.proven {
		p.fail(now)
	} else if f&flagHolding != 0 {
		p.goDown(now)
	}
	if p.holding && now >= p.holdUntil { // only a packet ends a hold: the link may have died again
		p.holding = false
		p.ping(now)
	}
}

func (p *peer) prove(now time.Duration) {
	if p.proven || p.rtt.samples < samplesBeforeUp {
		return
	}
	p.proven, p.provenAt, p.holdUntil = true, now, now
	if flaps := int((p.flapsUntil - now + flapMemory - 1) / flapMemory); flaps > freeFlaps {
		p.holding, p.holdUntil = true, now+min(firstHold<<(flaps-freeFlaps-1), maxHold)
		p.sendControl(now, flagPing, 0)
	}
}

func (p *peer) tryUp(now time.Duration) {
	if p.up || !p.proven || p.holding || p.theirFlags&flagHolding != 0 {
		return
	}
	fresh := !p.begun
	if fresh {
		p.ailment.begunAt = now
	}
	p.up, p.begun, p.woken, p.since = true, true, true, now
	p.place.ReportSoon()
	p.joinSurvey(now)
	p.endpoint.handler.Up(now, p.id, fresh)
	p.deliverHeld(now)
}

// fail handles a link that has stopped working in one direction or both.
func (p *peer) fail(now time.Duration) {
	if p.proven && p.lastHeard-p.provenAt < usefulSpell {
		const mostFlaps = freeFlaps + 4
		p.flapsUntil = min(max(p.flapsUntil, now)+flapMemory, now+mostFlaps*flapMemory)
	}
	p.proven, p.holding, p.proveFrom = false, false, p.sent.end
	p.goDown(now)
}

func (p *peer) goDown(now time.Duration) {
	if p.up {
		p.up, p.since, p.resumableFrom = false, now, now
		p.place.Down()
		p.abandonFlight()
		p.endpoint.handler.Down(now, p.id)
	}
}

// deafAt is when silence will mean failure. A process that has just been kept
// from running first gets a moment to read what came meanwhile.
func (p *peer) deafAt() time.Duration {
	if p.deaf {
		return Never
	}
	at := p.silentSince() + p.patience(p.lastHeard)
	return min(max(at, p.endpoint.graceUntil), at+downAfter)
}

func (p *peer) eitherDeaf() bool { return p.deaf || p.theirFlags&flagDeaf != 0 }

// pingAt is when the next ping is due, apart from heartbeats.
func (p *peer) pingAt() time.Duration {
	switch {
	case p.eitherDeaf():
		return Never
	case p.steady() && p.lastPing < p.lastHeard+lastSteadyPing:
		return max(p.lastHeard+suspectAfter, p.lastPing+pingInterval)
	case p.proven:
		return max(p.silentSince()+suspectAfter, p.lastPing+p.pingGap())
	case p.pings < openingPings:
		return p.lastPing + openingPingInterval
	default:
		return p.lastPing + p.pingGap()
	}
}

// pingGap grows while answers are overdue, since on a slow or stalled line more pings only lengthen the queue.
func (p *peer) pingGap() time.Duration {
	overdue := p.rtt.smoothed
	from := p.lastHeard - overdue
	if !p.proven {
		from = p.hearingSince
	}
	if p.sent.len() > 0 {
		overdue = max(overdue, p.lastPing-max(p.sent.front().at, from))
	}
	return max(pingInterval, 2*p.congestion.TimeFor(MaxDatagram), (overdue-p.rtt.steady)/4)
}

func (p *peer) ping(now time.Duration) {
	p.lastPing, p.pings = now, min(p.pings+1, openingPings)
	p.sendControl(now, flagPing, 0)
}

func (p *peer) pingIfDue(now time.Duration) {
	if now >= p.pingAt() {
		p.ping(now)
	}
}

// watch runs the timers that take a tunnel up and down.
func (p *peer) watch(now time.Duration) {
	if now-p.lastHeard >= suspectAfter {
		p.excuseOwnStall(now)
		p.missed = now >= p.missedAt()
	}
	if now >= p.deafAt() {
		p.deaf = true
		p.fail(now)
		p.ping(now) // if only our side is deaf, this is how the friend finds out
	}
	if p.inFlight > 0 && now-p.waitingSince > unansweredAfter || p.sent.len() >= maxLogged {
		p.fail(now)
		p.abandonFlight()
	}
	p.pingIfDue(now)
}

func (p *peer) heartbeat(now time.Duration) {
	rest := p.rest()
	if !p.proven {
		rest = min(rest, shortRest)
	}
	switch {
	case p.proven && now-max(p.lastPing, p.lastData) >= max(p.rtt.rise.idleAfter(), restsForAPing*rest):
		p.ping(now)
	case p.throttle.wantsStream() && p.proven && now-p.lastWish >= rest:
		p.lastWish = now
		p.sendControlFrame(now, controlWish, nil)
	case now-p.lastSent < rest+heartbeatSlack:
	case p.eitherDeaf(), p.lossOut.inDoubt():
		p.ping(now)
	default:
		p.sendControl(now, 0, 0)
	}
}

func (p *peer) suspect(now time.Duration) bool {
	unanswered := p.inFlight > 0 && now-p.waitingSince > p.rtt.smoothed+heartbeatInterval
	return p.up && (unanswered || now-p.silentSince() >= suspectAfter || p.theirFlags&flagSuspect != 0)
}
