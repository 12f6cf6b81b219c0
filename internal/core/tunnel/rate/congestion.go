// Package rate decides how fast a tunnel sends. It sees only what was sent and what was acknowledged, and knows nothing of packets' contents.
package rate

import (
	"cmp"
	"math"
	"time"
)

// What the wire format fixes.
const (
	// MaxDatagram is the largest that a tunnel sends.
	MaxDatagram = 1472
	// MaxAckDelay is the longest that an acknowledgement waits for company.
	MaxAckDelay = 20 * time.Millisecond
	// MaxPackets is the most that may be in flight.
	MaxPackets = 1 << 14
)

// longAgo stands for "not yet" in past times. Subtracting it cannot overflow.
const longAgo = -time.Duration(math.MaxInt64) / 4

const (
	defaultRate = 20e6 / 8 // bytes a second, when the uplink is unknown
	// Min is the least rate that delay alone brings about, or any download on the same line would starve a tunnel.
	Min     = 64e3 / 8
	maxRate = 100e9 / 8

	// MaxBurst is long enough to spare wake-ups, and short enough not to delay
	// urgent payloads or overrun the friend's socket.
	MaxBurst      = 8 * time.Millisecond
	minBurst      = time.Millisecond
	maxBurstBytes = 256 << 10
	shallowMemory = time.Minute

	// Queueing delay below lowQueue may be jitter. Above highQueue it is ours to remove.
	lowQueue  = 8 * time.Millisecond
	highQueue = 15 * time.Millisecond
	// fullQueue is more than a busy processor usually adds.
	fullQueue = 80 * time.Millisecond
	maxDrain  = 100 * time.Millisecond
	// LeastWindow may be in flight at any rate.
	LeastWindow = 8 * MaxDatagram

	// A verdict needs this much evidence.
	minTrialTime    = 40 * time.Millisecond
	minTrialSamples = 3
	minTrialPackets = 8

	// Each trial without a queue raises the rate by a step, and doubles the step.
	firstStep = 1.0 / 256
	// Steps stay small until the rate is well clear of where it was last cut to.
	stepNearCut = 1.0 / 32
	nearCut     = 1.2
	// A cut to below dipShare of what the line carried is a dip, as of a radio or a starved machine.
	// For dipMemory, the way back is taken in steps of dipStep.
	dipShare  = 0.7
	dipStep   = 0.5
	dipMemory = 3 * time.Second
	// HintTrusted is how long an uplink setting that has proved right is not exceeded, since that only builds a queue.
	HintTrusted = 2 * time.Minute

	// Loss is blamed on our rate when it is this much above twice the path's own.
	mildLoss     = 0.04
	overflowLoss = 0.08
	maxOwnLoss   = 0.1
	// outageGap without any arrival, and no queue after it, was an outage and not congestion.
	outageGap = 3 * MaxAckDelay
	// restAfter without a backlog or a queue returns the rate to its resting value.
	restAfter = time.Second
)

// A Controller chooses the sending rate. It lowers the rate when the one-way delay
// shows a queue that lasts, or loss is far above the path's own; it raises the
// rate when pacing held data back and no queue formed. Nothing else moves it, so
// neither random loss nor idleness slows a tunnel down.
type Controller struct {
	pacer  Pacer
	rate   float64 // bytes a second, with all headers
	burst  time.Duration
	window int // bytes in flight; only a safeguard

	probed      float64       // see guessRate
	hint        float64       // the configured uplink, or 0
	resting     float64       // the part of the hint that the path has not disproved
	hintProved  time.Duration // when going above the hint last ended in a cut to it
	step        float64
	cutTo       float64
	beforeDip   float64
	dipAt       time.Duration
	carried     float64 // the rate at which the last stretch arrived
	ownLoss     float64 // the share of packets that the path loses when not overloaded
	burstLimit  burstLimit
	beforeCrawl float64 // the rate to return to, or 0; see Crawl

	ceiling    ceiling
	rounds     rounds
	tolerance  tolerance
	holdups    holdups
	unread     unread
	othersRate func(now time.Duration, asker *Controller) float64

	delay       oneWayDelay
	acked, news tally // since the last sample: all packets, and those of the trial
	lastSampled time.Duration
	trialFrom   uint64  // packets from this number on were sent at the present rate
	trial       stretch // since the last verdict
	standing    stretch // since the queue last was below highQueue

	limited   bool // pacing held data back during the trial
	afterCut  bool
	drained   bool // the next packet should meet no queue, so its delay is worth a ping
	limitedAt time.Duration
	queuedAt  time.Duration
}

