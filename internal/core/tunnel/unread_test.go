package tunnel

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

// reading is a router's processor and socket, whose kernel tells how long each datagram has waited.
type reading struct {
	each   time.Duration // for a datagram
	socket int           // datagrams
}

const readAtOnce = 128

// starve keeps a's tunnel to b full, while b stands still in the holds of a shape, if there is one. It returns
// the share of b's remaining time that went on new payloads, and how long ten urgent payloads a second took.
func starve(n *network, a, b *router, shape spikeShape, total time.Duration) (used float64, urgent []time.Duration) {
	type mark struct {
		at      time.Duration
		payload uint32
	}
	var marks []mark
	from, to := &a.friends[0], &b.friends[0]
	a.send(1 << 30)
	before, running, nextHold, askedAt := to.delivered, total, n.now, n.now
	for end := n.now + total; n.now < end; n.run(5 * ms) {
		if shape != nil && n.now >= nextHold {
			hold, calm := shape(n.rand)
			b.pausedUntil = max(b.pausedUntil, n.now) + hold
			running, nextHold = running-min(hold, end-n.now), n.now+hold+calm
		}
		for ; len(marks) > 0 && to.delivered > marks[0].payload; marks = marks[1:] {
			urgent = append(urgent, n.now-marks[0].at)
		}
		if n.now >= askedAt+100*ms {
			askedAt, marks = n.now, append(marks, mark{n.now, from.sent})
			from.urgent += maxPayload
			a.Wake(0)
		}
	}
	return float64(to.delivered-before) * b.reading.each.Seconds() / running.Seconds(), urgent
}

func TestAFriendThatIsShortOfProcessorTimeIsKeptBusyAndQuick(t *testing.T) {
	long.Test(t)
	sharing := func(r *rand.Rand) (hold, calm time.Duration) { return 10*ms + scaled(50*ms, r.Float64()), 10 * ms }
	collecting := func(r *rand.Rand) (hold, calm time.Duration) {
		return 50*ms + scaled(200*ms, r.Float64()), scaled(150*ms, r.ExpFloat64())
	}
	for name, shape := range map[string]spikeShape{"slow": nil, "shares a core": sharing, "collects": collecting} {
		for i, l := range []line{{mbit: 200, delay: 4 * ms}, {mbit: 200, delay: 38 * ms, jitter: 2 * ms, loss: 0.02}} {
			for _, socket := range []int{200, 3000} {
				t.Run(fmt.Sprintf("%s, line %d, socket %d", name, i, socket), func(t *testing.T) {
					t.Parallel()
					n, a, b := connect(t, uint64(i), l, l.mbit)
					a.friends[0].leeway = 12 * ms
					b.reading = &reading{each: 200 * time.Microsecond, socket: socket}
					starve(n, a, b, shape, 3*time.Second)
					used, urgent := starve(n, a, b, shape, 15*time.Second)
					b.reading = nil
					saturate(n, a, b, 1500*ms)
					before := b.friends[0].received + b.held*maxPayload // a round trip's worth may wait for a lost payload
					delivered := saturate(n, a, b, 500*ms)
					median, after := quantile(urgent, 0.5), float64(b.friends[0].received+b.held*maxPayload-before)*8/0.5/(l.mbit*1e6*payloadShare)
					t.Logf("used %.2f; urgent: median %v, 99%% %v; then %.2f of the line", used, median, quantile(urgent, 0.99), after)
					// A long round trip needs more in flight than can wait through a long pause.
					leastUsed := 0.8
					if name == "collects" && i == 1 {
						leastUsed = 0.45
					}
					if used < leastUsed || median > 150*ms+7*l.delay || after < 0.9 || delivered == 0 || a.friends[0].downs > 0 {
						t.Fail()
					}
				})
			}
		}
	}
}

func TestAStarvedRouterMayStandStillForLonger(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, homeLine, 10)
		b.reading = &reading{socket: 3000}
		a.send(1 << 30)
		for _, pause := range []time.Duration{450 * ms, 1300 * ms} {
			n.run(time.Second)
			b.pause(pause)
			n.run(pause)
		}
		if n.run(time.Second); a.friends[0].downs+b.friends[0].downs > 0 {
			t.Error("went down")
		}
		a.friends[0].backlog = 0
		n.run(stallMemory)
		a.line.cut = true
		n.expect("down", time.Second, bothDown(a, b))
	})
}
