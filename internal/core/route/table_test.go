package route

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

// ring returns a started ring of routers that check real signatures.
func ring(t testing.TB, routers int) *mesh {
	m := newMesh(t, 1, routers)
	m.verifier = claim.Signatures{}
	for i := range routers {
		m.join(i, (i+1)%routers, 20*ms)
	}
	return m.start()
}

func (m *mesh) awaitRoutes(limit time.Duration, a claim.Address) time.Duration {
	m.Helper()
	return m.until(limit, "every router reaches the door", func() bool { return m.allReach(a) })
}

func TestNewsTakesOneTickAndOneDelayPerHop(t *testing.T) {
	const hops = 20
	m := line(t, hops+1)
	last := m.routers[hops]
	for _, o := range []claim.Origin{fakeDoor(1), fakeOrigin(1, 1, 2, 0), fakeOrigin(1, 2, 1, 0)} {
		a := m.routers[0].mustOriginate(o)
		m.until(hops*(21*ms+tickPeriod), "the flood", func() bool {
			return len(last.route(a).Hops) > 0 && last.holds(o)
		})
	}
}

func TestOriginateChecksItsInput(t *testing.T) {
	r := ring(t, 3).routers[0]
	good := signedOrigin(1, 2)
	edit := func(change func(*claim.Origin)) claim.Origin {
		o := signedOrigin(1, 3)
		change(&o)
		return o
	}
	r.mustOriginate(good)
	for name, c := range map[string]struct {
		origin claim.Origin
		want   error
	}{
		"again":           {good, nil},
		"old beacon":      {signedOrigin(1, 1), ErrOutdated},
		"forged claim":    {edit(func(o *claim.Origin) { o.Claim[claim.ClaimSize-1]++ }), claim.ErrForged},
		"forged beacon":   {edit(func(o *claim.Origin) { o.Beacon[0]++ }), claim.ErrForged},
		"wrong token":     {edit(func(o *claim.Origin) { o.Metric++ }), claim.ErrForged},
		"negative metric": {edit(func(o *claim.Origin) { o.Metric = -1 }), claim.ErrForged},
		"huge metric":     {edit(func(o *claim.Origin) { o.Metric += 1 << 16 }), claim.ErrForged},
	} {
		if err := r.originate(c.origin); !errors.Is(err, c.want) {
			t.Errorf("%s: %v, want %v", name, err, c.want)
		}
	}
	if c, _ := r.table.Claim(addressOf(good)); c != good.Claim || !r.table.Originating(addressOf(good)) {
		t.Error("a refused origin disturbed the good one")
	}
}

func TestTwoRecordsOfOneDoorSettleAlikeEverywhere(t *testing.T) {
	for rival := range byte(8) {
		m := line(t, 4)
		m.setCut(m.wires[1], true)
		left, right := fakeOrigin(1, 1, 1, 0), fakeOrigin(1, 1, 1, 1+rival) // with the same tokens
		a := m.routers[0].mustOriginate(left)
		m.routers[3].mustOriginate(right)
		m.run(5 * time.Second)

		winner, loser := m.routers[0], m.routers[3]
		if recordOf(right).Beats(recordOf(left)) {
			winner, loser = loser, winner
		}
		m.setCut(m.wires[1], false)
		m.run(2 * time.Second)
		for _, r := range m.routers {
			if r.reaches(a) != winner {
				t.Errorf("rival %d: router %d does not reach the winner", rival, r.id)
			}
		}
		if loser.table.Originating(a) {
			t.Errorf("rival %d: the loser still originates", rival)
		}
	}
}

func TestADoorThatComesBackCostsNoRecord(t *testing.T) {
	m := line(t, 4)
	a := m.routers[0].mustOriginate(fakeDoor(1))
	m.run(time.Second)
	if doors := m.routers[2].table.Doors(nil); len(doors) != 1 || doors[0].Distance != fakeHeight+12 || doors[0].Address != a || !doors[0].Behind(doors[0].Via) {
		t.Errorf("the doors are %+v", doors)
	}
	m.routers[0].withdraw(a)
	m.run(time.Hour)
	if doors := m.routers[2].table.Doors(nil); len(doors) != 0 {
		t.Errorf("after the withdrawal, the doors are %+v", doors)
	}
	before := m.total(bytesSent)
	m.routers[0].mustOriginate(fakeDoor(1))
	m.awaitRoutes(200*ms, a)
	if sent := m.total(bytesSent) - before; sent > 6*5 {
		t.Errorf("%d bytes were sent", sent)
	}
}

