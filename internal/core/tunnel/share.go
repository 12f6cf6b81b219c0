package tunnel

import "time"

// Tunnels that fill one uplink do not even their rates out: each moves by a share of itself, and a slow one has few packets to
// judge by. So one whose pages wait takes rate from one that has more. See journal/shared-uplinks.md.
const (
	// A tunnel is pressed if the urgent bytes that wait for it would take pressedFrom to send.
	pressedFrom = 30 * time.Millisecond
	// It looks at that once in a round trip, and in leastShareGap.
	leastShareGap = 40 * time.Millisecond
)

// Share is called from inside Fill, with a function that tells how many urgent bytes wait for each friend.
func (e *Endpoint) Share(now time.Duration, id PeerID, urgent func(PeerID) int) {
	p := e.byID[id]
	if now < p.shareAt || !p.congestion.Full(now) {
		return
	}
	p.shareAt = now + max(p.rtt.smoothed, leastShareGap)
	pressed := func(q *peer) bool { return q.congestion.TimeFor(urgent(q.id)) > pressedFrom }
	if !pressed(p) {
		return
	}
	var fastest *peer
	for _, q := range e.peers {
		rate := q.congestion.Rate()
		if q != p && q.up && q.congestion.Full(now) && (fastest == nil || rate > fastest.congestion.Rate()) && (rate > 2*p.congestion.Rate() || !pressed(q)) {
			fastest = q
		}
	}
	if fastest != nil {
		p.congestion.TakeFrom(&fastest.congestion, e.uplinkKbit(), p.rtt.smoothed, fastest.rtt.smoothed)
	}
}
