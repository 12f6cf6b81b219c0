package rate

import (
	"math"
	"time"
)

const (
	// LateAnswer is longer than any acknowledgement waits for company, so the packet lay unread.
	LateAnswer = 2*MaxAckDelay + 5*time.Millisecond
	// unreadRound outlasts a friend's usual turn on a shared processor, and unreadAim keeps it busy.
	unreadRound = 100 * time.Millisecond
	unreadAim   = 20 * time.Millisecond
	// Urgent payloads may go past the limit, by as much again and urgentRoom. The friend
	// may be late through no fault of ours, and they are a small part of all that it reads.
	urgentRoom      = 1 << 20
	leastUnread     = 64 << 10
	firstUnreadStep = 1.0 / 16
	mostUnreadStep  = 1.0 / 4
	// From recoveredAfter the last late answer the limit doubles in each round, and unreadMemory after it there is none.
	recoveredAfter = 500 * time.Millisecond
	unreadMemory   = 3 * time.Second
)

// unread keeps the socket of a friend that is short of processor time nearly empty. What
// waits there is in no order, whereas what we hold back leaves by its urgency. It limits the
// bytes in flight and not the rate, since such a friend reads in bursts, and the line is as
// fast as ever. See journal/starved-routers.md.
type unread struct {
	limit  int // 0 if there is none
	step   float64
	lateAt time.Duration // when we last heard that a packet had lain unread

	// A round lasts for unreadRound from the first answer to a packet that was sent under its limit.
	from  uint64
	round unreadRoundSoFar
}

type unreadRoundSoFar struct {
	began, firstSent time.Duration
	samples          int
	leastWait        time.Duration
	inFlight         int // the most
	tally
}

// late reports whether a packet that was sent at some time may have found the socket full.
func (u *unread) late(sent time.Duration) bool { return sent < u.lateAt }

// observe takes an acknowledgement and its packets. Losses above ownLoss are not the path's.
func (u *unread) observe(now time.Duration, s Sample, news tally, roundTrip time.Duration, ownLoss float64) {
	if s.Unread > LateAnswer {
		u.lateAt = now
	}
	if now-u.lateAt > unreadMemory+2*roundTrip {
		u.limit, u.round = 0, unreadRoundSoFar{}
		return
	}
	if s.Number < u.from {
		return
	}
	r, wait := &u.round, min(s.Unread, s.NextWaited-roundTrip)
	r.samples++
	if r.samples == 1 {
		r.began, r.firstSent, r.leastWait, news = now, s.Sent, wait, tally{}
	}
	r.leastWait, r.inFlight = min(r.leastWait, wait), max(r.inFlight, s.InFlight+news.bytes)
	r.join(news)
	if now-r.began < unreadRound || r.samples < minTrialSamples {
		return
	}
	flight := u.within(r.inFlight)
	limit := flight
	if r.leastWait > LateAnswer { // it never caught up, so it read as fast as it can
		limit = min(limit, int(float64(r.bytes-r.lostBytes)*float64(roundTrip+unreadAim)/float64(now-r.began)))
	}
	if r.lostMoreThan(mildLoss+2*ownLoss, 2) && u.late(r.firstSent) {
		limit = min(limit, flight*(r.packets-r.lostPackets)/r.packets)
	}
	switch {
	case limit < flight:
		u.limit, u.step, u.from = max(limit, leastUnread), firstUnreadStep, s.Next
	case u.limit > 0 && r.inFlight > u.limit*3/4:
		if now-u.lateAt > recoveredAfter {
			u.step = 1
		}
		u.limit, u.step, u.from = int(min(float64(u.limit)*(1+u.step), math.MaxInt32)), min(2*u.step, mostUnreadStep), s.Next
	}
	u.round = unreadRoundSoFar{}
}

// within lowers a number of bytes to the limit.
func (u *unread) within(bytes int) int {
	if u.limit == 0 {
		return bytes
	}
	return min(bytes, u.limit)
}
