package tunnel

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

// eachSeed runs a scenario with either friend as leader, and many phases of their ticks.
func eachSeed(t *testing.T, seeds uint64, scenario func(t *testing.T, seed uint64)) {
	t.Helper()
	t.Parallel()
	for seed := range seeds {
		t.Run("", func(t *testing.T) { scenario(t, seed) })
	}
}

func TestSilentFailureIsNoticedOnBothSides(t *testing.T) {
	long.Test(t)
	eachSeed(t, 40, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, homeLine, 10)
		if seed&1 != 0 {
			a.send(3 << 20)
			b.send(3 << 20)
		}
		n.run(time.Second + time.Duration(seed)*7*ms)
		a.line.cut, b.line.cut = true, seed&2 != 0
		took := n.expect("suspect", 500*ms, func() bool { return a.info().Suspect && b.info().Suspect })
		took += n.expect("down", time.Second-took, bothDown(a, b))
		if took < 600*ms {
			t.Errorf("down after only %v", took)
		}

		n.run(100 * time.Second)
		if !bothDown(a, b)() || a.friends[0].ups != 1 || b.friends[0].ups != 1 {
			t.Fatal("came up while cut")
		}
		if want := map[bool]Problem{true: NoAnswer, false: OneWay}[b.line.cut]; a.info().Problem != want {
			t.Errorf("problem %d, want %d", a.info().Problem, want)
		}
		a.line.cut, b.line.cut = false, false
		n.expect("up again", 400*ms, bothUp(a, b))
		n.transfer(a, b, 10000, 5*time.Second)
		n.transfer(b, a, 10000, 5*time.Second)
		if a.friends[0].fresh != 1 || b.friends[0].fresh != 1 {
			t.Error("the sequence did not resume")
		}
	})
}

func TestLongOutageStartsAfresh(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, homeLine, 10)
		a.line.cut = true
		a.send(10000)
		n.run(sequenceLifetime + time.Minute)
		a.line.cut = false
		n.expect("up", slowDialInterval+500*ms, bothUp(a, b))
		if a.friends[0].fresh != 2 || b.friends[0].fresh != 2 {
			t.Error("the sequence was resumed")
		}
		n.transfer(a, b, 10000, time.Second)
	})
}

func TestRestartIsQuickAndFresh(t *testing.T) {
	long.Test(t)
	eachSeed(t, 32, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, homeLine, 10)
		a.send(1 << 20)
		b.send(1 << 20)
		n.run(300 * ms)
		b.dead = true
		n.run([]time.Duration{0, 200 * ms, 5 * time.Second, 60 * time.Second}[seed%4])
		b.restart()
		limit := 200 * ms
		if seed&4 != 0 {
			b.dial(0, a)
		} else {
			b.await(0, a)
			limit = time.Second // a must first miss b
			if seed%4 >= 2 {
				limit = 450 * ms
			}
		}
		n.expect("up", limit, func() bool { return bothUp(a, b)() && a.friends[0].fresh == 2 })
		n.transfer(a, b, 10000, 2*time.Second)
	})
}

func TestBadLinkIsNotMistakenForADeadOne(t *testing.T) {
	long.Test(t)
	eachSeed(t, 6, func(t *testing.T, seed uint64) {
		bad := line{mbit: 4, delay: 185 * ms, jitter: 6 * ms, loss: 0.1}
		n, a, b := connect(t, seed, bad, 1000)
		n.run(10 * time.Minute)
		a.send(1 << 30)
		b.send(1 << 30)
		n.run(30 * time.Second)
		if downs := a.friends[0].downs + b.friends[0].downs; downs != 0 {
			t.Errorf("went down %d times", downs)
		}
	})
}

func TestStarvedProcessStaysUp(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, homeLine, 10)
		for range 100 {
			[]*router{a, b}[n.rand.IntN(2)].pause(550 * ms)
			a.send(20000)
			n.run(700*ms + time.Duration(n.rand.IntN(250))*ms)
		}
		if downs := a.friends[0].downs + b.friends[0].downs; downs != 0 {
			t.Errorf("went down %d times", downs)
		}
	})
}

func TestBufferedPacketsDoNotKeepAPausedProcessUp(t *testing.T) {
	eachSeed(t, 16, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, homeLine, 10)
		n.run(time.Second)
		a.send(5000)
		n.run(5 * ms)
		a.pause(3 * time.Second)
		b.send(5000)
		n.run(200 * ms)
		b.line.cut = true // a's socket holds only good news
		n.expect("woken", 3*time.Second, func() bool { return a.friends[0].received > 0 })
		n.run(2 * time.Second)
		if f := a.friends[0]; f.up || f.ups != 1 || f.changed > f.lastDelivery {
			t.Fatalf("trusted its buffer: %+v", f)
		}
		b.line.cut = false
		n.expect("up", 400*ms, bothUp(a, b))
		n.transfer(a, b, 5000, time.Second)
	})
}

