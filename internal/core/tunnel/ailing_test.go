package tunnel

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

// trio returns a router and its two friends, which are 0 and 1 to it. The first has the line l.
func trio(t *testing.T, seed uint64, l line) (n *network, hub, first, second *router) {
	n = newNetwork(t, seed)
	sound := line{mbit: 50, delay: 15 * ms}
	hub, first, second = n.addRouter(sound, 0), n.addRouter(l, 0), n.addRouter(sound, 0)
	for id, r := range []*router{first, second} {
		hub.dial(PeerID(id), r)
		r.dial(0, hub)
	}
	n.expect("up", 30*time.Second, func() bool { return hub.friends[0].up && hub.friends[1].up })
	n.run(firstPairAfter + time.Duration(n.rand.Int64N(int64(5*time.Second))))
	return n, hub, first, second
}

// stutterUntil has routers run for 50 ms in every 2 s, and reports whether done came within the limit.
func (n *network) stutterUntil(limit time.Duration, done func() bool, routers ...*router) bool {
	for end := n.now + limit; n.now < end; {
		for _, r := range routers {
			r.pause(1950 * ms)
		}
		if n.runUntil(2*time.Second, done); done() {
			return true
		}
	}
	return false
}

func TestALineThatNarrowsIsLeftWhateverItCarries(t *testing.T) {
	long.Test(t)
	for _, load := range []int{0, 1 << 30} {
		t.Run(fmt.Sprint(load), func(t *testing.T) {
			eachSeed(t, 8, func(t *testing.T, seed uint64) {
				n, hub, first, _ := trio(t, seed, line{mbit: 5, delay: 15 * ms, jitter: 3 * ms})
				first.line.mbit = 0.3
				first.send(load)
				n.expect("the line is left", 25*time.Second, func() bool { return hub.Ailing() == 1 })
				if n.runUntil(time.Minute, func() bool { return hub.Ailing() != 1 || first.Ailing() != 0 }) < time.Minute {
					t.Errorf("the verdicts became %b and %b", hub.Ailing(), first.Ailing())
				}
				first.line.mbit = 5
				n.expect("the line is taken back", 30*time.Second, func() bool { return hub.Ailing() == 0 })
			})
		})
	}
}

func TestTheSenderHearsThatItsLineIsNarrow(t *testing.T) {
	n, hub, first, _ := trio(t, 1, line{mbit: 50, delay: 15 * ms})
	first.downlink = &line{mbit: 0.3, queue: 100 * ms}
	n.expect("the line is left", 25*time.Second, func() bool { return hub.Ailing() == 1 })
}

func TestLoadMakesNoLineNarrow(t *testing.T) {
	long.Test(t)
	for name, l := range map[string]line{
		"slow":         {mbit: 1},
		"deep buffer":  {mbit: 1, queue: 3 * time.Second},
		"jitter":       {mbit: 3, jitter: 40 * ms},
		"token bucket": {mbit: 0.3, bucket: 200 * ms},
		"deep bucket":  {mbit: 0.3, bucket: 200 * ms, queue: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, func(t *testing.T, seed uint64) {
				l := l
				l.delay = 15 * ms
				n, hub, first, second := trio(t, seed, l)
				first.dial(1, second)
				second.dial(1, first)
				for _, load := range []int{0, 1 << 30} {
					first.send(load)
					first.friends[1].backlog = load
					first.Wake(1)
					if after := n.runUntil(150*time.Second, func() bool { return hub.Ailing()|second.Ailing() != 0 }); after < 150*time.Second {
						t.Fatalf("with a load of %d, it is left after %v", load, after)
					}
				}
			})
		})
	}
}

func TestARouterThatStuttersIsLeftUntilItRunsAgain(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		n, hub, first, _ := trio(t, seed, line{mbit: 50, delay: 15 * ms})
		if !n.stutterUntil(20*time.Second, func() bool { return hub.Ailing() == 1 }, first) {
			t.Fatal("it is kept")
		}
		if n.stutterUntil(time.Minute, func() bool { return hub.Ailing() != 1 }, first) {
			t.Fatal("it is taken back while it stutters")
		}
		n.expect("it is taken back", 25*time.Second, func() bool { return hub.Ailing() == 0 })
	})
}

func TestRarePausesAreNoStutter(t *testing.T) {
	n, hub, first, _ := trio(t, 1, line{mbit: 50, delay: 15 * ms})
	for range 10 {
		first.pause(3 * time.Second)
		if n.runUntil(10*time.Second, func() bool { return hub.Ailing() != 0 }) < 10*time.Second {
			t.Fatal("it is left")
		}
	}
}

func TestNobodyIsLeftWhereAllAil(t *testing.T) {
	long.Test(t)
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		n, hub, first, second := trio(t, seed, line{mbit: 50, delay: 15 * ms})
		left := func() bool { return hub.Ailing()|first.Ailing()|second.Ailing() != 0 }
		if n.stutterUntil(time.Minute, left, hub, first, second) || n.runUntil(time.Minute, left) < time.Minute {
			t.Error("a friend is left when all stutter")
		}
		hub.line.mbit, first.line.mbit, second.line.mbit = 0.3, 0.3, 0.3
		if n.runUntil(time.Minute, left) < time.Minute {
			t.Error("a friend is left when all lines are narrow")
		}
	})
}
