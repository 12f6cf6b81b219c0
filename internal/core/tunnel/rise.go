package tunnel

import (
	"time"

	"lanternwick.org/wick/internal/core/tunnel/rate"
)

// Routing must follow a path that has grown longer, and must not follow a queue.
// The two look alike, so a router empties its own queue before it believes a
// rise. The friend sees the same rise, and does likewise.
const (
	riseRound  = 3 * time.Second
	riseRounds = 5 // a rise must show in so many in a row
	// emptyAfter so many rounds, and again after each riseRounds more, the queue is emptied.
	emptyAfter = 2
	maxEmptied = time.Second
)

// legs sums up round trips. It takes the least delay of each direction apart,
// as the two queues are seldom empty at once. Each of those is wrong by the
// offset between the clocks, but their sum is right.
type legs struct {
	out, back time.Duration
	sum       time.Duration
	samples   int
}

func (l *legs) add(other legs) {
	if l.samples == 0 {
		*l = other
		return
	}
	*l = legs{min(l.out, other.out), min(l.back, other.back), l.sum + other.sum, l.samples + other.samples}
}

func (l *legs) least() time.Duration { return l.out + l.back }

// swing is how far the mean lies above the least.
func (l *legs) swing() time.Duration { return l.sum/time.Duration(l.samples) - l.least() }

// rise is an unbroken run of round trips that were all well above the steady one.
type rise struct {
	origin  uint32 // the one-way delay of its first sample, on the two clocks
	since   time.Duration
	present legs // since then
	ended   int
	rounds  [riseRounds]legs // the last that have ended
}

func (r *rise) running() bool { return r.present.samples > 0 }

// idleAfter returns how long a tunnel may go without a sample of its round trip.
func (r *rise) idleAfter() time.Duration {
	switch {
	case !r.running():
		return idlePingInterval
	case r.ended == 0:
		return time.Second
	default:
		return 0 // one must meet the emptied queue
	}
}

// followRise takes the acknowledgement of a packet.
func (p *peer) followRise(now time.Duration, packet *sentPacket, a *ack) {
	run, limit := &p.rtt.rise, p.rtt.steady+p.rtt.margin()
	roundTrip, oneWay := now-p.endpoint.waited-packet.at-a.delay, a.arrival-microseconds(packet.at)
	if roundTrip-min(packet.queued, rate.MaxBurst)-p.endpoint.processorDelay() <= limit {
		run.present.samples = 0
		return
	}
	if !run.running() {
		*run = rise{origin: oneWay, since: now}
	}
	out := time.Duration(int32(oneWay-run.origin)) * time.Microsecond
	sample := legs{out, roundTrip - out, roundTrip, 1}
	if now-run.since < riseRound {
		run.present.add(sample)
		return
	}
	run.rounds[run.ended%riseRounds] = run.present
	run.ended, run.since, run.present = run.ended+1, now, sample

	var all legs
	for _, round := range run.rounds[:min(run.ended, riseRounds)] {
		all.add(round)
	}
	switch least := all.least(); {
	case least <= limit:
		*run = rise{}
	case run.ended >= riseRounds && least-2*all.swing() > limit: // a queue of others' making swings by about as much as it adds
		p.rtt.steady, p.rtt.long, *run = least, rate.WindowedMin{}, rise{}
		p.rtt.long.Add(now, rate.LongWindow, least)
	case run.ended%riseRounds == emptyAfter:
		p.endpoint.emptyQueue(now, roundTrip-p.rtt.steady)
	}
}

// emptyQueue pauses the tunnels that have a backlog, until a queue of that
// length has gone and a tick's pings have passed.
func (e *Endpoint) emptyQueue(now, queue time.Duration) {
	for _, p := range e.peers {
		if p.up && p.woken {
			p.congestion.PauseUntil(now + min(queue, maxEmptied) + heartbeatInterval)
		}
	}
}
