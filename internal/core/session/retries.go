package session

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
)

// Only the reader retries. The gap between a stream's hellos is a share of the
// silence so far, so it grows exponentially, up to Stream.longestGap. Time in which no hello could be sent is no silence.
const (
	// After a flow has closed, the gap is at least retryGap for each hello so far. After silence it is at least the timeout.
	retryGap = 100 * time.Millisecond
	// The longest gap grows by this for each block that the router is reading.
	gapPerBlock = 125 * time.Millisecond
	// A holder that is back may take 20 s to catch up. So from lastCallsFrom until its answer is due, a new stream asks every lastCallGap.
	lastCallsFrom, lastCallGap = 21 * time.Second, 3 * time.Second

	// usualRoundTrip is assumed until the mesh has shown better.
	usualRoundTrip = 750 * time.Millisecond
	leastTimeout   = usualRoundTrip * 5 / 3
	// A hello takes at least as long as this many round trips of its first leg.
	legsInATrip = 3
)

// tries is what a stream has done since it last heard from its holder.
type tries struct {
	hellos    int
	misled    int           // those that busy or other holders answered
	passed    uint32        // the newest attempt among those
	last      time.Duration // when the newest was sent
	notBefore time.Duration // set while there is no claim or way
	wayAt     time.Duration // when there last came to be one; Never while there is none
	away      bool          // a door has said that a holder is out of reach
	held      uint32        // the newest attempt of which it has said so
	hurried   bool          // the router has a new way, so the next is due now

	othersFollow bool // a holder has said so; see Manager.Carry
}

// Counts are the hellos that a router has sent as a reader.
type Counts struct {
	Hellos      uint64
	Retries     uint64        // those that were not the first of their stream
	Stalls      uint64        // retries of a stream that was answered and then fell silent, or nearly
	Openings    uint64        // streams that had early data to send, and were answered
	SecondTrips uint64        // those that had to send it after the handshake
	HeldBack    time.Duration // how long streams have waited for a place in a window
}

// timeout is how long an answer may take before something else is tried. A router
// measures few round trips, and blocks choose them, so those count only so far.
// No block has a say in the round trip of the router's own leg.
func (m *Manager) timeout() time.Duration {
	return max(leastTimeout, legsInATrip*m.legTrip, min(m.roundTrips.Timeout(0, 0), 2*m.roundTrips.Mean(), longestWait/2))
}

// longestGap is short while few blocks are wanted, so that an outage's end is soon noticed.
// But if a guard has lost its holder, all who wait for that holder's blocks meet there, and must not drown it.
// A hello waits there until the next has come. So one that has gone elsewhere, as to the fallback heralds, is soon followed.
func (s *Stream) longestGap() time.Duration {
	gap := min(gapPerBlock*time.Duration(len(s.m.windows)), longestWait)
	if d := s.dialer; d.away && !s.established && (d.held == 0 || s.attempt != d.held+1) {
		gap = longestWait
	}
	return max(s.m.timeout()*3/2, gap)
}

// Retry wakes the streams that wait for a block's claim.
func (m *Manager) Retry(block claim.Address) {
	m.wake(func(s *Stream) bool { return s.dialer.notBefore != 0 && s.link.Block == block })
}

// RetryAll says that the router has a new way. Every stream that awaits an answer tries it.
func (m *Manager) RetryAll() {
	m.wake(func(s *Stream) bool { return !s.attached() })
}

func (m *Manager) wake(wanted func(*Stream) bool) {
	for _, s := range slices.Backward(m.streams) {
		if s.dialer != nil && wanted(s) {
			s.dialer.notBefore, s.dialer.hurried = 0, true
			m.Loop.Wake(&s.task)
		}
	}
}

