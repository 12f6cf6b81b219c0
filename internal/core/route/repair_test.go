package route

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func ladder(t *testing.T, rungs int) *mesh {
	m := newMesh(t, 1, 2*rungs)
	for i := 0; i < 2*rungs; i += 2 {
		m.join(i, i+1, 10*ms+m.upTo(40*ms))
		if i > 0 {
			m.join(i-2, i, 10*ms+m.upTo(40*ms))
			m.join(i-1, i+1, 10*ms+m.upTo(40*ms))
		}
	}
	return m.start()
}

func longRing(t *testing.T, routers int) *mesh {
	m := newMesh(t, 1, routers)
	for i := range routers {
		m.join(i, (i+1)%routers, 10*ms+m.upTo(80*ms))
	}
	return m.start()
}

func TestAWithdrawnDoorCostsAtMostFourUpdatesPerDirection(t *testing.T) {
	long.Test(t)
	const doors = 10
	for name, m := range map[string]*mesh{
		"bushy": randomMesh(t, 3, 300, 500).start(), "ladder": ladder(t, 80), "ring": longRing(t, 100),
	} {
		for door := range doors {
			m.routers[7].mustOriginate(fakeDoor(door))
		}
		m.run(time.Minute)
		m.routers[7].kill()
		before := m.total(updatesSent)
		m.run(30 * time.Second)
		cost := float64(m.total(updatesSent)-before) / float64(2*len(m.wires)*doors)
		left := m.total(func(s Stats) uint64 { return uint64(s.Doors + s.Repairing) })
		t.Logf("%s: %.2f updates per direction", name, cost)
		if cost > 4 || left > 0 {
			t.Errorf("%s: %.2f updates per direction, and %d routes or repairs are left", name, cost, left)
		}
	}
}

func TestLongThinMeshesRepairInTime(t *testing.T) {
	for name, m := range map[string]*mesh{"ladder": ladder(t, 80), "ring": longRing(t, 100)} {
		a := m.routers[0].mustOriginate(fakeDoor(1))
		m.routers[len(m.routers)/2].mustOriginate(fakeDoor(1))
		m.run(time.Minute)
		m.routers[len(m.routers)/2].kill()
		outages := m.outages(a, time.Minute)
		t.Logf("%s: the longest outage is %v", name, slices.Max(outages))
		if slices.Max(outages) > 30*time.Second {
			t.Errorf("%s: an outage of %v", name, slices.Max(outages))
		}
	}
}

func TestAMuteFriendStallsNobody(t *testing.T) {
	m := newMesh(t, 1, 6)
	for i := range 5 {
		m.join(i, (i+1)%5, 20*ms)
	}
	mute := m.join(5, 1, 20*ms).ends[0]
	a := m.start().routers[0].mustOriginate(fakeDoor(1))
	m.run(time.Second)
	mute.silence()
	r := m.routers[1]
	for range 8 {
		m.setCut(m.wires[0], true)
		m.until(2*time.Second+200*ms, "the repair", func() bool { return r.reaches(a) != nil })
		if r.table.Admits(mute.peer.friend, a, Rank{Metric: noRoute}) {
			t.Fatal("a friend that has not answered is admitted")
		}
		m.setCut(m.wires[0], false)
		m.run(4 * sweepPeriod)
	}
}

func TestAFlappingRouteStopsAttractingTraffic(t *testing.T) {
	m := ring(t, 7)
	o := signedOrigin(1, 1)
	a := m.routers[0].mustOriginate(o)
	m.run(time.Second)
	liar, victim := m.routers[1].ends[1], m.routers[2]
	liar.silence()
	flap := func() {
		for _, update := range []Message{{ID: 1}, advertisement(1, o, 6)} {
			if err := liar.inject(update); err != nil {
				t.Fatal(err)
			}
			m.run(300 * ms)
		}
	}
	for range 10 {
		flap()
	}
	m.run(5 * time.Second)
	m.afterStep = func() {
		if hops := victim.route(a).Hops; len(hops) == 0 || hops[0].Friend == liar.peer.friend {
			t.Fatalf("at %v the next hops are %v", m.now, hops)
		}
	}
	before := m.total(updatesSent)
	for range 500 {
		flap()
	}
	if sent := m.total(updatesSent) - before; sent > 0 {
		t.Errorf("the flapping caused %d more updates", sent)
	}
	m.afterStep = nil
	m.run(3 * sweepPeriod)
	if hops := victim.route(a).Hops; hops[0].Friend != liar.peer.friend {
		t.Errorf("the route is steady again, but the next hops are %v", hops)
	}
}

func TestAFlappingLinkIsUsedLastButUsed(t *testing.T) {
	m := ring(t, 5)
	a := m.routers[0].mustOriginate(signedOrigin(1, 1))
	for range 3 {
		for _, cut := range []bool{true, false} {
			m.setCut(m.wires[0], cut)
			m.run(2 * time.Second)
		}
	}
	if path, _ := m.routers[1].path(a); len(path) != 4 {
		t.Errorf("the path has %d hops, so it takes the flapping link", len(path))
	}
	m.setCut(m.wires[4], true)
	m.awaitRoutes(5*time.Second, a)
}

