package tunnel

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/tunnel/rate"
	"lanternwick.org/wick/internal/harness/long"
)

// payloadShare is the part of a full packet on the wire that is payload.
const payloadShare = float64(maxPayload) / (1500 + ethernetHeader)

// saturate keeps a's line full, and returns the share of it that delivered payloads.
func saturate(n *network, a, b *router, d time.Duration) float64 {
	a.friends[0].backlog = 1 << 30
	a.Wake(0)
	a.line.waits, a.line.overflows = nil, 0
	before := b.friends[0].received
	n.run(d)
	a.friends[0].backlog = 0
	return float64(b.friends[0].received-before) * 8 / d.Seconds() / (a.line.mbit * 1e6 * payloadShare)
}

// lineTime is how long size bytes take to arrive at full rate, without loss.
func lineTime(l line, size int) time.Duration {
	return l.delay + l.jitter + time.Duration(float64(size)/payloadShare*8e3/l.mbit)
}

func TestFillsTheLineAndKeepsItsQueueShort(t *testing.T) {
	long.Test(t)
	for i, l := range []line{
		{mbit: 4, delay: 15 * ms, jitter: 6 * ms},
		{mbit: 10, delay: 15 * ms, jitter: 2 * ms, loss: 0.02},
		{mbit: 10, delay: 15 * ms, queue: 2 * time.Second},
		{mbit: 25, delay: 185 * ms, jitter: 6 * ms, loss: 0.02},
		{mbit: 25, delay: 15 * ms, loss: 0.1},
		{mbit: 25, delay: 15 * ms, queue: 3 * ms},
		{mbit: 25, delay: 15 * ms, reorder: 0.05, duplicate: 0.01},
		{mbit: 100, delay: ms, jitter: 3 * ms, loss: 0.001},
	} {
		for _, uplink := range []float64{l.mbit, 0, l.mbit / 4, l.mbit * 10} {
			t.Run(fmt.Sprintf("line %d, uplink %g", i, uplink), func(t *testing.T) {
				t.Parallel()
				n, a, b := connect(t, uint64(i), l, uplink)
				saturate(n, a, b, 2*time.Second+60*l.delay)
				used := saturate(n, a, b, 10*time.Second) / (1 - l.loss)
				median, worst := quantile(a.line.waits, 0.5), quantile(a.line.waits, 0.99)
				t.Logf("used %.1f%%; queue: median %v, 99%% %v", 100*used, median.Round(ms), worst.Round(ms))
				if used < 0.9 || median > 20*ms || worst > 70*ms {
					t.Fail()
				}
			})
		}
	}
}

func TestHeavyJitterDoesNotStarveATunnel(t *testing.T) {
	long.Test(t)
	for _, jitter := range []time.Duration{30 * ms, 50 * ms, 100 * ms} {
		t.Run(jitter.String(), func(t *testing.T) {
			eachSeed(t, 3, func(t *testing.T, seed uint64) {
				n, a, b := connect(t, seed, line{mbit: 25, delay: 15 * ms, jitter: jitter}, 25)
				saturate(n, a, b, 10*time.Second)
				used := saturate(n, a, b, 20*time.Second)
				t.Logf("used %.1f%%; queue: median %v", 100*used, quantile(a.line.waits, 0.5).Round(ms))
				if used < 0.7 {
					t.Fail()
				}
			})
		})
	}
}

func TestFillsAGigabit(t *testing.T) {
	long.Test(t)
	t.Parallel()
	n, a, b := connect(t, 1, line{mbit: 1000, delay: 15 * ms, jitter: 2 * ms, loss: 0.005}, 1000)
	if used := saturate(n, a, b, time.Second); used < 0.9 {
		t.Errorf("used %.2f", used)
	}
	if share := float64(b.line.packets) / float64(a.line.packets); share > 0.03 {
		t.Errorf("%.3f acknowledgements a packet", share)
	}
}

