package tunnel

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

// star returns a router whose friends all share its line, in both directions.
func star(t *testing.T, l line, friends int) (n *network, home *router, allUp func() bool) {
	return seededStar(t, 1, l, friends)
}

func seededStar(t *testing.T, seed uint64, l line, friends int) (n *network, home *router, allUp func() bool) {
	n = newNetwork(t, seed)
	home = n.addRouter(l, 0).onMachine()
	home.downlink = &l
	for id := range PeerID(friends) {
		r := n.addRouter(line{mbit: 100, delay: l.delay}, 0).onMachine()
		r.dial(0, home)
		home.dial(id, r)
	}
	return n, home, func() bool {
		for id, r := range n.routers[1:] {
			if !bothUp(r, r)() || !home.friends[id].up {
				return false
			}
		}
		return true
	}
}

func TestDiallingLeavesRoomOnASlowLine(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		kbit    float64
		friends int
	}{{32, 3}, {64, 3}, {64, 8}, {256, 16}} {
		for _, queue := range []time.Duration{500 * ms, 3 * time.Second} {
			t.Run(fmt.Sprint(c, queue), func(t *testing.T) {
				t.Parallel()
				n, home, allUp := star(t, line{mbit: c.kbit / 1000, delay: 40 * ms, queue: queue}, c.friends)
				n.expect("up", 15*time.Second, allUp)
				n.run(30 * time.Second)
				before := home.line.bytes
				if n.runUntil(time.Minute, func() bool { return !allUp() }) < time.Minute {
					t.Error("a tunnel went down")
				}
				if kbit := float64(home.line.bytes-before) * 8 / 60e3; kbit > c.kbit/2 {
					t.Errorf("the idle router sends %.0f kbit/s", kbit)
				}
			})
		}
	}
}

// flood fills a new tunnel on a slow line with each of some seeds, and lists those that waste the line or leave a queue on it.
func flood(t *testing.T, mbit float64, seeds uint64) (bad []error) {
	for seed := range seeds {
		n, a, b := connect(t, 1+seed, line{mbit: mbit, delay: 15 * ms, jitter: 2 * ms, queue: time.Second}, 0)
		saturate(n, a, b, 8*time.Second)
		if used, median := saturate(n, a, b, 20*time.Second), quantile(a.line.waits, 0.5); used < 0.9 || median > max(20*ms, scaled(6*ms, 1/mbit)) { // or half a packet
			bad = append(bad, fmt.Errorf("seed %d used %.2f of %g Mbit/s, with a queue of %v", 1+seed, used, mbit, median.Round(ms)))
		}
	}
	return bad
}

func TestASlowLineIsNotFloodedAtFirst(t *testing.T) {
	long.Test(t)
	for _, mbit := range []float64{0.5, 1, 2} {
		if err := errors.Join(flood(t, mbit, 15)...); err != nil {
			t.Error(err)
		}
	}
}

// About one draw in six shows the bug, and more than a third would be a new one.
func TestTheSlowestLinesAreNotFloodedAtFirst(t *testing.T) {
	long.Test(t)
	const seeds = 60
	var breach error
	for _, mbit := range []float64{0.128, 0.25} {
		bad := flood(t, mbit, seeds)
		if len(bad) > seeds/3 {
			t.Error(errors.Join(bad...))
		} else if bad != nil {
			breach = bad[0]
		}
	}
	knownbug.Expect(t, "slowest-lines-keep-a-queue", breach)
}

// A router that returns waits for DialledWithin, and then answers without the friends that it has not heard.
func TestAReturningRouterIsDialledInTimeByEveryCarrier(t *testing.T) {
	eachSeed(t, 48, func(t *testing.T, seed uint64) {
		n, a, b := oneDials(t, seed)
		a.line.delay = 300 * ms
		n.run(5 * time.Second)
		b.dead = true
		n.run([]time.Duration{0, 3 * time.Second, 15 * time.Second, 5 * time.Minute}[seed%4] + scaled(5*time.Second, n.rand.Float64()*float64(seed%4)))
		b.restart()
		b.onMachine().await(0, a)
		lost := false
		n.drop = func(d datagram) bool {
			passes := []bool{d.carrier.Stream(), d.from.Port() == a.address.Port(), !d.carrier.Stream() && d.from != a.address}[seed%3]
			if d.to != b.address || passes && lost {
				return false
			}
			lost = lost || passes
			return true
		}
		n.expect("heard", DialledWithin, func() bool { return b.info().Heard })
	})
}

func TestFriendsSendAtFullSpeedSoonAfterASlowSpell(t *testing.T) {
	long.Test(t)
	for _, kbit := range []float64{64, 128} {
		n, home, allUp := star(t, line{mbit: kbit / 1000, delay: 40 * ms, queue: 500 * ms}, 8)
		n.expect("up", 15*time.Second, allUp)
		n.run(30 * time.Second)
		for _, friend := range n.routers[1:] {
			friend.send(1 << 30)
		}
		n.run(time.Minute)
		home.line.mbit, home.downlink.mbit = 4, 4
		var before [8]int
		for id := range before {
			before[id] = home.friends[id].received
		}
		n.run(15 * time.Second)
		for id := range before {
			if got := home.friends[id].received - before[id]; got < 50<<10 {
				t.Errorf("after %v kbit/s, friend %d delivered %d bytes in 15 s, though its part of the line carries a page in one", kbit, id, got)
			}
		}
	}
}