// redial pings or sends a hello if one is due, and returns when to look again.
func (s *Stream) redial() time.Duration {
	d, now := s.dialer, s.m.Loop.Now()
	if d.probe != nil {
		return s.probeOnce()
	}
	if d.heir {
		return s.tendHeir()
	}
	if now >= s.nextPing() {
		if !s.canTake() {
			s.heard = now // the silence is our own doing
		}
		d.pinged = now
		s.sendAck(recordPing)
	}
	if d.flying && d.landAt != 0 && now >= d.landAt {
		d.window.late(d.tookOff, now)
		s.land()
	}
	if now >= s.nextHello() && s.fly() {
		s.try()
	}
	if d.flying && d.landAt == 0 {
		s.land() // it was given a place, and has no use for it
	}
	switch {
	case d.queued:
		return s.nextPing()
	case d.flying:
		return min(s.nextPing(), s.nextHello(), d.landAt)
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
	case !s.attached(), s.attachments[0].pieces.orders > 0: // a piece has its own time limit
		return sched.Never
	case s.dialer.pinged > s.heard:
		return s.dialer.pinged + longestWait
	}
	// A trickle may never complete a record to acknowledge, and the holder must hear something.
	return min(s.heard+min(max(s.heard-s.active, quiet), longestWait), max(s.spoke, s.dialer.pinged)+longestWait)
}

// silent reports whether an attached stream has heard nothing since its last ping.
func (s *Stream) silent() bool { return s.attached() && s.dialer.pinged > s.heard }

func (s *Stream) nextHello() time.Duration {
	d := s.dialer
	timeout, waited := max(s.m.timeout(), d.roundTrip*3/2), d.last-max(s.heard, min(d.wayAt, d.last))
	due := d.last + max(timeout, min(waited/2, s.longestGap()))
	switch {
	case d.hurried && len(s.attachments) > 0:
		due = d.last + retryGap
	case d.hurried, len(s.attachments) == 0 && d.hellos == 0:
		due = 0
	case len(s.attachments) == 0:
		gap := longestWait
		if d.misled > 1 || d.misled > 0 && s.established { // the holder that it needs may be back, but only one pick in several leads to it
			gap = min(gap, s.longestGap())
		}
		due = d.last + min(max(retryGap*time.Duration(d.hellos), waited/4), gap)
	case !s.attached():
		due = max(due, d.landAt) // one hello to a place
	case !s.canTake():
		return sched.Never
	case s.silent() && d.hellos == 0:
		due = d.pinged + timeout
	case s.silent():
	case s.attachments[0].partial == 0:
		return sched.Never
	default:
		// A trickle shows a queue, and is no progress. Another path may have a shorter one.
		due = max(s.attachments[0].slowSince, d.last) + sched.Doubled(max(timeout, longestWait), d.trickles, maxSilence)
	}
	if call := max(d.dialled+lastCallsFrom, d.last+max(lastCallGap, timeout)); d.away && !s.established && call < d.dialled+promised {
		due = min(due, max(call, d.landAt))
	}
	return max(due, d.notBefore)
}

// retry counts the stream's hellos since it last heard, and its attachments that stalled.
// A flow that was closed in use, or is merely queued, has met no dropper, so the first to follow is like a first try.
func (s *Stream) retry() int {
	d := s.dialer
	switch retry := max(0, d.hellos-d.misled) + max(d.stalls, d.breaks.count-1); {
	case s.silent():
		return retry + 1
	case s.attached():
		return retry + d.trickles
	default:
		return retry
	}
}

// try sends the hello that is due, if there is a claim and a way.
func (s *Stream) try() {
	m, d, now := s.m, s.dialer, s.m.Loop.Now()
	// Silence may be a dead holder's. But if it is a queue, a second holder would send the page too.
	if n := len(s.attachments); n > 0 && !s.attachments[n-1].ready && s.attachments[n-1].pick == d.pick && d.hellos%2 == 0 {
		d.pick++
	}
	if len(d.unheard) > 0 && !s.established && !d.hasFurtherPicks() {
		d.pick, d.scouts = d.unheard[int(s.attempt)%len(d.unheard)], 0
	}
	d.hurried = false
	current, known := m.Lookup(s.link.Block)
	if !known || !s.attach(current) {
		d.notBefore, d.wayAt = now+m.timeout(), sched.Never
		s.land()
		return
	}
	scouts := s.scout(current)
	m.Counts.Hellos, m.Counts.Retries = m.Counts.Hellos+uint64(scouts), m.Counts.Retries+uint64(scouts)
	if d.landAt == 0 {
		d.tookOff, d.landAt = now, now+d.window.stay(m.timeout())
	}
	d.hellos, d.last, d.notBefore, d.wayAt = d.hellos+1+scouts, now, 0, min(d.wayAt, now)
	m.Counts.Hellos++
	if s.attempt != 1 {
		m.Counts.Retries++
		d.window.missed = true
	}
	if s.attached() {
		m.Counts.Stalls++
	}
}