func TestQueueStaysShortForMinutesBothWays(t *testing.T) {
	long.Test(t)
	t.Parallel()
	n, a, b := connect(t, 1, line{mbit: 4, delay: 15 * ms, jitter: 2 * ms, queue: 2 * time.Second}, 0)
	a.drift = 100e-6
	b.send(1 << 30)
	minRTT := a.info().MinRTT
	for minute := range 11 {
		b.address = netip.AddrPortFrom(b.address.Addr().Next(), 1)
		for range 600 {
			if saturate(n, a, b, 100*ms); a.info().MinRTT != minRTT {
				t.Fatalf("in minute %d, MinRTT moved from %v to %v", minute, minRTT, a.info().MinRTT)
			}
		}
	}
	if used, median := saturate(n, a, b, 10*time.Second), quantile(a.line.waits, 0.5); used < 0.9 || median > 20*ms {
		t.Errorf("used %.2f with a queue of %v", used, median)
	}
}

func TestTunnelsShareOneUplink(t *testing.T) {
	long.Test(t)
	t.Parallel()
	failed := 0
	for seed := range uint64(18) {
		n := newNetwork(t, seed)
		hub := n.addRouter(homeLine, float64(seed%2)*homeLine.mbit)
		const friends, seconds = 4, 60
		for id := range PeerID(friends) {
			r := n.addRouter(line{mbit: 10, delay: time.Duration(1+id*20) * ms}, 10)
			r.dial(0, hub)
			hub.await(id, r)
			hub.friends[id].backlog = 1 << 30
			n.run(5 * time.Second)
		}
		hub.line.waits = nil
		for _, r := range n.routers {
			r.friends[0].received = 0
		}
		n.run(seconds * time.Second)
		var shares []float64
		total := 0.0
		for _, r := range n.routers[1:] {
			share := float64(r.friends[0].received) * 8 / seconds / (homeLine.mbit * 1e6 * payloadShare)
			shares, total = append(shares, share), total+share
		}
		median := quantile(hub.line.waits, 0.5)
		t.Logf("shares %.2f; queue: median %v", shares, median.Round(ms))
		if total < 0.9 || slices.Min(shares) < 0.5/friends || median > 40*ms {
			failed++
		}
	}
	if failed > 0 {
		t.Errorf("%d draws failed", failed)
	}
}

func TestFollowsAChangingPath(t *testing.T) {
	long.Test(t)
	t.Parallel()
	n, a, b := connect(t, 1, line{mbit: 25, delay: 15 * ms, jitter: 2 * ms}, 25)
	for _, step := range []struct {
		mbit          float64
		delay, settle time.Duration
	}{{2, 15 * ms, 2 * time.Second}, {25, 15 * ms, 3 * time.Second}, {25, 80 * ms, 2*rate.RecentWindow + 3*time.Second}} {
		a.line.mbit, a.line.delay = step.mbit, step.delay
		saturate(n, a, b, step.settle)
		if used := saturate(n, a, b, 5*time.Second); used < 0.9 || a.line.overflows > 0 {
			t.Errorf("%+v: used %.2f, %d overflows", step, used, a.line.overflows)
		}
	}
}

func TestBriefOutageLeavesTheRateAlone(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, homeLine, 10)
		saturate(n, a, b, time.Second)
		a.line.cut = true
		saturate(n, a, b, time.Duration(seed+2)*60*ms)
		a.line.cut = false
		saturate(n, a, b, 400*ms)
		if used := saturate(n, a, b, 500*ms); used < 0.9 {
			t.Errorf("used %.2f", used)
		}
	})
}

func TestBurstLeavesAtLineRateAfterIdling(t *testing.T) {
	const burst = 50 << 10
	for _, mbit := range []float64{4, 25, 1000} {
		l := line{mbit: mbit, delay: 15 * ms, jitter: 2 * ms}
		n, a, b := connect(t, 1, l, mbit)
		for _, idle := range []time.Duration{0, 100 * ms, 3 * time.Second, 10 * time.Minute} {
			n.run(idle)
			if took := n.transfer(a, b, burst, time.Second); took > lineTime(l, burst)+3*ms {
				t.Errorf("%g Mbit/s, idle for %v: took %v, want %v", mbit, idle, took, lineTime(l, burst))
			}
		}
	}
}

func TestBurstsAloneFindAnUnknownRate(t *testing.T) {
	const burst = 50 << 10
	l := line{mbit: 100, delay: 15 * ms, jitter: 2 * ms}
	n, a, b := connect(t, 1, l, 0)
	var took time.Duration
	for range 10 {
		n.run(time.Second)
		took = n.transfer(a, b, burst, time.Second)
	}
	if took > lineTime(l, burst)+3*ms {
		t.Errorf("took %v, want %v", took, lineTime(l, burst))
	}
}