func TestEndlessFlappingIsDampedButNotPunished(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, homeLine, 10)
		for range 40 {
			a.line.cut, b.line.cut = true, seed&1 != 0
			n.run(1500 * ms)
			a.line.cut, b.line.cut = false, false
			n.run(1500 * ms)
		}
		if ups := max(a.friends[0].ups, b.friends[0].ups); ups > freeFlaps+3 {
			t.Errorf("came up %d times", ups)
		}
		if problem := a.info().Problem; problem != Flapping {
			t.Errorf("problem %d", problem)
		}
		n.expect("up", maxHold, bothUp(a, b))
		n.transfer(a, b, 5000, time.Second)
	})
}

func TestIdleTunnelsAreCheapAndShareWakeUps(t *testing.T) {
	n := newNetwork(t, 1)
	hub := n.addRouter(homeLine, 10)
	const friends, seconds = 6, 1200
	for id := range PeerID(friends) {
		r := n.addRouter(homeLine, 10)
		r.dial(0, hub)
		hub.dial(id, r)
	}
	n.run(time.Second)
	hub.wakeUps = 0
	n.run(seconds * time.Second)
	bytes := 0
	for _, r := range n.routers {
		bytes += r.line.bytes
	}
	perLink, wakeUps := bytes/friends/seconds, float64(hub.wakeUps)/seconds
	t.Logf("%d B/s a link, %.1f wake-ups a second", perLink, wakeUps)
	if perLink > 700 || wakeUps > 4*(friends+1)*1.1 {
		t.Error("too costly")
	}
}

func TestMinRTTIsGoodAtOnceAndIgnoresLoad(t *testing.T) {
	long.Test(t)
	eachSeed(t, 20, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, line{mbit: 4, delay: 15 * ms, jitter: 3 * ms, loss: 0.01}, 4)
		first := a.info().MinRTT
		if first < 30*ms || first > 35*ms {
			t.Errorf("MinRTT %v at the first Up", first)
		}
		for _, load := range []int{0, 50000, 1 << 30} {
			for range 30 {
				a.send(load)
				b.send(load)
				n.run(time.Second)
				if now := a.info().MinRTT; now != first {
					t.Fatalf("MinRTT moved from %v to %v", first, now)
				}
			}
		}
	})
}

func TestMinRTTRecoversFromABadStart(t *testing.T) {
	n, a, b := connect(t, 1, line{mbit: 10, delay: 100 * ms}, 10)
	a.line.delay, b.line.delay = 10*ms, 10*ms
	n.expect("lower", 2*idlePingInterval, func() bool { return a.info().MinRTT < 21*ms })
	a.line.delay, b.line.delay = 50*ms, 50*ms
	n.expect("higher", 30*time.Second, func() bool { return a.info().MinRTT > 99*ms })
}

func TestMinRTTFollowsALastingRiseAtAnyLoad(t *testing.T) {
	long.Test(t)
	eachSeed(t, 12, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, line{mbit: 4, delay: 10 * ms, jitter: 3 * ms, loss: 0.01}, 4)
		load, delay := []int{0, 2000, 1 << 30}[seed%3], []time.Duration{160 * ms, 40 * ms}[seed%2]
		work := func(seconds int) {
			for range seconds {
				a.send(load)
				b.send(load)
				n.run(time.Second)
			}
		}
		work(20 + int(seed))
		first := a.info().MinRTT
		a.line.delay, b.line.delay = delay, delay
		work(12)
		a.line.delay, b.line.delay = 10*ms, 10*ms
		work(5)
		if now := a.info().MinRTT; now != first {
			t.Errorf("a passing rise took MinRTT from %v to %v", first, now)
		}
		a.line.delay, b.line.delay = delay, delay
		work(30)
		for _, r := range []*router{a, b} {
			if now := r.info().MinRTT; (now - 2*delay).Abs() > 2*delay/8 {
				t.Errorf("MinRTT is %v on a path of %v", now, 2*delay)
			}
		}
	})
}

// The queue of a shared uplink delays an idle tunnel too, which has few samples.
func TestMinRTTIgnoresOtherTunnelsLoad(t *testing.T) {
	long.Test(t)
	eachSeed(t, 12, func(t *testing.T, seed uint64) {
		n := newNetwork(t, seed)
		narrow := line{mbit: []float64{0.5, 2, 8}[seed%3], delay: 5 * ms, jitter: 2 * ms, queue: time.Second}
		hub := n.addRouter(narrow, []float64{0, narrow.mbit}[seed%2])
		var first [5]time.Duration
		for id := range PeerID(len(first)) {
			r := n.addRouter(narrow, 0)
			r.dial(0, hub)
			hub.dial(id, r)
			n.run(time.Second)
			first[id] = hub.Info(hub.now(), id).MinRTT
		}
		for id := range PeerID(len(first) - 1) {
			hub.friends[id].backlog = 1 << 30
			hub.Wake(id)
			n.routers[1+id].send(1 << 30)
		}
		for range 150 {
			n.run(time.Second)
			for id, want := range first {
				if now := hub.Info(hub.now(), PeerID(id)).MinRTT; now > want {
					t.Fatalf("at %v, MinRTT of tunnel %d rose from %v to %v", n.now, id, want, now)
				}
			}
		}
	})
}