func TestChangedTellsOfANewBestHop(t *testing.T) {
	m := ring(t, 4)
	a := m.routers[0].mustOriginate(signedOrigin(1, 1))
	m.run(time.Second)
	r, changes := m.routers[2], 0
	r.table.config.Changed = func(claim.Address) { changes++ }
	best := r.route(a).Hops[0].Friend
	r.table.SetCost(m.now, 1-best, MaxCost-1)
	r.table.SetCost(m.now, best, MaxCost)
	if now := r.route(a).Hops[0].Friend; now == best || changes != 1 {
		t.Errorf("the best hop went from %d to %d, with %d calls", best, now, changes)
	}
}

func TestRanksGuardEveryHop(t *testing.T) {
	m := line(t, 3)
	a := m.routers[0].mustOriginate(fakeDoor(1))
	m.run(time.Second)
	middle, far := m.routers[1], m.routers[2]
	ours, theirs := middle.route(a).Rank, far.route(a).Rank
	if ParseRank(theirs.Append(nil)) != theirs || len(theirs.Append(nil)) != RankSize {
		t.Error("a rank does not survive encoding")
	}
	if !middle.table.Admits(1, a, theirs) || middle.table.Admits(1, a, ours) ||
		middle.table.Admits(7, a, theirs) || middle.table.Admits(1, claim.Address{}, theirs) {
		t.Error("Admits must take a strictly worse rank from a friend, and nothing else")
	}
	if rank, ok := far.table.Via(0, a); !ok || rank != theirs {
		t.Errorf("through a feasible friend, Via gives %v and not our own rank", rank)
	}
	if rank, ok := middle.table.Via(1, a); !ok || !far.table.Admits(0, a, rank) {
		t.Errorf("an infeasible friend does not admit %v", rank)
	}
	hops := make([]Hop, 0, MaxFriends)
	if n := testing.AllocsPerRun(10, func() { far.table.Route(a, hops) }); n != 0 {
		t.Errorf("Route allocates %v times", n)
	}
}

func TestWithoutTransitOthersGoRound(t *testing.T) {
	m := ring(t, 6)
	a := m.routers[0].mustOriginate(signedOrigin(1, 1))
	capped := m.routers[1]
	for _, transit := range []bool{false, true} {
		capped.table.SetTransit(m.now, transit)
		capped.flush()
		m.run(2 * time.Second)
		if path, _ := m.routers[2].path(a); !m.allReach(a) || slices.Contains(path, capped) != transit {
			t.Errorf("transit %v: all reach %v, path of %d", transit, m.allReach(a), len(path))
		}
	}
}

func TestARemovedFriendIsNotUsed(t *testing.T) {
	m := ring(t, 5)
	a := m.routers[0].mustOriginate(signedOrigin(1, 1))
	m.run(time.Second)
	m.setCut(m.wires[0], true)
	r := m.routers[1]
	r.table.Remove(m.now, 0)
	if route := r.route(a); !route.Repairing || len(route.Hops) > 0 {
		t.Errorf("right after Remove: %+v", route)
	}
	r.flush()
	m.awaitRoutes(time.Second, a)
}

func TestAHundredSlowHopsFitInTheMetric(t *testing.T) {
	long.Test(t)
	m := newMesh(t, 1, 101)
	m.verifier = claim.Signatures{}
	for i := range 100 {
		m.join(i, i+1, 148*ms)
	}
	m.start().awaitRoutes(30*time.Second, m.routers[0].mustOriginate(signedOrigin(1, 1)))
}

func TestSmallChangesAreNotSent(t *testing.T) {
	m := line(t, 3)
	m.routers[0].mustOriginate(fakeDoor(1))
	m.run(time.Second)
	r := m.routers[1]
	for _, c := range []struct {
		change int
		sent   bool
	}{{1, false}, {-1, false}, {20, true}, {0, true}} {
		before := r.table.Stats().UpdatesSent
		r.table.SetCost(m.now, 0, r.ends[0].cost+c.change)
		r.flush()
		m.run(time.Second)
		if sent := r.table.Stats().UpdatesSent > before; sent != c.sent {
			t.Errorf("a cost %+d from the first: sent is %v", c.change, sent)
		}
	}
}
