package session

import "time"

// Hellos go unanswered when a way is dead, and also when the mesh or this router
// is overloaded. More hellos cure the first and feed the second. So a router's
// streams share one budget for them, which useful retries refill.
const (
	// The budget is kept as the time that it would take to refill.
	retryPrice = 3 * time.Second
	retryBurst = 64 * retryPrice
	// A quarter is kept for each stream's first youngRetries, so streams that wait for
	// a dead block do not hold up the others.
	retryReserve = retryBurst / 4
	youngRetries = 4
	// However little is left, a stream tries once in this time.
	slowRetryGap = 8 * time.Second
	// budgetPoll is how often a stream looks whether the budget allows a try.
	budgetPoll = 250 * time.Millisecond

	// What an answer earns. A retry with no rival earns more than it cost, so
	// many streams resume in a few round trips once their block is back.
	firstTryEarns = retryPrice / 5
	raceEarns     = retryPrice
	retryEarns    = 2 * retryPrice
	quickAnswer   = 2 * time.Second
)

// retryBudget is full at its zero value.
type retryBudget struct{ fullAt time.Duration }

func (b *retryBudget) take(now time.Duration, young bool) bool {
	limit := retryBurst - retryReserve
	if young {
		limit = retryBurst
	}
	after := max(b.fullAt, now) + retryPrice
	if after > now+limit {
		return false
	}
	b.fullAt = after
	return true
}

func (b *retryBudget) earn(amount time.Duration) { b.fullAt -= amount }

// try makes the attempts that are due, as far as the budget allows.
func (s *Stream) try() {
	m, d, now := s.m, s.dialer, s.m.Loop.Now()
	d.notBefore = now + budgetPoll
	if _, _, ok := m.Lookup(s.link.Block); !ok {
		return
	}
	// The start of a stream is free, and so is the first try after a break.
	free := d.failures == 0 && len(s.attachments) == 0
	paid := !free && m.retries.take(now, d.failures <= youngRetries)
	if !free && !paid && now < d.last+slowRetryGap {
		return
	}
	ways := s.ways()
	if !free && !paid {
		ways = ways[d.failures%len(ways):][:1] // each in its turn
	}
	for i, way := range ways {
		if i > 0 && !m.retries.take(now, false) {
			break
		}
		s.attach(way, !free || i > 0)
	}
	d.last, d.notBefore = now, 0
	d.failures++
}

// earnings is what the answer on a adds to the budget.
func (s *Stream) earnings(a *attachment) time.Duration {
	switch {
	case !a.retry:
		return firstTryEarns
	case len(s.attachments) > 1 && s.m.Loop.Now()-a.began < quickAnswer:
		// The mesh is fast, so the other ways were dead and all the retries were needed.
		return time.Duration(s.dialer.hellos) * raceEarns
	case len(s.attachments) > 1:
		return raceEarns
	}
	return retryEarns
}
