package tunnel

import (
	"net/netip"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/virtual"
)

// pipe is one direction of a TCP connection with endless buffers, whose own window holds only so many writes.
type pipe struct {
	net     *network
	delay   time.Duration
	room    int
	waiting []datagram
}

func (p *pipe) send() {
	for ; p.room > 0 && len(p.waiting) > 0; p.room-- {
		write := p.waiting[:min(3, len(p.waiting))]
		p.waiting = p.waiting[len(write):]
		virtual.At(&p.net.transit, p.net.now+p.delay, func() {
			for _, d := range write {
				d.at = p.net.now
				p.net.arrive(d)
			}
			p.room++
			p.send()
		})
	}
}

func connectByTCP(t *testing.T, seed uint64, delay time.Duration, room int) (n *network, a, b *router) {
	n = newNetwork(t, seed)
	a, b = n.addRouter(homeLine, 0).onMachine(), n.addRouter(homeLine, 0).onMachine()
	pipes := map[netip.Addr]*pipe{a.address.Addr(): {net: n, delay: delay, room: room}, b.address.Addr(): {net: n, delay: delay, room: room}}
	n.drop = func(d datagram) bool {
		if p := pipes[d.from.Addr()]; d.carrier.Stream() {
			p.waiting = append(p.waiting, d)
			virtual.At(&n.transit, n.now+ms/10, p.send)
		}
		return true
	}
	a.dial(0, b)
	b.await(0, a)
	n.expect("up by TCP", 20*time.Second, upBy(a, b, true))
	return n, a, b
}

func TestADownloadLeavesNoLongQueueInATCPConnection(t *testing.T) {
	long.Test(t)
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		n, a, b := connectByTCP(t, seed, 600*ms, 64)
		for range 40 {
			a.send(n.rand.IntN(50_000))
			n.run(100 * ms)
		}
		a.send(10 << 20)
		var longest time.Duration
		for range 300 {
			b.send(n.rand.IntN(6000))
			n.run(100 * ms)
			longest = max(longest, a.info().RTT)
		}
		if got := b.friends[0].received; longest > 4*time.Second || got < 6<<20 {
			t.Errorf("a round trip took %v, and %d bytes arrived", longest, got)
		}
	})
}

func TestAWideTCPConnectionIsFilled(t *testing.T) {
	n, a, b := connectByTCP(t, 1, 40*ms, 1000)
	n.transfer(a, b, 50<<20, 2*time.Second)
}