// stall keeps both routers off the processor for up to longest, half of the time.
func stall(n *network, a, b *router, longest, total time.Duration, each func()) {
	for end := n.now + total; n.now < end; n.run(ms) {
		for _, r := range []*router{a, b} {
			if n.now > r.pausedUntil && n.rand.Int64N(int64(longest/2/ms)) == 0 {
				r.pause(time.Duration(n.rand.Int64N(int64(longest))))
			}
		}
		each()
	}
}

func TestBusyProcessorsDoNotMoveTheRate(t *testing.T) {
	long.Test(t)
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, line{mbit: 25, delay: 15 * ms, jitter: 2 * ms}, 25)
		sum, count := 0.0, 0.0
		stall(n, a, b, 20*ms<<seed, time.Minute, func() {
			if n.rand.IntN(100) == 0 {
				a.send(50 << 10)
			}
			sum, count = sum+float64(a.info().Rate)*8/25e6, count+1
		})
		t.Logf("stalls of up to %v: mean rate %.2f of the line's", 20*ms<<seed, sum/count)
		if sum/count < 0.8 || sum/count > 1.2 {
			t.Fail()
		}
	})
}

func TestBusyProcessorsStillFillTheLine(t *testing.T) {
	long.Test(t)
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, line{mbit: 25, delay: 15 * ms, jitter: 2 * ms}, 25)
		a.send(1 << 30)
		const seconds = 30
		stall(n, a, b, 6*ms<<seed, seconds*time.Second, func() {})
		used := float64(b.friends[0].received) * 8 / seconds / (25e6 * payloadShare)
		t.Logf("stalls of up to %v: used %.1f%%; queue: median %v", 6*ms<<seed, 100*used, quantile(a.line.waits, 0.5).Round(ms))
		if used < 0.9 {
			t.Fail()
		}
	})
}

func TestEachLossCostsAboutOneRoundTrip(t *testing.T) {
	const packets = 10
	for victim := range packets {
		n, a, b := connect(t, 1, line{mbit: 100, delay: 15 * ms}, 100)
		n.run(time.Second)
		sent := 0
		n.tap = func(d datagram) {
			if a.line.cut = false; d.to == b.address && len(d.data) > 1000 {
				a.line.cut = sent == victim
				sent++
			}
		}
		limit := 48 * ms
		if victim == packets-1 {
			limit += maxAckDelay + 10*ms
		}
		n.transfer(a, b, packets*1400, limit)
		if n.run(time.Second); sent != packets+1 {
			t.Errorf("sent %d packets", sent)
		}
	}
}

func TestALostRequestIsRepeatedAfterOneRoundTrip(t *testing.T) {
	n, a, b := connect(t, 1, line{mbit: 100, delay: 15 * ms}, 100)
	n.run(time.Second)
	lost := false
	n.drop = func(d datagram) (drop bool) {
		drop = !lost && d.to == b.address && len(d.data) > 300
		lost = lost || drop
		return drop
	}
	if n.transfer(a, b, 300, 51*ms); !lost {
		t.Error("nothing was lost")
	}
}

// Each search for more than the line carries fills its queue, and pages wait in it.
func TestAnUplinkThatProvedRightIsNotTriedAgainSoon(t *testing.T) {
	long.Test(t)
	eachSeed(t, 6, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, line{mbit: 10, delay: 15 * ms, jitter: 2 * ms}, 10)
		saturate(n, a, b, 3*time.Second)
		used := saturate(n, a, b, 20*time.Second)
		median, worst := quantile(a.line.waits, 0.5), quantile(a.line.waits, 0.99)
		t.Logf("used %.1f%%; queue: median %v, 99%% %v", 100*used, median.Round(ms), worst.Round(ms))
		if used < 0.98 || worst > rate.MaxBurst+3*ms {
			t.Fail()
		}
		a.line.mbit = 20
		saturate(n, a, b, rate.HintTrusted)
		if used := saturate(n, a, b, 5*time.Second); used < 0.9 {
			t.Errorf("used %.2f of a line that has grown", used)
		}
	})
}