// New returns the controller of a new tunnel. othersRate sums the Load of the router's other tunnels.
func New(now time.Duration, uplinkKbit int, othersRate func(time.Duration, *Controller) float64) Controller {
	c := Controller{othersRate: othersRate, unread: unread{lateAt: longAgo}, pacer: Pacer{busyUntil: now}, step: 1, limitedAt: longAgo, queuedAt: longAgo}
	c.SetUplink(uplinkKbit)
	c.setRate(cmp.Or(c.hint, defaultRate), 0)
	return c
}

// SetUplink takes the member's setting, or 0 for none.
func (c *Controller) SetUplink(kbit int) {
	c.hint = 0
	if kbit > 0 {
		c.hint = min(max(float64(kbit)*1000/8, Min), maxRate)
	}
	c.resting, c.hintProved = c.hint, longAgo
}

// SearchAfresh forgets what held the rate down, which may have been the carrier's doing.
func (c *Controller) SearchAfresh() {
	c.rounds = rounds{}
	c.step, c.cutTo, c.ownLoss, c.burstLimit, c.resting, c.tolerance = 1, 0, 0, burstLimit{}, c.hint, tolerance{}
}

func (c *Controller) setRate(rate float64, roundTrip time.Duration) {
	if rate == c.hint && rate != c.rate {
		c.step = firstStep
	}
	c.rate = min(max(rate, Min), maxRate)
	if c.beforeCrawl != 0 {
		c.rate = Min
	}
	if c.ceiling.rate != 0 {
		c.rate = min(c.rate, c.ceiling.rate)
	}
	if c.rounds.limit != 0 {
		c.rate = min(c.rate, c.rounds.limit)
	}
	c.burst = min(max(time.Duration(maxBurstBytes/c.rate*float64(time.Second)), minBurst), c.burstLimit.of(MaxBurst))
	c.window = int(min(c.rate*(2*roundTrip+4*MaxAckDelay).Seconds(), MaxPackets*MaxDatagram)) + min(max(int(c.rate/4), MaxDatagram), LeastWindow)
}

// Crawl keeps the rate at Min for as long as that is wanted, and then gives it back.
func (c *Controller) Crawl(wanted bool, next uint64, roundTrip time.Duration) {
	rate := c.beforeCrawl
	switch {
	case wanted == (rate != 0):
		return
	case wanted:
		c.beforeCrawl = c.rate
	default:
		c.beforeCrawl, c.step = 0, firstStep
	}
	c.setRate(rate, roundTrip)
	c.RestartMeasuring(next)
}

// TimeFor is how long some bytes take at the present rate.
func (c *Controller) TimeFor(bytes int) time.Duration { return SendingTime(bytes, c.rate) }

// Full reports whether the rate has lately held data back.
func (c *Controller) Full(now time.Duration) bool { return now-c.limitedAt < restAfter }

// DropsWithoutQueue reports whether the path has lately overflowed with no delay to show for it, as a policer does.
func (c *Controller) DropsWithoutQueue() bool { return c.burstLimit.limit != 0 }

// Backlogged reports whether the rate is holding data back just now.
func (c *Controller) Backlogged(now time.Duration) bool { return now-c.limitedAt < minTrialTime }

// RestartMeasuring ignores all packets before next.
func (c *Controller) RestartMeasuring(next uint64) {
	c.trialFrom, c.trial, c.standing, c.limited = next, stretch{}, stretch{}, false
}

