package tunnel

import "time"

const (
	defaultRate = 20e6 / 8 // bytes a second, when the uplink is unknown
	minRate     = 64e3 / 8
	maxRate     = 100e9 / 8

	// A burst is long enough to spare wake-ups, and short enough not to delay
	// urgent payloads or overrun the friend's socket.
	maxBurst      = 8 * time.Millisecond
	minBurst      = time.Millisecond
	maxBurstBytes = 256 << 10
	shallowMemory = time.Minute

	// Queueing delay below lowQueue may be jitter. Above highQueue it is ours to remove.
	lowQueue  = 8 * time.Millisecond
	highQueue = 15 * time.Millisecond
	// fullQueue is more than a busy processor usually adds.
	fullQueue = 80 * time.Millisecond
	maxDrain  = 100 * time.Millisecond

	// A verdict needs this much evidence.
	minTrialTime    = 40 * time.Millisecond
	minTrialSamples = 3
	minTrialPackets = 8

	// Each trial without a queue raises the rate by a step, and doubles the step.
	firstStep       = 1.0 / 256
	firstStepAtHint = firstStep / 256

	// overflowLoss is the loss, on top of twice the path's own, that counts as congestion.
	overflowLoss = 0.08
	// restAfter without a backlog or a queue returns the rate to its resting value.
	restAfter = time.Second
)

// delaySample describes the newest packet in an acknowledgement.
type delaySample struct {
	number, next uint64 // its number, and that of the next packet we shall send
	sent, queued time.Duration
	arrival      uint32 // on the friend's clock
}

// tally counts payload packets whose fate is known.
type tally struct{ packets, bytes, lostPackets, lostBytes int }

// stretch is a run of consecutive samples.
type stretch struct {
	first   delaySample
	samples int
	tally
}

func (s *stretch) add(sample delaySample) {
	if s.samples == 0 {
		*s = stretch{first: sample}
	}
	s.samples++
}

// spans returns how long the stretch took to send and to arrive.
func (s *stretch) spans(last delaySample) (sending, arriving time.Duration) {
	return last.sent + last.queued - s.first.sent - s.first.queued,
		time.Duration(int32(last.arrival-s.first.arrival)) * time.Microsecond
}

// congestion chooses the sending rate. It lowers the rate when the one-way delay
// shows a queue that lasts, or loss is far above the path's own; it raises the
// rate when pacing held data back and no queue formed. Nothing else moves it, so
// neither random loss nor idleness slows a tunnel down.
type congestion struct {
	pacer  pacer
	rate   float64 // bytes a second, with all headers
	burst  time.Duration
	window int // bytes in flight; only a safeguard

	// burstLimit falls when bursts overflow a buffer too shallow to show as delay.
	burstLimit time.Duration
	overflowAt time.Duration

	hint    float64 // the configured uplink, or 0
	resting float64 // the part of the hint that the path has not disproved
	step    float64
	ownLoss float64 // the share of packets that the path loses when not overloaded

	clock     uint32 // the first sample's one-way delay, which includes the clocks' offset
	baseDelay windowedMin

	trialFrom  uint64  // packets from this number on were sent at the present rate
	trial      stretch // since the last verdict
	queue      stretch // since the delay last was below highQueue
	leastQueue time.Duration
	limited    bool // pacing held data back during the trial
	afterCut   bool
	drained    bool // the next packet should meet no queue, so its delay is worth a ping
	limitedAt  time.Duration
	queuedAt   time.Duration
}

func newCongestion(uplinkKbit int) congestion {
	c := congestion{step: 1, burstLimit: maxBurst, limitedAt: longAgo, queuedAt: longAgo}
	rate := defaultRate
	if uplinkKbit > 0 {
		c.hint = min(max(float64(uplinkKbit)*1000/8, minRate), maxRate)
		c.resting, rate = c.hint, c.hint
	}
	c.setRate(rate, 0)
	return c
}

func (c *congestion) setRate(rate float64, roundTrip time.Duration) {
	if rate == c.hint && rate != c.rate {
		c.step = firstStepAtHint
	}
	c.rate = min(max(rate, minRate), maxRate)
	c.burst = min(max(time.Duration(maxBurstBytes/c.rate*float64(time.Second)), minBurst), c.burstLimit)
	c.window = int(min(c.rate*(2*roundTrip+4*maxAckDelay).Seconds(), sequenceWindow*MaxDatagram)) + 8*MaxDatagram
}

func (c *congestion) noteLimited(now time.Duration) { c.limited, c.limitedAt = true, now }

func (c *congestion) delivered(bytes int) {
	for _, t := range [...]*tally{&c.trial.tally, &c.queue.tally} {
		t.packets++
		t.bytes += bytes
	}
}

func (c *congestion) lost(bytes int) {
	c.delivered(bytes)
	for _, t := range [...]*tally{&c.trial.tally, &c.queue.tally} {
		t.lostPackets++
		t.lostBytes += bytes
	}
}

func (c *congestion) restartMeasuring(next uint64) {
	c.trialFrom, c.trial, c.queue, c.limited = next, stretch{}, stretch{}, false
}

// forgetPath discards delays measured on a path that is no longer used.
func (c *congestion) forgetPath(next uint64) {
	c.baseDelay = windowedMin{}
	c.restartMeasuring(next)
}