func TestSmallMTU(t *testing.T) {
	for _, mtu := range []int{1492, 1400, 1280, 576} {
		n, a, b := connect(t, 1, homeLine, 10)
		a.send(1 << 20)
		n.run(300 * ms)
		a.line.mtu = mtu
		n.drain(a, b, 3*time.Second)
		if size := a.info().Datagram + 28; size > mtu || size < mtu-140 || a.friends[0].downs != 0 {
			t.Errorf("MTU %d: %+v", mtu, a.info())
		}
		a.line.mtu = 1500
		n.expect("full size again", searchInterval+time.Second, func() bool { return a.info().Datagram == MaxDatagram })

		small := homeLine
		small.mtu = mtu
		n, a, b = connect(t, 1, small, 10)
		if n.transfer(a, b, 1<<20, 2*time.Second); a.info().LostPackets != 0 {
			t.Errorf("MTU %d from the start: lost %d packets", mtu, a.info().LostPackets)
		}
	}
}

func TestRateLimitHoldsAndIsShared(t *testing.T) {
	for _, limit := range []int{20_000, 1_000_000} {
		n := newNetwork(t, 1)
		hub := n.addRouter(line{mbit: 100, delay: 5 * ms}, 100)
		hub.SetRateLimit(limit)
		const friends, seconds = 3, 20
		for id := range PeerID(friends) {
			r := n.addRouter(homeLine, 10)
			r.dial(0, hub)
			hub.await(id, r)
			hub.friends[id].backlog = 1 << 30
		}
		n.run(time.Second)
		before := hub.line.bytes
		n.run(seconds * time.Second)
		const heartbeats = friends * 300
		if rate := (hub.line.bytes - before) / seconds; rate > limit+limit/100+heartbeats || rate < limit*95/100 {
			t.Errorf("sent %d B/s under a limit of %d", rate, limit)
		}
		for _, r := range n.routers[1:] {
			if got := r.friends[0].received / seconds; got < limit/friends*8/10 {
				t.Errorf("a friend got %d of %d B/s", got, limit)
			}
		}
	}
}

// The Handler checks order and content throughout; this makes the link as nasty as it can.
func TestExactlyOnceThroughEveryFault(t *testing.T) {
	long.Test(t)
	eachSeed(t, 60, throughEveryFault)
}

// With this seed a loss makes a ping due, and the network checks that Flush leaves nothing due.
func TestAPingThatALossMakesDueGoesInTheSameFlush(t *testing.T) { throughEveryFault(t, 284) }

func throughEveryFault(t *testing.T, seed uint64) {
	n, a, b := connect(t, seed, homeLine, 10)
	for range 60 {
		r, other := a, b
		if n.rand.IntN(2) == 0 {
			r, other = b, a
		}
		r.friends[0].payloadSize = func(room int) int { return max(room-n.rand.IntN(2)*n.rand.IntN(room), 6) }
		r.send(n.rand.IntN(100000))
		switch l := &r.line; n.rand.IntN(10) {
		case 0:
			l.cut = n.rand.IntN(3) == 0
		case 1:
			l.loss = n.rand.Float64() * 0.4
		case 2:
			l.reorder, l.duplicate = n.rand.Float64()/2, n.rand.Float64()/2
		case 3:
			l.mtu = 576 + n.rand.IntN(1200)
		case 4:
			l.mbit, l.delay = 0.5+n.rand.Float64()*50, time.Duration(n.rand.IntN(200))*ms
		case 5:
			r.pause(time.Duration(n.rand.IntN(2000)) * ms)
		case 6:
			if n.rand.IntN(3) == 0 {
				r.restart()
				r.dial(0, other)
			}
		}
		n.run(time.Duration(n.rand.IntN(1000)) * ms)
	}
	a.line, b.line = homeLine, homeLine
	n.run(maxHold + 4*time.Second)
	n.expect("up", 0, bothUp(a, b))
	n.transfer(a, b, 1000, 30*time.Second)
	n.transfer(b, a, 1000, 30*time.Second)
	n.run(time.Second)
	if p := a.byID[0]; p.inFlight != 0 || p.outgoing.len() != 0 || a.held != 0 {
		t.Errorf("left over: %d bytes in flight, %d payloads, %d held", p.inFlight, p.outgoing.len(), a.held)
	}
}