func TestALinkThatFlapsSlowlyIsNotTrustedBetweenFlaps(t *testing.T) {
	m := ring(t, 5)
	a := m.routers[0].mustOriginate(signedOrigin(1, 1))
	for flap := range 20 {
		m.setCut(m.wires[0], true)
		m.run(4 * time.Second)
		m.setCut(m.wires[0], false)
		m.run(11 * time.Second)
		if path, _ := m.routers[1].path(a); flap > 0 && len(path) != 4 {
			t.Fatalf("after flap %d the path takes the flapping link again", flap)
		}
	}
	m.run(4 * sweepPeriod)
	if path, _ := m.routers[1].path(a); len(path) != 1 {
		t.Errorf("the link is steady again, but the path has %d hops", len(path))
	}
}

// Overloaded routers pass updates on late, while link costs stay what they were.
func TestADeadRouteDiesOutInASlowMesh(t *testing.T) {
	long.Test(t)
	// In the slowest mesh a hop takes up to 2 s, and the longest chain of next hops 17 s.
	for _, lateness := range []time.Duration{60 * ms, 150 * ms, 500 * ms} {
		t.Run(lateness.String(), func(t *testing.T) {
			t.Parallel()
			m := randomMesh(t, 3, 1000, 1300).start()
			m.routers[7].mustOriginate(fakeDoor(0))
			m.run(10 * time.Second)
			m.slowDown(lateness)
			m.routers[7].kill()
			before := m.total(updatesSent)
			m.run(30 * time.Second)
			left := m.total(func(s Stats) uint64 { return uint64(s.Doors) })
			m.run(time.Minute)
			cost := float64(m.total(updatesSent)-before) / float64(2*len(m.wires))
			t.Logf("%.1f updates per direction, %d routes left", cost, left)
			if cost > 20 || left > 0 {
				t.Fail()
			}
		})
	}
}

func TestADeadRouteIsNotPassedRoundForEver(t *testing.T) {
	long.Test(t)
	for _, seed := range []uint64{7, 15, 18} { // meshes whose slowest chain outlasts the first hold-down
		if left := routesLeftInASlowMesh(t, seed, time.Minute); left > 0 {
			t.Errorf("in mesh %d, %d routers still know the door after a minute", seed, left)
		}
	}
}

func routesLeftInASlowMesh(t *testing.T, seed uint64, after time.Duration) uint64 {
	m := randomMesh(t, seed, 1000, 1300).start()
	m.routers[7].mustOriginate(fakeDoor(0))
	m.run(10 * time.Second)
	m.slowDown(500 * ms)
	m.routers[7].kill()
	m.run(after)
	return m.total(func(s Stats) uint64 { return uint64(s.Doors) })
}

func TestLateTicksLengthenAHoldDownOnlyWhileTheyLast(t *testing.T) {
	// repair returns how long a ring of six takes to go the long way round, if a router's ticks are so late before and after a cut.
	repair := func(before, after time.Duration) time.Duration {
		m := newMesh(t, 1, 6)
		for i := range 6 {
			m.join(i, (i+1)%6, 20*ms)
		}
		r := m.start().routers[1]
		a := m.routers[0].mustOriginate(fakeDoor(0))
		r.late = before
		for door := range 8 {
			m.routers[2].mustOriginate(fakeDoor(1 + door))
			m.run(600 * ms)
		}
		r.late = after
		m.setCut(m.wires[0], true)
		m.until(5*time.Second, "the repair begins", func() bool { return r.table.Stats().Repairing > 0 })
		m.until(20*time.Second, "the repair ends", func() bool { return len(r.table.Route(a, nil).Hops) > 0 })
		return m.now - time.Duration(r.table.doors.at(r.table.find(a)).repairBegan)*ms
	}
	punctual, late, recovered := repair(0, 0), repair(100*ms, 100*ms), repair(400*ms, 0)
	if t.Log(punctual, late, recovered); late < 3*punctual || 3*recovered > 2*late {
		t.Fail()
	}
}

func TestAHoldDownEndsWithTheOverloadThatMadeItLong(t *testing.T) {
	m := randomMesh(t, 1, 60, 80).start()
	a := m.routers[7].mustOriginate(fakeDoor(0))
	m.routers[40].mustOriginate(fakeDoor(0))
	m.run(10 * time.Second)
	delay := func(by time.Duration) {
		for _, r := range m.routers {
			for _, e := range r.ends {
				e.delay += by
			}
		}
	}
	delay(2 * time.Second)
	m.routers[7].withdraw(a)
	m.run(3 * time.Second)
	delay(-2 * time.Second)
	m.run(7 * time.Second)
	if routed := m.total(func(s Stats) uint64 { return uint64(s.Doors) }); routed < 60 {
		t.Errorf("%d of 60 routers have a route 7 s after the overload", routed)
	}
}

func TestALinkThatKeepsStallingIsUsedLast(t *testing.T) {
	m := ring(t, 4)
	a := m.routers[0].mustOriginate(signedOrigin(1, 1))
	m.run(time.Second)
	r := m.routers[2]
	stalling := r.route(a).Hops[0].Friend
	for stall := range 10 {
		r.table.Stalling(m.now, stalling, true)
		r.flush()
		if m.run(300 * ms); r.route(a).Hops[0].Friend == stalling {
			t.Fatalf("the link is used during stall %d", stall)
		}
		r.table.Stalling(m.now, stalling, false)
		r.flush()
		m.run(8 * time.Second)
		if used := r.route(a).Hops[0].Friend == stalling; used != (stall == 0) {
			t.Fatalf("after stall %d, the link is preferred: %v", stall, used)
		}
	}
}
