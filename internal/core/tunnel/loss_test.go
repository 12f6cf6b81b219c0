package tunnel

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func TestALineThatOverflowsIsNotTakenForALossyOne(t *testing.T) {
	long.Test(t)
	for _, kbit := range []float64{96, 128, 256, 1000, 5000} {
		for _, queue := range []time.Duration{0, ms, 10 * ms, 100 * ms} {
			t.Run(fmt.Sprint(kbit, queue), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, 1)
				l := line{mbit: kbit / 1000, delay: 40 * ms, queue: queue}
				if queue == 0 {
					l.mbit = 100
				}
				a, b := n.addRouter(l, 0), n.addRouter(line{mbit: 100, delay: l.delay}, 0)
				if drops := n.policer(kbit); queue == 0 {
					n.drop = func(d datagram) bool { return d.from == a.address && drops(d) }
				}
				a.dial(0, b)
				b.dial(0, a)
				n.expect("up", 30*time.Second, bothUp(a, b))
				n.run(time.Minute)
				a.send(1 << 30)
				if after := n.runUntil(time.Minute, func() bool { return a.peers[0].lossy() || b.peers[0].lossy() }); after < time.Minute {
					t.Errorf("it counts as lossy after %v of load, which got %d bytes through", after, b.friends[0].received)
				}
			})
		}
	}
}
