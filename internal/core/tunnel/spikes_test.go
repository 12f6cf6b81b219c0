package tunnel

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

// spikes are times in which a line holds all packets. A radio also sends nothing
// then, so its queue grows. A starved machine only delivers late, and all at once.
type spikes struct {
	radio    bool
	finishes bool // a radio goes on with the packets that it had before the hold
	holds    [][2]time.Duration
}

// spikeShape draws the length of a hold, and the calm after it.
type spikeShape func(*rand.Rand) (hold, calm time.Duration)

func scaled(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }

var spikeShapes = map[string]spikeShape{
	"mostly short": func(r *rand.Rand) (hold, calm time.Duration) {
		return min(scaled(20*ms, math.Pow(1-r.Float64(), -1/1.3)), 300*ms), scaled(400*ms, r.ExpFloat64())
	},
	"any length": func(r *rand.Rand) (hold, calm time.Duration) {
		return 20*ms + scaled(280*ms, r.Float64()), scaled(500*ms, r.ExpFloat64())
	},
	"frequent": func(r *rand.Rand) (hold, calm time.Duration) {
		return 10*ms + scaled(40*ms, r.Float64()), scaled(100*ms, r.ExpFloat64())
	},
	"slight": func(r *rand.Rand) (hold, calm time.Duration) {
		return 5*ms + scaled(20*ms, r.Float64()), scaled(200*ms, r.ExpFloat64())
	},
	"regular": func(*rand.Rand) (hold, calm time.Duration) { return 100 * ms, 400 * ms },
}

// spike has the lines hold packets together for the next ten minutes.
func (n *network) spike(shape spikeShape, radio bool, lines ...*line) *spikes {
	s := &spikes{radio: radio}
	for at := n.now; at < n.now+10*time.Minute; {
		hold, calm := shape(n.rand)
		s.holds = append(s.holds, [2]time.Duration{at + calm, at + calm + hold})
		at += calm + hold
	}
	for _, l := range lines {
		l.spikes = s
	}
	return s
}

func (s *spikes) after(at time.Duration) time.Duration {
	if i := sort.Search(len(s.holds), func(i int) bool { return s.holds[i][1] > at }); i < len(s.holds) && s.holds[i][0] <= at {
		return s.holds[i][1]
	}
	return at
}

func (s *spikes) sendable(at time.Duration) time.Duration {
	if s == nil || !s.radio {
		return at
	}
	return s.after(at)
}

func (s *spikes) deliverable(at time.Duration) time.Duration {
	if s == nil {
		return at
	}
	return s.after(at)
}

// calmShare is the part of a period in which nothing was held.
func (s *spikes) calmShare(from, to time.Duration) float64 {
	calm := to - from
	for _, hold := range s.holds {
		calm -= max(min(hold[1], to)-max(hold[0], from), 0)
	}
	return float64(calm) / float64(to-from)
}

func TestSpikesAreNotTakenForOurQueue(t *testing.T) {
	long.Test(t)
	for name, shape := range spikeShapes {
		for i, l := range []line{{mbit: 2, delay: 40 * ms, jitter: 2 * ms}, {mbit: 10, delay: 3 * ms, jitter: 2 * ms}, {mbit: 25, delay: 15 * ms}} {
			t.Run(fmt.Sprintf("%s, line %d", name, i), func(t *testing.T) {
				t.Parallel()
				n, a, b := connect(t, uint64(i), l, float64(i%2)*l.mbit)
				a.friends[0].leeway = time.Duration(i) * 6 * ms
				saturate(n, a, b, 3*time.Second)
				s, from := n.spike(shape, true, &a.line, &b.line), n.now
				used := saturate(n, a, b, 15*time.Second) / s.calmShare(from, n.now)
				median := quantile(a.line.waits, 0.5)
				t.Logf("used %.1f%% of the calm time; queue: median %v", 100*used, median.Round(ms))
				if used < 0.88 || median > 40*ms {
					t.Fail()
				}
			})
		}
	}
}

func TestALineBehindARadioIsKeptBusyThroughShortHolds(t *testing.T) {
	long.Test(t)
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, line{mbit: 50, delay: 15 * ms, jitter: ms}, 0)
		a.friends[0].leeway = 12 * ms
		saturate(n, a, b, 3*time.Second)
		short := func(r *rand.Rand) (hold, calm time.Duration) { return 30 * ms, scaled(400*ms, r.ExpFloat64()) }
		s, from := n.spike(short, true, &a.line, &b.line), n.now
		s.finishes = true
		used, median := saturate(n, a, b, 15*time.Second), quantile(a.line.waits, 0.5)
		regained := 1 - (1-used)/(1-s.calmShare(from, n.now))
		t.Logf("regained %.2f of the holds; queue: median %v", regained, median.Round(ms))
		if regained < 0.75 || median > 40*ms {
			t.Fail()
		}
	})
}

