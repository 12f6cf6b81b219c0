package rate

import "time"

const (
	// Least is the rate that is left on the most crowded line.
	Least = Min / 32
	// slowPath is the rate above which packets are plenty, and the Controller's other evidence is better.
	slowPath = 8 * Min
	// A round is crowded if all its samples met longQueue, or if they met shortQueue and crowdedLoss of its packets were lost.
	longQueue   = 4 * time.Second
	shortQueue  = 50 * time.Millisecond
	crowdedLoss = 0.25
	crowdedCut  = 0.7
	// Beside a queue, the ceiling rises in each second by a share of itself, and by some bytes a second, which evens the senders out.
	riseShare, riseBytes = 1.0 / 16, 50
)

// ceiling keeps all who send into one slow line within that line. They cannot see each other, and each has too
// few packets for the Controller's trials. But they share one queue, so they back off together as TCP's senders do: once
// in each round trip that finds it far too long, or overflowing. Only this takes a rate below Min.
// See journal/crowded-lines.md.
type ceiling struct {
	rate     float64 // 0 if there is none
	queuedAt time.Duration
	crowded  bool // the last round was
	backlog  backlog

	// A round ends with the first answer to a packet that was sent in it.
	from     uint64
	began    time.Duration
	quickest time.Duration
	tally
}

// observe takes an acknowledgement and its packets. It reports whether the queue has gone, and the ceiling with it.
func (c *ceiling) observe(now time.Duration, s Sample, news tally, rate float64) (lifted bool) {
	trip := s.Trip - s.Excused
	c.join(news)
	c.quickest = min(c.quickest, trip)
	if trip-s.LeastTrip > shortQueue {
		c.queuedAt = now
	}
	if carried := c.backlog.observe(s, news, c.queuedAt == now); carried > 0 && carried < min(rate, slowPath) {
		c.rate = max(carried, Least)
	}
	if s.Number < c.from {
		return false
	}
	took := min(now-c.began, 2*(now-s.Sent)).Seconds() // the rest was idle
	delivered := float64(c.bytes-c.lostBytes) / took
	overflowed := c.quickest-s.LeastTrip > shortQueue && c.lostMoreThan(crowdedLoss, 0)
	long := c.quickest-s.LeastTrip > longQueue && s.outward > longQueue/4 // sending less shortens no queue on the way back
	crowded := (overflowed || c.packets > 0 && long) && delivered < slowPath
	switch {
	case crowded && (c.crowded || rate <= Min): // a stall makes one such round
		c.rate = max(crowdedCut*min(rate, max(delivered, MaxDatagram/took)), Least)
		if !overflowed { // the queue may be a download's, which takes all that we give up
			c.rate = max(c.rate, min(rate, 2*MaxDatagram/trip.Seconds()))
		}
	case c.rate == 0:
	case now-c.queuedAt < restAfter/2:
		c.rate += min(now-c.began, time.Second).Seconds() * (riseShare*c.rate + riseBytes)
	default:
		c.rate *= 2
		lifted = c.rate > Min
	}
	if lifted || c.rate > slowPath {
		c.rate = 0
	}
	c.crowded = crowded || c.crowded && c.packets == 0 && c.queuedAt == now
	c.from, c.began, c.quickest, c.tally = s.Next, now, trip, tally{}
	return lifted
}

// backlog follows packets that keep arriving, but at less than half the pace at which they were sent. A line that
// has just become slow holds many seconds of them, and a round would end only after them all. Those that a stall held come at once.
// Their pace is by the friend's clock, since a queue on the way back spreads the acknowledgements too.
type backlog struct {
	first          Sample
	begun          bool
	samples, bytes int
}

// observe returns the rate at which they arrive, once that has gone on for a second, and otherwise 0.
func (b *backlog) observe(s Sample, news tally, queued bool) (carried float64) {
	if news.packets > 0 {
		b.samples, b.bytes = b.samples+1, b.bytes+news.bytes-news.lostBytes
	}
	if took := s.arrivedAfter(b.first); queued && b.begun && took >= 2*(s.Sent-b.first.Sent) {
		if took < time.Second || b.samples < 2*minTrialSamples {
			return 0
		}
		carried = float64(b.bytes) / took.Seconds()
	}
	*b = backlog{first: s, begun: queued}
	return carried
}
