package rate

import "time"

// Sample describes the newest packet in an acknowledgement.
type Sample struct {
	Number, Next uint64 // its number, and that of the next packet we shall send
	Sent         time.Duration
	Queued       time.Duration // behind our own burst, if the rate is right
	Excused      time.Duration // may be a wait for a processor
	Arrival      uint32        // on the friend's clock
	Unread       time.Duration // from then until the friend answered
	NextWaited   time.Duration // the age of the oldest packet that is still in flight
	Trip         time.Duration // its round trip, less the time that it or the answer lay unread
	LeastTrip    time.Duration // of the last minutes
	queue        time.Duration // the delay that neither the path nor our burst explains
	waited       time.Duration // the delay that the path does not explain
	LineTotal    uint32        // the Line's, as it was sent
	Shared       time.Duration // the queue that the Line answers for
	news         tally         // the packets that it tells of
	ownLoss      float64       // of its path
	outward      time.Duration // all queues on the way there, roughly
	heldUp       bool          // a holdup came between the sample before and this one
	Probe        int           // its size on the wire, if it was padded to try the path
	InFlight     int           // bytes, after the acknowledgement
}

func (s Sample) sentAfter(earlier Sample) time.Duration {
	return s.Sent + s.Queued - earlier.Sent - earlier.Queued
}

func (s Sample) arrivedAfter(earlier Sample) time.Duration {
	return time.Duration(int32(s.Arrival-earlier.Arrival)) * time.Microsecond
}

// oneWayDelay measures queues in the direction of sending alone. The offset
// between the two clocks cancels out.
type oneWayDelay struct {
	origin uint32
	base   WindowedMin
	long   WindowedMin // outlasts a queue that stands for minutes, but the clocks drift by some milliseconds meanwhile
}

// queueing returns a sample's delay above the recent least, and above that of the last minutes.
func (d *oneWayDelay) queueing(now time.Duration, s Sample) (recent, long time.Duration) {
	oneWay := s.Arrival - uint32(s.Sent/time.Microsecond)
	if !d.base.started {
		d.origin = oneWay
	}
	delay := time.Duration(int32(oneWay-d.origin)) * time.Microsecond
	d.base.Add(now, RecentWindow, delay)
	d.long.Add(now, LongWindow, delay)
	return delay - d.base.Least() - s.Queued, delay - d.long.Least()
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

// arrived leaves out the lost packets.
func (t *tally) arrived() tally {
	return tally{packets: t.packets - t.lostPackets, bytes: t.bytes - t.lostBytes}
}

// lostMoreThan reports whether the losses exceed a share of the packets by a margin.
func (t *tally) lostMoreThan(share float64, margin int) bool {
	return float64(t.lostPackets-margin) > share*float64(t.packets)
}

// stretch sums up consecutive samples, and the packets between the first and the last.
// Time and packets that a holdup took say nothing about the line's rate, and are left out.
type stretch struct {
	last                  Sample
	samples               int
	leastQueue, mostQueue time.Duration
	sendTime, arrivalTime time.Duration
	heldUp                bool
	tally
}

func (s *stretch) add(sample Sample, since tally) {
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