// Spikes must not become an excuse: a line that slows down, or serves its queue in rare turns, is followed.
func TestAQueueAmongSpikesIsStillRemoved(t *testing.T) {
	long.Test(t)
	inTurns := func(*rand.Rand) (hold, calm time.Duration) { return 45 * ms, 5 * ms }
	for _, shape := range []spikeShape{spikeShapes["mostly short"], spikeShapes["frequent"], inTurns} {
		n, a, b := connect(t, 1, line{mbit: 25, delay: 15 * ms, queue: 2 * time.Second}, 25)
		n.spike(shape, true, &a.line)
		saturate(n, a, b, 3*time.Second)
		a.line.mbit = 5
		saturate(n, a, b, 5*time.Second)
		saturate(n, a, b, 10*time.Second)
		if rate := float64(a.info().Rate) * 8 / 1e6; rate > 1.3*a.line.mbit {
			t.Errorf("sends at %.1f Mbit/s, and packets wait %v", rate, quantile(a.line.waits, 0.5))
		}
	}
}

func TestALineThatStallsStaysUp(t *testing.T) {
	long.Test(t)
	for _, c := range []struct{ stall, every time.Duration }{{1200 * ms, 8 * time.Second}, {900 * ms, 3 * time.Second}, {4 * time.Second, 20 * time.Second}} {
		for _, kind := range []string{"late", "lost", "paused"} {
			t.Run(fmt.Sprint(c, kind), func(t *testing.T) {
				t.Parallel()
				n, a, b := oneDials(t, uint64(c.stall))
				stalls := 0
				for range 40 {
					n.run(c.every - c.stall + scaled(heartbeatInterval, n.rand.Float64()))
					n.expect("up", 0, bothUp(a, b))
					a.send(50 << 10)
					switch kind {
					case "late":
						a.line.spikes = &spikes{radio: true, holds: [][2]time.Duration{{n.now, n.now + c.stall}}}
						b.line.spikes = a.line.spikes
					case "lost":
						a.line.cut, b.line.cut = true, true
					case "paused":
						a.pause(c.stall)
					}
					if n.run(c.stall); b.peers[0].stalling(b.now()) {
						stalls++
					}
					a.line.cut, b.line.cut = false, false
					n.drain(a, b, time.Second)
				}
				if downs := max(a.friends[0].downs, b.friends[0].downs); downs > 1 || stalls < 30 {
					t.Errorf("went down %d times, and told of %d stalls", downs, stalls)
				}
			})
		}
	}
}

func TestPatienceWithStallsIsBoundedAndEnds(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, homeLine, 10)
		for _, c := range []struct{ calm, limit time.Duration }{{10 * time.Second, 2500 * ms}, {stallMemory + time.Second, time.Second}} {
			n.run(10 * time.Second)
			a.line.cut = true
			n.run(1200 * ms)
			a.line.cut = false
			n.run(c.calm)
			a.line.cut = true
			n.expect("down", c.limit, bothDown(a, b))
			n.run(10 * time.Second)
			a.line.cut = false
		}
	})
}

func TestALinkThatWorksForLongSpellsIsNeverHeldDown(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, homeLine, 10)
		for range 20 {
			n.run(5 * time.Second)
			a.line.cut, b.line.cut = true, true
			n.run(7 * time.Second)
			a.line.cut, b.line.cut = false, false
			n.expect("up", 400*ms, bothUp(a, b))
		}
	})
}

func TestTheRateComesBackQuicklyAfterADip(t *testing.T) {
	long.Test(t)
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, line{mbit: 25, delay: 15 * ms, jitter: 2 * ms}, float64(seed%2)*25)
		saturate(n, a, b, 3*time.Second)
		a.line.mbit = 10
		saturate(n, a, b, 400*ms)
		a.line.mbit = 25
		if used := saturate(n, a, b, time.Second); used < 0.85 {
			t.Errorf("used %.2f in the second after", used)
		}
	})
}

// The setting describes our own line, and a friend's may be far slower.
func TestAnUplinkThatThePathHasDisprovedDoesNotReturn(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, line{mbit: 25, delay: 15 * ms, jitter: 2 * ms}, 500)
		a.friends[0].leeway = 12 * ms
		saturate(n, a, b, 3*time.Second)
		n.run(3 * time.Second)
		if used := saturate(n, a, b, time.Second); used < 0.9 || a.line.overflows > 0 {
			t.Errorf("used %.2f, with %d overflows", used, a.line.overflows)
		}
	})
}