// Count notes the fate of a packet with a payload.
func (c *Controller) Count(number uint64, bytes int, lost bool) {
	c.acked.count(bytes, lost)
	if number >= c.trialFrom {
		c.news.count(bytes, lost)
	}
}

// Observe takes the sample of an acknowledgement, after its packets were counted. It returns that sample for the Line.
func (c *Controller) Observe(now time.Duration, s Sample, roundTrip time.Duration) Sample {
	base := c.delay.base.Least()
	s.queue, s.outward = c.delay.queueing(now, s)
	s.waited = s.queue + s.Queued - s.Excused
	s.queue = c.tolerance.discount(now, s.queue, c.delay.base.Least()-base) - s.Excused
	c.guessRate(s, roundTrip)
	s.heldUp = c.holdups.explains(now, s)
	s.queue -= max(min(s.Shared-c.tolerance.delay, s.queue), 0)
	if s.heldUp && c.holdups.habitual(now) {
		c.tolerance.allow(now, cushion-c.TimeFor(LeastWindow)) // a slow line has one in its last few packets
	}
	c.unread.observe(now, s, c.acked, roundTrip, c.ownLoss)
	if c.ceiling.observe(now, s, c.acked, c.rate) {
		c.step, c.cutTo = 1, 0
	} else if c.Crowded() {
		c.resting = min(c.resting, max(c.ceiling.rate, Min))
	}
	held := c.rate == c.rounds.limit
	if c.rounds.observe(now, s, c.acked, c.rate, overflowLoss+2*c.ownLoss); held {
		c.rate = max(c.rate, min(c.rounds.limit, c.resting)) // the setting has met nothing against it
	}
	s.news, s.ownLoss, c.acked = c.acked, c.ownLoss, tally{}
	gap := s.Sent - c.lastSampled
	outage := c.news.lostPackets > 0 && gap > outageGap && s.queue < highQueue && c.holdups.excuses(now, gap)
	if outage || c.lastSampled < c.holdups.heardAt || c.unread.late(c.lastSampled) {
		c.news, s.news = c.news.arrived(), s.news.arrived()
	}
	if s.Shared > lowQueue && s.queue < highQueue { // the uplink has overflowed, which is for the Line to mend
		c.news = c.news.arrived()
	}
	if s.queue > highQueue {
		c.queuedAt = now
	}
	rate := c.rate
	if s.Number >= c.trialFrom {
		c.trial.add(s, c.news)
		if s.queue > highQueue {
			c.standing.add(s, c.news)
		} else {
			c.standing = stretch{}
		}
		rate = c.judge(now, roundTrip)
	}
	c.news, c.lastSampled = tally{}, s.Sent
	c.setRate(rate, roundTrip)
	// What gathered during a holdup leaves before more is sent, so that urgent payloads need not queue behind it.
	if s.Sent < c.holdups.longAt && s.queue > highQueue {
		c.window = int(c.rate*(roundTrip+c.tolerance.delay+MaxAckDelay+MaxBurst).Seconds()) + 2*MaxDatagram
	}
	if c.unread.limit > 0 {
		c.window = min(c.window, 2*c.unread.limit+urgentRoom)
	}
	return s
}

// guessRate takes a first rate from the time that a large packet needed, right
// behind another. A slow line would otherwise be given seconds of data at once.
func (c *Controller) guessRate(s Sample, roundTrip time.Duration) {
	before := c.holdups.previous
	if s.Probe == 0 || c.carried != 0 || s.Number != before.Number+1 || s.Sent != before.Sent {
		return
	}
	took := max(s.arrivedAfter(before), 1)
	c.probed = float64(s.Probe) / took.Seconds()
	if took > highQueue { // less may be jitter
		c.setRate(min(c.rate, c.probed), roundTrip)
		c.resting = min(c.resting, c.rate)
	}
}

