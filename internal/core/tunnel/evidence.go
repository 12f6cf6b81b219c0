package tunnel

import "time"

// delaySample describes the newest packet in an acknowledgement.
type delaySample struct {
	number, next uint64 // its number, and that of the next packet we shall send
	sent         time.Duration
	queued       time.Duration // behind our own burst, if the rate is right
	excused      time.Duration // may be a wait for a processor
	arrival      uint32        // on the friend's clock
	queue        time.Duration // the delay that neither the path nor our burst explains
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

// stretch sums up consecutive samples, and the packets between the first and the last.
type stretch struct {
	first, last           delaySample
	samples               int
	leastQueue, mostQueue time.Duration
	tally
}

func (s *stretch) add(sample delaySample, since tally) {
	if s.samples == 0 {
		*s = stretch{first: sample, last: sample, samples: 1, leastQueue: sample.queue, mostQueue: sample.queue}
		return
	}
	s.last = sample
	s.samples++
	s.leastQueue, s.mostQueue = min(s.leastQueue, sample.queue), max(s.mostQueue, sample.queue)
	s.packets += since.packets
	s.bytes += since.bytes
	s.lostPackets += since.lostPackets
	s.lostBytes += since.lostBytes
}

func (s *stretch) sending() time.Duration {
	return max(s.last.sent+s.last.queued-s.first.sent-s.first.queued, 1)
}

func (s *stretch) arriving() time.Duration {
	return max(time.Duration(int32(s.last.arrival-s.first.arrival))*time.Microsecond, 1)
}

// lostMoreThan reports whether the losses exceed a share of the packets by a margin.
func (s *stretch) lostMoreThan(share float64, margin int) bool {
	return float64(s.lostPackets-margin) > share*float64(s.packets)
}
