package session

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
)

// Hellos go unanswered when a way is dead, and also when the mesh or this router
// is overloaded. More hellos cure the first and feed the second. So a router's
// streams share one budget for retries, which timely answers refund.
const (
	retryPrice = 3 * time.Second
	retryBurst = 64
	// The last quarter is kept for each stream's first youngRetries, so that streams
	// which wait for a dead block do not hold up the others.
	youngRetries = 4
	// After a flow breaks the next one starts at once, then at gaps that grow by retryGap.
	retryGap = 100 * time.Millisecond

	// Hellos of streams that are no longer fresh are paced, so that fresh ones find room.
	backlogGap   = 5 * time.Millisecond
	backlogBurst = 128

	// usualRoundTrip is assumed until the mesh has shown better.
	usualRoundTrip = 750 * time.Millisecond
	leastTimeout   = usualRoundTrip * 5 / 3
)

// tries is what a stream has done since it last heard from its holder.
type tries struct {
	hellos    int
	paid      int           // those of them that the budget paid for
	misled    int           // those that busy or other holders answered
	queued    bool          // the holder has said that its bytes are merely late
	gated     bool          // the next waits for its turn among the backlog
	last      time.Duration // when the newest was sent
	notBefore time.Duration // set while there is no claim, way or budget
}

// timeout is how long an answer may take before something else is tried. A router
// measures few round trips, and blocks choose them, so their spread counts only so far.
func (m *Manager) timeout() time.Duration {
	return max(leastTimeout, min(m.roundTrips.Timeout(0, 0), 2*m.roundTrips.Mean(), longestWait/2))
}

// observe takes a hello's round trip, and reports whether it was within the timeout.
func (m *Manager) observe(roundTrip time.Duration) (timely bool) {
	timeout := m.timeout()
	m.roundTrips.Observe(min(roundTrip, 2*timeout))
	return roundTrip <= timeout
}

// Retry wakes the streams that wait for a block's claim, or for a way to it.
func (m *Manager) Retry(block claim.Address) {
	m.unpark(func(s *Stream) bool { return s.link.Block == block })
}

// RetryAll is Retry for every block.
func (m *Manager) RetryAll() { m.unpark(func(*Stream) bool { return true }) }

func (m *Manager) unpark(wanted func(*Stream) bool) {
	for _, s := range slices.Backward(m.parked) {
		if s.err == nil && wanted(s) {
			s.dialer.parked, s.dialer.notBefore = false, 0
			m.Loop.Wake(&s.task)
		}
	}
	m.parked = slices.DeleteFunc(m.parked, func(s *Stream) bool { return s.err != nil || !s.dialer.parked })
}

func (s *Stream) park() {
	m := s.m
	if len(m.parked) > 2*len(m.streams) {
		m.unpark(func(*Stream) bool { return false })
	}
	if !s.dialer.parked {
		s.dialer.parked, m.parked = true, append(m.parked, s)
	}
}

// redial pings or sends a hello if one is due, and returns when to look again.
func (s *Stream) redial() time.Duration {
	d, now := s.dialer, s.m.Loop.Now()
	if d.probe != nil {
		return s.probeOnce()
	}
	if now >= s.nextPing() {
		if !s.canTake() {
			s.heard = now // the silence is our own doing
		}
		d.pinged = now
		s.sendAck(recordPing)
	}
	if now >= s.nextHello() {
		s.try()
	}
	if d.gated {
		return s.nextPing() // the gate runs the task again
	}
	return min(s.nextPing(), s.nextHello())
}

func (s *Stream) probeOnce() time.Duration {
	if current, known := s.m.Lookup(s.link.Block); known && s.attempt == 0 {
		s.attach(current)
	}
	if len(s.attachments) == 0 {
		s.finish(ErrUnreachable)
	}
	return sched.Never
}

// nextPing comes soon after data, when more may be missing, and then ever later.
func (s *Stream) nextPing() time.Duration {
	switch {
	case !s.attached():
		return sched.Never
	case s.dialer.pinged > s.heard:
		return s.dialer.pinged + longestWait
	}
	// A trickle may never complete a record to acknowledge, and the holder must hear something.
	return min(s.heard+min(max(s.heard-s.active, quiet), longestWait), max(s.spoke, s.dialer.pinged)+longestWait)
}

func (s *Stream) nextHello() time.Duration {
	d, timeout := s.dialer, s.m.timeout()
	race := d.last + min(timeout*time.Duration(15+d.hellos)/16, longestWait)
	switch {
	case len(s.attachments) == 0:
		race = d.last + min(retryGap*time.Duration(d.hellos), timeout)
	case !s.attached():
	case d.pinged <= s.heard || !s.canTake():
		return sched.Never
	case d.queued:
		race = max(race, s.heard+longestWait)
	case d.hellos == 0:
		race = d.pinged + timeout
	}
	return max(race, d.notBefore)
}

// failed counts the flows that broke or stayed silent since the stream last heard, and those that stalled.
func (s *Stream) failed() int {
	if s.established {
		return s.dialer.hellos - s.dialer.misled + 1 + s.dialer.stalls
	}
	return s.dialer.hellos - s.dialer.misled
}

// stale reports whether the stream is part of a backlog.
func (s *Stream) stale() bool { return s.m.Loop.Now() >= s.heard+freshFor }

// try sends the hello that is due, if there is a claim, a budget and a way.
func (s *Stream) try() {
	m, d, now := s.m, s.dialer, s.m.Loop.Now()
	current, known := m.Lookup(s.link.Block)
	d.notBefore, d.gated = now+m.timeout(), false
	if !known {
		s.park()
		return
	}
	if d.gated = s.stale() && !m.backlog.Pass(&s.task); d.gated {
		d.notBefore = 0
		return
	}
	// The start of a stream is free, and so is the first try after a break.
	// However little is left, a stream tries once in longestWait.
	free, burst := d.hellos == 0 && len(s.attachments) == 0, retryBurst
	if d.hellos > youngRetries {
		burst -= retryBurst / 4
	}
	paid := !free && m.retries.Take(now, retryPrice, burst)
	if anyway := max(d.last, s.heard) + longestWait; !free && !paid && now < anyway {
		d.notBefore = min(d.notBefore, anyway)
		return
	}
	// Silence may be a dead holder's. But if it is a queue, a second holder would send the page too.
	if n := len(s.attachments); n > 0 && !s.attachments[n-1].ready && s.attachments[n-1].pick == d.pick && d.hellos%2 == 0 {
		d.pick++
	}
	if !s.attach(current) {
		if paid {
			m.retries.Refund(retryPrice)
		}
		s.park()
		return
	}
	d.hellos, d.last, d.notBefore = d.hellos+1, now, 0
	if paid {
		d.paid++
	}
}