// judge returns the rate that the evidence so far calls for.
func (c *Controller) judge(now, roundTrip time.Duration) float64 {
	trial, standing := &c.trial, &c.standing
	switch {
	case trial.lostMoreThan(overflowLoss+2*c.ownLoss, minTrialPackets):
		return c.cut(now, trial, true, roundTrip)
	case standing.samples >= minTrialSamples && standing.packets >= minTrialPackets && standing.arriving() >= minTrialTime:
		if standing.heldUp && standing.arriving()-standing.sending() < lowQueue {
			c.rideOut(now, standing, roundTrip)
			break
		}
		if standing.heldUp && standing.samples < 2*minTrialSamples {
			break // a second holdup may have passed for a slow line
		}
		return c.cut(now, standing, standing.last.queue > fullQueue && standing.lostPackets > 0, roundTrip)
	case standing.samples == 0 && trial.packets >= minTrialPackets && trial.sending() >= minTrialTime:
		return c.endTrial(now)
	}
	return c.rate
}

// rideOut lets the queue that a holdup has left run out, and keeps the rate.
func (c *Controller) rideOut(now time.Duration, over *stretch, roundTrip time.Duration) {
	if c.Full(now) && c.othersRate(now, c) == 0 {
		c.tolerance.drained(now, over.mostQueue)
	}
	c.drain(now, c.stillQueued(over.last, roundTrip)-c.burst/2)
	c.RestartMeasuring(over.last.Next)
}

// stillQueued is what may be left of the queue that a sample met: no more than is in flight beyond a round trip.
func (c *Controller) stillQueued(s Sample, roundTrip time.Duration) time.Duration {
	return min(s.queue, c.TimeFor(s.InFlight)-roundTrip)
}

// cut slows down by as much as the stretch arrived slower than it was sent, and
// pauses until the queue has gone.
func (c *Controller) cut(now time.Duration, over *stretch, overflowed bool, roundTrip time.Duration) float64 {
	last, arriving := over.last, over.arriving()
	rate, arrived := c.rate, float64(over.bytes)
	if overflowed {
		arrived -= float64(over.lostBytes)
		rate *= arrived / float64(over.bytes)
	}
	windowFull := !over.heldUp && last.Sent > c.holdups.longAt && last.InFlight > c.window*3/4 // then we sent no faster than packets arrived
	throughput := arrived / arriving.Seconds()
	carried := c.carried
	c.carried = throughput
	rate = min(rate, max(rate*float64(over.sending())/float64(arriving), throughput))
	swamped := last.queue > fullQueue && arriving > 2*over.sending()
	if (overflowed || windowFull || swamped) && last.queue > highQueue && arriving >= minTrialTime {
		rate = min(rate, throughput) // the link was busy throughout, so this is its rate
	}
	rate = max(rate, c.rate/32)
	if overflowed {
		c.tolerance = tolerance{} // so the queue was real
	} else if c.Full(now) {
		rate = c.tolerance.review(now, c.rate, rate, c.rate+c.othersRate(now, c), over.mostQueue)
	}

	if overflowed && last.queue < highQueue {
		c.burstLimit.overflow(now, MaxBurst)
	}
	if overflowed || swamped || last.queue > fullQueue && !over.heldUp {
		c.resting = min(c.resting, rate)
	} else if math.Abs(rate-c.hint) < 0.03*c.hint {
		rate = c.hint
	}
	if c.rate > c.hint && math.Abs(rate-c.hint) < 0.1*c.hint {
		rate, c.hintProved = min(rate, c.hint), now
	}
	if c.afterCut {
		c.learnOwnLoss()
	}
	if rate < dipShare*carried {
		c.beforeDip, c.dipAt = max(c.usualRate(now), min(carried, c.rate)), now
	}
	c.step, c.cutTo, c.afterCut = firstStep, rate, true
	if last.queue < highQueue && last.Unread > lowQueue && !c.unread.late(now-unreadMemory) {
		c.cutTo = 0 // the friend's socket overflowed before its answers were late, so the line's rate need not be near
	}
	if last.Sent < c.holdups.longAt { // the window has been draining it since
		c.drain(now, c.stillQueued(last, roundTrip))
	} else {
		c.drain(now, last.queue+last.queue/4)
	}
	c.RestartMeasuring(last.Next)
	return rate
}

