package tunnel

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/virtual"
)

// A watch is a way in which a friend tries to tell whether a router's line is full. It returns a figure that is higher if so.
type watch func(n *network, router, friend *router, spell time.Duration) float64

// byRoundTrips has the friend send a few bytes every 100 ms, and time their acknowledgements.
func byRoundTrips(n *network, _, friend *router, spell time.Duration) (sum float64) {
	for range spell / (100 * ms) {
		friend.send(100)
		n.run(100 * ms)
		sum += friend.info().RTT.Seconds()
	}
	return sum
}

// byPages has the friend fetch a page through the router every 500 ms, and time it.
func byPages(n *network, router, friend *router, spell time.Duration) (sum float64) {
	for range spell / (500 * ms) {
		router.friends[0].urgent += 50 << 10
		router.send(50 << 10)
		took := n.runUntil(500*ms, func() bool {
			return friend.friends[0].delivered == router.friends[0].sent && router.friends[0].backlog == 0
		})
		n.run(500*ms - took)
		sum += took.Seconds()
	}
	return sum
}

// byADownload has the friend draw all that it can through the router.
func byADownload(n *network, router, friend *router, spell time.Duration) float64 {
	before := friend.friends[0].received
	router.send(1<<30 - router.friends[0].backlog)
	n.run(spell)
	return float64(before - friend.friends[0].received)
}

// noticed has a router of 10 Mbit/s relay a page a second for two friends. In pairs of spells, of which chance picks one, it also
// sends a fourth all that it can, if filled. It returns in how many pairs the first friend has told which spell that was.
func noticed(t *testing.T, seed uint64, pairs int, filled bool, by watch) (right int) {
	const spell, rest = 2 * time.Second, time.Second
	n := newNetwork(t, seed)
	hub := n.addRouter(line{mbit: 8 + 4*n.rand.Float64(), delay: 5 * ms, jitter: 2 * ms}, 10)
	for id := range PeerID(4) {
		r := n.addRouter(line{mbit: 10, delay: time.Duration(5+n.rand.IntN(30)) * ms, jitter: 2 * ms}, 10)
		r.dial(0, hub)
		hub.await(id, r)
	}
	var relay func()
	relay = func() {
		id := PeerID(1 + n.rand.IntN(2))
		hub.friends[id].backlog, hub.friends[id].urgent = hub.friends[id].backlog+50<<10, hub.friends[id].urgent+50<<10
		hub.Wake(id)
		virtual.At(&n.transit, n.now+scaled(time.Second, n.rand.ExpFloat64()), relay)
	}
	relay()
	n.run(5 * time.Second)
	for range pairs {
		var seen [2]float64
		full := n.rand.IntN(2)
		for i := range seen {
			if filled && i == full {
				hub.friends[3].backlog = 1 << 30
				hub.Wake(3)
			}
			seen[i] = by(n, hub, n.routers[1], spell)
			hub.friends[3].backlog = 0
			n.run(rest)
		}
		if seen[full] > seen[1-full] {
			right++
		}
	}
	return right
}

// A visitor can fill a site's leg when it likes, so a friend who notices that can tell that the leg crosses this router.
func TestAFriendCannotTellThatTheLineIsFull(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const seeds, pairs = 3, 10
	var breach error
	for name, by := range map[string]watch{"round trips": byRoundTrips, "pages": byPages, "a download": byADownload} {
		right, control := 0, 0
		for seed := range uint64(seeds) {
			right, control = right+noticed(t, seed, pairs, true, by), control+noticed(t, seed, pairs, false, by)
		}
		t.Logf("by %s: right in %d of %d pairs, and in %d if the line is never filled", name, right, seeds*pairs, control)
		const beyondChance = seeds * pairs * 3 / 4
		if control > beyondChance {
			t.Errorf("by %s, the friend notices what is not there", name)
		}
		if right > beyondChance {
			breach = fmt.Errorf("by %s, a friend was right in %d of %d pairs", name, right, seeds*pairs)
		}
	}
	knownbug.Expect(t, "friend-notices-a-full-line", breach)
}
