package tunnel

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

// leftAfter cuts the first friend off for a while, and returns how long routes stayed with it.
func leftAfter(n *network, home *router, allUp func() bool) time.Duration {
	n.run(scaled(heartbeatInterval, n.rand.Float64()))
	n.routers[1].line.cut = true
	took := n.expect("left", 2*time.Second, func() bool { return home.Stalling(home.Endpoint.now)&1 != 0 || !home.friends[0].up })
	n.run(2 * longestStall)
	n.routers[1].line.cut = false
	n.expect("up", time.Second, allUp)
	return took
}

func TestRoutesLeaveALinkSoonerOnlyWhileItIsSteady(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		n, home, allUp := seededStar(t, seed, line{mbit: 10, delay: 15 * ms, jitter: 2 * ms, queue: 100 * ms}, 2)
		n.expect("up", time.Second, allUp)
		check := func(link string, steady bool) {
			if took := leftAfter(n, home, allUp); took < 600*ms != steady {
				t.Errorf("routes left a link that %s after %v", link, took)
			}
		}
		n.run(time.Second)
		check("is new", false)
		n.run(2 * steadyAfter)
		check("is steady", true)
		n.routers[1].line.spikes = &spikes{radio: true, holds: [][2]time.Duration{{n.now + time.Second, n.now + 1350*ms}}}
		n.run(2 * steadyAfter)
		check("has held a heartbeat", false)
		n.run(stallMemory)
		check("is steady again", true)
	})
}

func TestARoutersOwnStallIsNotItsFriendsSilence(t *testing.T) {
	long.Test(t)
	eachSeed(t, 40, func(t *testing.T, seed uint64) {
		n, home, _ := seededStar(t, seed, line{mbit: 10, delay: 15 * ms, queue: 100 * ms}, 3)
		n.run(2 * steadyAfter)
		n.routers[2].send(1 << 20) // so that it has always just been heard
		n.routers[1].line.cut = true
		p := home.byID[0]
		n.run(50 * ms)
		n.run(p.lastHeard + suspectAfter - 10*ms + time.Duration(seed%4)*10*ms - home.now()) // one heartbeat is lost
		n.routers[1].line.cut = false
		home.pause(50*ms + time.Duration(seed)*10*ms)
		n.run(home.pausedUntil - n.now - 1)
		home.Flush(home.now()) // the timer wins the race with the socket
		if n.runUntil(time.Second, func() bool { return home.Stalling(home.Endpoint.now) != 0 || !p.up }) < time.Second {
			t.Errorf("up: %v; routes left the friends %b", p.up, home.Stalling(home.Endpoint.now))
		}
	})
}

func TestLostHeartbeatsRaiseNoAlarm(t *testing.T) {
	long.Test(t)
	for _, loss := range []float64{0.005, 0.02, 0.1} {
		n, home, allUp := star(t, line{mbit: 10, delay: 15 * ms, jitter: 6 * ms, queue: 100 * ms, loss: loss}, 4)
		n.expect("up", 5*time.Second, allUp)
		for _, friend := range n.routers[1:] {
			friend.line.loss = loss
		}
		if after := n.runUntil(10*time.Minute, func() bool { return home.Stalling(home.Endpoint.now) != 0 }); after < 10*time.Minute {
			t.Errorf("with a loss of %v, routes left a link after %v", loss, after)
		}
	}
}
