package route

import (
	"errors"
	"go/build"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// ring returns a started ring of routers that check real signatures.
func ring(t testing.TB, routers int) *mesh {
	m := newMesh(t, 1, routers)
	m.verifier = Signatures{}
	for i := range routers {
		m.join(i, (i+1)%routers, 20*ms)
	}
	return m.start()
}

func (m *mesh) awaitRoutes(limit time.Duration, a claim.Address) time.Duration {
	m.Helper()
	return m.until(limit, "every router reaches the block", func() bool { return m.allReach(a) })
}

func TestImportsNothingThatKnowsOurBlocks(t *testing.T) {
	for _, dir := range []string{".", "../claim"} {
		pkg, err := build.ImportDir(dir, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, path := range pkg.Imports {
			ours := strings.HasPrefix(path, "lanternwick.org/")
			if ours && !strings.HasSuffix(path, "/internal/core/claim") || slices.Contains([]string{"os", "net", "crypto/rand", "sync"}, path) {
				t.Errorf("%s imports %s", pkg.Name, path)
			}
		}
	}
}

func TestNewsTakesOneTickAndOneDelayPerHop(t *testing.T) {
	const hops = 20
	m := line(t, hops+1)
	last := m.routers[hops]
	for _, o := range []claim.Origin{fakeBlock(1), fakeOrigin(1, 1, 2, 0), fakeOrigin(1, 2, 1, 0), fakeDoor(1)} {
		a := m.routers[0].mustOriginate(o)
		m.until(hops*(21*ms+tickPeriod), "the flood", func() bool {
			r := last.route(a)
			return len(r.Hops) > 0 && r.Rank.Edition == nameOf(o).Edition
		})
	}
}

func TestOriginateChecksItsInput(t *testing.T) {
	r := ring(t, 3).routers[0]
	good := signedOrigin(1, 2, 2)
	edit := func(change func(*claim.Origin)) claim.Origin {
		o := signedOrigin(1, 3, 1)
		change(&o)
		return o
	}
	r.mustOriginate(good)
	for name, c := range map[string]struct {
		origin claim.Origin
		want   error
	}{
		"again":           {good, nil},
		"old claim":       {signedOrigin(1, 1, 9), ErrOutdated},
		"old beacon":      {signedOrigin(1, 2, 1), ErrOutdated},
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

func TestRivalsAreOrderedAsClaimsAre(t *testing.T) {
	for rival := range byte(8) {
		m := line(t, 4)
		m.setCut(m.wires[1], true)
		left, right := fakeOrigin(1, 1, 5, 0), fakeOrigin(1, 1, 1, 2+2*rival)
		a := m.routers[0].mustOriginate(left)
		m.routers[3].mustOriginate(right)
		m.run(5 * time.Second)

		winner, loser := m.routers[0], m.routers[3]
		if right.Claim.Beats(&left.Claim) {
			winner, loser = loser, winner
		}
		replaced := map[*router]int{}
		for _, r := range m.routers {
			r.table.config.Replaced = func(claim.Address) { replaced[r]++ }
		}
		m.setCut(m.wires[1], false)
		m.run(2 * time.Second)
		for _, r := range m.routers {
			if r.reaches(a) != winner {
				t.Errorf("rival %d: router %d does not reach the winner", rival, r.id)
			}
		}
		if loser.table.Originating(a) || replaced[loser] != 1 || replaced[winner] != 0 {
			t.Errorf("rival %d: the loser originates: %v; replacements: %v", rival, loser.table.Originating(a), replaced)
		}
	}
}

func TestANewBeaconTakesOverWithoutAGap(t *testing.T) {
	m := ring(t, 9)
	a := m.routers[0].mustOriginate(signedOrigin(1, 1, 1))
	m.awaitRoutes(time.Second, a)
	m.afterStep = func() {
		if !m.allReach(a) {
			t.Fatalf("no route at %v", m.now)
		}
	}
	m.routers[4].mustOriginate(signedOrigin(1, 1, 2))
	m.run(time.Second)
	if m.routers[0].reaches(a) != m.routers[4] {
		t.Error("the old herald still gets traffic")
	}
}

func TestSavedWaitsForAFriendsDisk(t *testing.T) {
	m := line(t, 2)
	us, friend := m.routers[0], m.routers[1]
	for version := range uint64(2) {
		friend.archive.Stalled = true
		a := us.mustOriginate(fakeOrigin(1, version, 1, 0))
		m.run(10 * time.Second)
		if us.table.Saved(a) || !m.allReach(a) {
			t.Fatalf("with a stalled disk: saved %v, routed %v", us.table.Saved(a), m.allReach(a))
		}
		changes := 0
		us.table.config.Changed = func(claim.Address) { changes++ }
		friend.archive.Stalled = false
		friend.flush()
		m.until(100*ms, "saved", func() bool { return us.table.Saved(a) })
		if changes != 1 {
			t.Errorf("Changed was called %d times", changes)
		}
	}
}

func TestClaimsOutliveRoutesAndDoorsDoNot(t *testing.T) {
	m := line(t, 4)
	m.routers[3].kill()
	o := fakeBlock(1)
	block, door := m.routers[0].mustOriginate(o), m.routers[0].mustOriginate(fakeDoor(1))
	m.run(time.Second)
	want := Door{Address: door, Distance: fakeHeight + 12, Via: 0}
	if doors := m.routers[2].table.Doors(nil); len(doors) != 1 || doors[0].Distance != want.Distance || doors[0].Address != door {
		t.Errorf("doors %+v, want %+v", doors, want)
	}
	m.routers[0].withdraw(block)
	m.routers[0].withdraw(door)
	m.run(2*sweepPeriod + 5*time.Second)
	if m.routers[1].route(door).Known {
		t.Error("the door has not lapsed")
	}

	m.routers[0].mustOriginate(fakeDoor(2))
	m.routers[0].mustOriginate(fakeDoor(1))
	m.awaitRoutes(time.Second, door)
	for _, r := range m.routers {
		r.kill()
	}
	m.routers[2].boot()
	m.routers[3].boot()
	m.run(time.Second)
	for _, r := range m.routers[2:] {
		got, _ := r.table.Claim(block)
		if got != o.Claim || !slices.Equal(r.table.Blocks(), []claim.Address{block}) || r.reaches(block) != nil || r.route(door).Known {
			t.Errorf("router %d has blocks %x, route %+v, door %+v", r.id, r.table.Blocks(), r.route(block), r.route(door))
		}
	}
	if verified := m.routers[2].table.Stats().Verified; verified != 0 {
		t.Errorf("%d stored records were verified again", verified)
	}
}

func TestRanksGuardEveryHop(t *testing.T) {
	m := line(t, 3)
	a := m.routers[0].mustOriginate(fakeBlock(1))
	m.run(time.Second)
	middle, far := m.routers[1], m.routers[2]
	ours, theirs := middle.route(a).Rank, far.route(a).Rank
	newer := theirs
	newer.Edition.Sequence++
	if ParseRank(theirs.Append(nil)) != theirs || len(theirs.Append(nil)) != RankSize {
		t.Error("a rank does not survive encoding")
	}
	if !middle.table.Admits(1, a, theirs) || middle.table.Admits(1, a, ours) || middle.table.Admits(1, a, newer) ||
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
	a := m.routers[0].mustOriginate(signedOrigin(1, 1, 1))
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
	a := m.routers[0].mustOriginate(signedOrigin(1, 1, 1))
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
	m := newMesh(t, 1, 101)
	m.verifier = Signatures{}
	for i := range 100 {
		m.join(i, i+1, 148*ms)
	}
	m.start().awaitRoutes(30*time.Second, m.routers[0].mustOriginate(signedOrigin(1, 1, 1)))
}

func TestSmallChangesAreNotSent(t *testing.T) {
	m := line(t, 3)
	m.routers[0].mustOriginate(fakeBlock(1))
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