// queueingDelay returns how much longer the sample took than the fastest packets do.
func (c *congestion) queueingDelay(now time.Duration, s delaySample) time.Duration {
	oneWay := s.arrival - microseconds(s.sent)
	if !c.baseDelay.started {
		c.clock = oneWay
	}
	delay := time.Duration(int32(oneWay-c.clock)) * time.Microsecond
	c.baseDelay.add(now, recentWindow, delay)
	return delay - c.baseDelay.least() - s.queued
}

func (c *congestion) observe(now time.Duration, s delaySample, roundTrip time.Duration) {
	queue := c.queueingDelay(now, s)
	rate := c.rate
	if s.number >= c.trialFrom {
		rate = c.judge(now, s, queue)
	}
	c.setRate(rate, roundTrip)
}

// judge returns the rate to use after a sample that was sent at the present rate.
func (c *congestion) judge(now time.Duration, s delaySample, queue time.Duration) float64 {
	if c.trial.samples == 0 || queue < c.leastQueue {
		c.leastQueue = queue
	}
	c.trial.add(s)
	if queue > highQueue {
		c.queue.add(s)
		c.queuedAt = now
	} else {
		c.queue = stretch{}
	}

	t := &c.trial
	if t.lostPackets >= minTrialPackets+int(float64(t.packets)*(overflowLoss+2*c.ownLoss)) {
		return c.cut(now, s, queue, t, true)
	}
	if q := &c.queue; q.samples > 0 {
		if _, arriving := q.spans(s); q.samples >= minTrialSamples && q.packets >= minTrialPackets && arriving >= minTrialTime {
			return c.cut(now, s, queue, q, queue > fullQueue && q.lostPackets > 0)
		}
		return c.rate
	}
	if sending, _ := t.spans(s); t.packets < minTrialPackets || sending < minTrialTime {
		return c.rate
	}
	return c.raise(now, s, queue)
}

// cut slows down by as much as the stretch arrived slower than it was sent, and
// pauses until the queue has gone.
func (c *congestion) cut(now time.Duration, s delaySample, queue time.Duration, over *stretch, overflowed bool) float64 {
	sending, arriving := over.spans(s)
	share, arrived := 1.0, float64(over.bytes)
	if overflowed {
		arrived -= float64(over.lostBytes)
		share = arrived / float64(over.bytes)
	}
	rate := c.rate * share
	if arriving > max(sending, 0) {
		rate = max(rate*float64(sending)/float64(arriving), min(arrived/arriving.Seconds(), rate))
	}
	if overflowed && queue > highQueue && arriving >= minTrialTime {
		rate = min(rate, arrived/arriving.Seconds()) // the link was busy throughout, so this is its rate
	}
	rate = max(rate, c.rate/32)
	if overflowed && queue < highQueue {
		c.burstLimit, c.overflowAt = max(c.burstLimit/2, minBurst), now
	}
	if overflowed || queue > fullQueue {
		c.resting = min(c.resting, rate)
	} else if rate < c.hint*1.03 && rate > c.hint*0.97 {
		rate = c.hint
	}
	if c.afterCut {
		c.learnOwnLoss()
	}
	c.step, c.afterCut = firstStep, true
	c.drain(now, queue+queue/4)
	c.restartMeasuring(s.next)
	return rate
}

// raise ends a trial that showed no congestion.
func (c *congestion) raise(now time.Duration, s delaySample, queue time.Duration) float64 {
	rate, limited := c.rate, c.limited
	lossy := float64(c.trial.lostPackets) > 2+float64(c.trial.packets)*(overflowLoss/2+2*c.ownLoss)
	if c.afterCut || !limited {
		c.learnOwnLoss()
	}
	c.afterCut = false
	if !limited || lossy || queue > lowQueue {
		if limited && c.leastQueue > lowQueue {
			c.drain(now, c.leastQueue)
			c.restartMeasuring(s.next)
		} else {
			c.restartMeasuring(s.number)
			c.trial.add(s)
			c.leastQueue = queue
		}
		if limited {
			c.step = min(c.step, max(c.step/4, firstStep))
		}
		return rate
	}
	c.resting = max(c.resting, min(rate, c.hint))
	rate *= 1 + c.step
	if c.rate < c.hint {
		rate = min(rate, c.hint)
	}
	c.step = min(2*c.step, 1)
	c.restartMeasuring(s.next)
	return rate
}

func (c *congestion) learnOwnLoss() {
	weight := min(float64(c.trial.packets)/200, 0.25)
	c.ownLoss += weight * (float64(c.trial.lostPackets)/float64(c.trial.packets) - c.ownLoss)
}

// drain pauses a backlogged sender. Data would wait as long in the queue.
func (c *congestion) drain(now, queue time.Duration) {
	if queue > 0 && now-c.limitedAt < minTrialTime {
		c.pacer.busyUntil = max(c.pacer.busyUntil, now) + min(queue+c.burst/2, maxDrain)
		c.drained = true
	}
}

// rest undoes cuts that a passing disturbance caused, once the link is quiet.
func (c *congestion) rest(now time.Duration, next uint64, roundTrip time.Duration) {
	if now-c.overflowAt > shallowMemory {
		c.burstLimit = maxBurst
	}
	if c.rate < c.resting && now-max(c.limitedAt, c.queuedAt) > restAfter {
		c.setRate(c.resting, roundTrip)
		c.restartMeasuring(next)
	}
}
