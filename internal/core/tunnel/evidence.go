package tunnel

import "time"

// delaySample describes the newest packet in an acknowledgement.
type delaySample struct {
	number, next uint64 // its number, and that of the next packet we shall send
	sent         time.Duration
	queued       time.Duration // behind our own burst, if the rate is right
	excused      time.Duration // may be a wait for a processor
	arrival      uint32        // on the friend's clock
	unread       time.Duration // from then until the friend answered
	nextWaited   time.Duration // the age of the oldest packet that is still in flight
	queue        time.Duration // the delay that neither the path nor our burst explains
	heldUp       bool          // a holdup came between the sample before and this one
	probe        int           // its size on the wire, if it was padded to try the path
	inFlight     int           // bytes, after the acknowledgement
}

func (s delaySample) sentAfter(earlier delaySample) time.Duration {
	return s.sent + s.queued - earlier.sent - earlier.queued
}

func (s delaySample) arrivedAfter(earlier delaySample) time.Duration {
	return time.Duration(int32(s.arrival-earlier.arrival)) * time.Microsecond
}

// oneWayDelay measures queues in the direction of sending alone. The offset
// between the two clocks cancels out.
type oneWayDelay struct {
	origin uint32
	base   windowedMin
}

func (d *oneWayDelay) queueing(now time.Duration, s delaySample) time.Duration {
	oneWay := s.arrival - microseconds(s.sent)
	if !d.base.started {
		d.origin = oneWay
	}
	delay := time.Duration(int32(oneWay-d.origin)) * time.Microsecond
	d.base.add(now, recentWindow, delay)
	return delay - d.base.least() - s.queued
}

// tally counts packets with payloads whose fate is known, the lost ones included.
type tally struct{ packets, bytes, lostPackets, lostBytes int }

func (t *tally) count(bytes int, lost bool) {
	t.packets++
	t.bytes += bytes
	if lost {
		t.lostPackets++
		t.lostBytes += bytes
	}
}

func (t *tally) join(other tally) {
	*t = tally{t.packets + other.packets, t.bytes + other.bytes, t.lostPackets + other.lostPackets, t.lostBytes + other.lostBytes}
}

// lostMoreThan reports whether the losses exceed a share of the packets by a margin.
func (t *tally) lostMoreThan(share float64, margin int) bool {
	return float64(t.lostPackets-margin) > share*float64(t.packets)
}

// stretch sums up consecutive samples, and the packets between the first and the last.
// Time and packets that a holdup took say nothing about the line's rate, and are left out.
type stretch struct {
	last                  delaySample
	samples               int
	leastQueue, mostQueue time.Duration
	sendTime, arrivalTime time.Duration
	heldUp                bool
	tally
}

func (s *stretch) add(sample delaySample, since tally) {
	if s.samples == 0 {
		*s = stretch{last: sample, samples: 1, leastQueue: sample.queue, mostQueue: sample.queue, heldUp: sample.heldUp}
		return
	}
	previous := s.last
	s.last = sample
	s.leastQueue, s.mostQueue = min(s.leastQueue, sample.queue), max(s.mostQueue, sample.queue)
	if sample.heldUp {
		s.heldUp = true
		return
	}
	s.samples++
	s.sendTime += sample.sentAfter(previous)
	s.arrivalTime += sample.arrivedAfter(previous)
	s.join(since)
}

func (s *stretch) sending() time.Duration { return max(s.sendTime, 1) }

func (s *stretch) arriving() time.Duration { return max(s.arrivalTime, 1) }