// endTrial judges a trial that left no standing queue.
func (c *Controller) endTrial(now time.Duration) float64 {
	trial, limited, rate := c.trial, c.limited, c.rate
	if trial.mostQueue <= highQueue {
		c.tolerance.drains, c.holdups.calm = 0, true
	}
	lossy := trial.lostMoreThan(mildLoss+2*c.ownLoss, 2)
	if c.afterCut || !limited {
		c.learnOwnLoss()
	}
	c.afterCut, c.carried = false, float64(trial.bytes-trial.lostBytes)/trial.arriving().Seconds()
	c.RestartMeasuring(trial.last.Next)
	switch {
	case limited && lossy: // if the loss stays at a lower rate, it is the path's own
		c.afterCut = true
		return rate * (1 - mildLoss)
	case limited && trial.leastQueue > lowQueue:
		c.drain(now, trial.leastQueue)
		c.step = min(c.step, firstStep)
	case limited && c.hasRoom(now, &trial):
		return c.raise(now)
	default: // nothing changes, so packets already on their way count for the next trial
		c.trialFrom = trial.last.Number
		c.trial.add(trial.last, tally{})
	}
	return rate
}

// hasRoom reports whether a trial is reason to go faster. Short bursts say
// little, so they never overrule the member's setting.
func (c *Controller) hasRoom(now time.Duration, trial *stretch) bool {
	late := c.pacer.lead > c.burst/2 // then going faster makes up for time that the line stood idle
	if c.rate == c.hint && now-c.hintProved < HintTrusted && !late {
		return false
	}
	sustained := !trial.heldUp && float64(trial.bytes) > 0.8*c.rate*trial.arriving().Seconds()
	return trial.last.queue <= lowQueue && (sustained || c.rate < c.hint || c.hint == 0 && trial.mostQueue <= lowQueue)
}

func (c *Controller) raise(now time.Duration) float64 {
	c.tolerance.cuts = max(c.tolerance.cuts-1, 0)
	c.resting = max(c.resting, min(c.rate, c.hint))
	rate := max(c.rate*(1+c.step), min(c.rate*(1+dipStep), c.usualRate(now)))
	if c.rate < c.hint {
		rate = min(rate, c.hint)
	}
	c.step = min(2*c.step, 1)
	if rate < c.cutTo*nearCut {
		c.step = min(c.step, stepNearCut)
	}
	return rate
}

// usualRate is what the line carried before its last dip, or 0 if that was long ago.
func (c *Controller) usualRate(now time.Duration) float64 {
	if now-c.dipAt > dipMemory {
		return 0
	}
	return c.beforeDip
}

func (c *Controller) learnOwnLoss() {
	weight := min(float64(c.trial.packets)/100, 0.25)
	c.ownLoss += weight * (float64(c.trial.lostPackets)/float64(max(c.trial.packets, 1)) - c.ownLoss)
	c.ownLoss = min(c.ownLoss, maxOwnLoss)
}

// drain pauses a backlogged sender, whose data would wait as long in the queue.
// The queue must really empty, or its rest would come to count as the path's delay.
func (c *Controller) drain(now, queue time.Duration) {
	if queue > 0 && c.Backlogged(now) {
		c.pacer.busyUntil = max(c.pacer.busyUntil, now) + min(queue+c.burst/2+c.pacer.lead, max(maxDrain, c.TimeFor(LeastWindow)))
		c.drained = true
	}
}

// Rest undoes what a passing disturbance caused, once the link is quiet.
func (c *Controller) Rest(now time.Duration, next uint64, roundTrip time.Duration) {
	c.burstLimit.fade(now)
	if c.rate < c.resting && now-max(c.limitedAt, c.queuedAt) > restAfter {
		c.tolerance.cuts = 0
		c.setRate(c.resting, roundTrip)
		c.RestartMeasuring(next)
	}
}
