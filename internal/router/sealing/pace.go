package sealing

import (
	"math/rand/v2"
	"time"
)

// Commands wait for pages, and a friend sees each. So the gaps are a trade of that wait against idle traffic: journal/saved-at-a-friend.md.
const (
	// A gap is drawn between a least one and twice that. The least starts at firstGap, and grows by a part in easing with each page, up to steadyGap.
	firstGap  = 200 * time.Millisecond
	steadyGap = 2 * time.Second
	easing    = 100
	// thriftyGap is the least time between two pages in a tunnel that saves traffic.
	thriftyGap = 5 * time.Minute
	// tripsInGap is how many of its round trips a tunnel rests between two pages of the fast start.
	tripsInGap = 8
	// A page is made up to longestLead before it is due, since the time that this takes shows what the member has and does.
	longestLead = 200 * time.Millisecond
)

// leastGapAt keeps the fast start from filling a slow line, whose round trip grows as it fills. It never holds up the steady pace.
func leastGapAt(trip time.Duration) time.Duration { return min(tripsInGap*trip, steadyGap) }

// A pace says when the next page is due. It depends on nothing but chance, and the time since the router came to have a friend.
type pace struct {
	least time.Duration
	due   time.Time
}

// hurry is for a router that has had no friend to give pages to. Its member may have added much meanwhile, or be setting it up.
func (p *pace) hurry(now time.Time) {
	p.least, p.due = firstGap, now
	p.advance(now)
}

// begin returns when to make the page.
func (p *pace) begin() time.Time { return p.due.Add(-min(p.least/2, longestLead)) }

func (p *pace) anyTimeBeforeNext(now time.Time) time.Time {
	return now.Add(rand.N(max(p.due.Sub(now), 1)))
}

// timeFor returns about how long some more pages take.
func (p *pace) timeFor(pages int) (total time.Duration) {
	ahead := *p
	for range pages {
		total += ahead.least * 3 / 2
		ahead.ease()
	}
	return total
}

func (p *pace) ease() { p.least = min(p.least+p.least/easing, steadyGap) }

// advance draws the next time from the last, and passes over those that the router has missed.
func (p *pace) advance(now time.Time) {
	for next := true; next; next = !p.due.After(now) {
		p.due = p.due.Add(p.least + rand.N(p.least))
		p.ease()
	}
}
