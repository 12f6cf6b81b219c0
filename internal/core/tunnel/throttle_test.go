package tunnel

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/tunnel/rate"
	"lanternwick.org/wick/internal/harness/long"
)

// policer drops UDP beyond a rate, and leaves TCP alone.
func (n *network) policer(kbit float64) func(datagram) bool {
	var bucket rate.Pacer
	return func(d datagram) bool {
		if d.carrier.Stream() {
			return false
		}
		if bucket.Backlog(n.now) > rate.SendingTime(8000, kbit*125) {
			return true
		}
		bucket.Charge(n.now, len(d.data), kbit*125)
		return false
	}
}

func TestUDPThatIsThrottledGivesWayToTCP(t *testing.T) {
	long.Test(t)
	for _, filter := range []string{"64 kbit/s", "256 kbit/s", "1500 kbit/s", "400 bytes"} {
		t.Run(filter, func(t *testing.T) {
			eachSeed(t, 8, func(t *testing.T, seed uint64) {
				n, a, b := oneDials(t, seed)
				var amount float64
				var unit string
				_, _ = fmt.Sscan(filter, &amount, &unit)
				if n.drop = n.policer(amount); unit == "bytes" {
					n.drop = func(d datagram) bool { return !d.carrier.Stream() && len(d.data) > int(amount) }
				}
				if seed&1 != 0 {
					a, b = b, a // the sender cannot connect
				} else if seed&2 != 0 {
					b.dial(0, a)
				}
				n.expect("up", 5*time.Second, bothUp(a, b))
				t.Log(n.transfer(a, b, 5<<20, 16*time.Second))
				if n.run(time.Minute); !upBy(a, b, true)() || a.friends[0].downs != 0 {
					t.Errorf("did not stay on TCP: %+v", a.info())
				}
				n.drop = nil
				n.expect("back on UDP", firstVerdict, upBy(a, b, false))
				n.transfer(a, b, 1<<20, 2*time.Second)
			})
		})
	}
}

func TestALineThatIsSlowForTCPTooStaysOnUDP(t *testing.T) {
	long.Test(t)
	eachSeed(t, 6, func(t *testing.T, seed uint64) {
		n := newNetwork(t, seed)
		slow := line{mbit: []float64{0.3, 2}[seed%2], delay: 15 * ms, jitter: 2 * ms, queue: time.Second}
		a, b := n.addRouter(slow, 0).onMachine(), n.addRouter(slow, 0).onMachine()
		a.machine.noTCP = seed%3 == 0
		a.dial(0, b)
		b.await(0, a)
		n.expect("up", 5*time.Second, bothUp(a, b))
		const seconds = 400
		used, onTCP := 0.0, 0
		for range seconds {
			if used += saturate(n, a, b, time.Second) / seconds; a.info().Carrier.Stream() {
				onTCP++
			}
		}
		if used < 0.95 || onTCP > seconds/15 || a.friends[0].downs != 0 {
			t.Errorf("used %.2f of the line, by TCP for %d s, and went down %d times", used, onTCP, a.friends[0].downs)
		}
	})
}

// Each side hears the other on the carrier that it has left, for as long as the queue holds packets.
func TestTheEndsAgreeOnACarrierBehindALongQueue(t *testing.T) {
	for _, kbit := range []float64{64, 128, 256} {
		n, home, allUp := star(t, line{mbit: kbit / 1000, delay: 40 * ms, queue: 3 * time.Second}, 3)
		for id, r := range n.routers[1:] {
			r.send(int(kbit * 800))
			home.friends[id].backlog = 3000
		}
		n.run(90 * time.Second)
		before := home.line.bytes
		if n.run(20 * time.Second); !allUp() || home.line.bytes-before > 20*2000 {
			t.Errorf("at %g kbit/s, the idle router sends %d B/s", kbit, (home.line.bytes-before)/20)
		}
	}
}

func TestUDPThatIsShapedGivesWayToTCP(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		n, a, b := oneDials(t, seed)
		var shaper rate.Pacer
		n.drop = func(d datagram) bool {
			if d.carrier.Stream() || d.to != b.address {
				return false
			}
			shaper.Charge(n.now, len(d.data), 256e3/8)
			d.at = shaper.BusyUntil() + homeLine.delay
			n.inject(d)
			return true
		}
		n.expect("up", 5*time.Second, bothUp(a, b))
		n.transfer(a, b, 5<<20, 25*time.Second)
	})
}

func TestShortTransfersOnASlowLineStartNoTrial(t *testing.T) {
	n, home, allUp := star(t, line{mbit: 0.064, delay: 40 * ms, queue: 3 * time.Second}, 6)
	n.expect("up", 15*time.Second, allUp)
	n.tap = func(d datagram) {
		if d.carrier.Stream() && isPacket(d.data) {
			t.Fatalf("moved to TCP at %v", n.now)
		}
	}
	for id, r := range n.routers[1:] {
		home.friends[id].backlog = 20_000
		home.Wake(PeerID(id))
		r.send(20_000)
		n.run(5 * time.Second)
	}
}

// The line, and not either tunnel's own rate, is what such a shaper slows down.
func TestUDPThatIsShapedForAllTunnelsGivesWayToTCP(t *testing.T) {
	long.Test(t)
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		n := newNetwork(t, seed)
		hub := n.addRouter(homeLine, 10).onMachine()
		for id := range PeerID(2) {
			r := n.addRouter(homeLine, 10).onMachine()
			hub.dial(id, r)
			r.await(0, hub)
			hub.friends[id].backlog = 1 << 30
		}
		var shaper rate.Pacer
		n.drop = func(d datagram) bool {
			if d.carrier.Stream() || d.from.Addr() != hub.address.Addr() {
				return false
			}
			shaper.Charge(n.now, len(d.data), 1e6/8)
			d.at = shaper.BusyUntil() + homeLine.delay
			n.inject(d)
			return true
		}
		n.expect("20 MiB have arrived", time.Minute, func() bool { return n.routers[1].friends[0].received+n.routers[2].friends[0].received > 20<<20 })
	})
}
