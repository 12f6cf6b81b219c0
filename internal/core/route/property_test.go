package route

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

var seeds = flag.Int("seeds", 300, "how many random meshes TestRandomFaults runs")

// findLoop looks for a cycle of next hops, whether best or not. It asks Admits
// with the worst rank there is, so it passes only if feasibility and refusals
// prevent loops by themselves, without the rank check that opens also get.
func (m *mesh) findLoop(a claim.Address) error {
	const onPath, cleared = 1, 2
	state := make([]int, len(m.routers))
	var visit func(r *router, path []int) error
	visit = func(r *router, path []int) error {
		path = append(path, r.id)
		if state[r.id] == onPath {
			return fmt.Errorf("at %v: loop on %v", m.now, path)
		}
		if state[r.id] == cleared || r.table == nil {
			return nil
		}
		state[r.id] = onPath
		for _, hop := range r.route(a).Hops {
			if e := r.ends[hop.Friend]; e.passes(a, Rank{Metric: noRoute}) {
				if err := visit(e.peer.router, path); err != nil {
					return err
				}
			}
		}
		state[r.id] = cleared
		return nil
	}
	for _, r := range m.routers {
		if err := visit(r, nil); err != nil {
			return err
		}
	}
	return nil
}

// island returns the routers that r is joined to, itself first.
func (r *router) island() []*router {
	island := []*router{r}
	for i := 0; i < len(island); i++ {
		for _, e := range island[i].ends {
			if e.wire.works() && !slices.Contains(island, e.peer.router) {
				island = append(island, e.peer.router)
			}
		}
	}
	return island
}

// checkAtRest compares one router's view of a door with its island's.
func (r *router) checkAtRest(a claim.Address) error {
	island := r.island()
	reachable := slices.ContainsFunc(island, func(other *router) bool { return other.table.Originating(a) })
	route := r.route(a)
	switch {
	case route.Repairing:
		return fmt.Errorf("router %d is still repairing", r.id)
	case reachable != (route.Local || len(route.Hops) > 0), reachable != (r.reaches(a) != nil):
		return fmt.Errorf("router %d: reachable is %v, but the route is %+v", r.id, reachable, route)
	}
	for _, hop := range route.Hops {
		if !r.ends[hop.Friend].passes(a, route.Rank) {
			return fmt.Errorf("router %d is not admitted by its next hop %d", r.id, hop.Friend)
		}
	}
	for _, other := range when(reachable, island) {
		if s := other.table.find(a); s != noSlot && other.table.doors.at(s).record != r.table.doors.at(r.table.find(a)).record {
			return fmt.Errorf("routers %d and %d disagree: %+v, %+v", r.id, other.id, route, other.route(a))
		}
	}
	return nil
}

// chaos throws overlapping faults and changes at a random mesh.
type chaos struct {
	*mesh
	origins []claim.Origin // the newest of each door
	err     error
}

func newChaos(t testing.TB, seed uint64) *chaos {
	routers := 2 + int(seed%29)
	c := &chaos{mesh: randomMesh(t, seed, routers, int(seed/29%4)*routers/2)}
	c.skew = c.upTo(time.Second)
	for _, w := range c.wires {
		for _, e := range w.ends {
			e.loss = []float64{0, 0, 0.02, 0.5}[c.rand.IntN(4)]
			e.kbit = []int{100, 4000, 100_000}[c.rand.IntN(3)]
		}
	}
	for i := range 6 {
		c.origins = append(c.origins, fakeDoor(i))
	}
	c.afterStep = func() {
		for a := range c.touched {
			if c.err == nil {
				c.err = cmp.Or(c.findLoop(a), c.checkRouted(a))
			}
		}
		clear(c.touched)
	}
	c.start()
	for _, o := range c.origins {
		c.routers[c.rand.IntN(routers)].mustOriginate(o)
	}
	c.run(c.upTo(2 * time.Second))
	return c
}

// checkRouted compares the short answer on a door with the long one.
func (c *chaos) checkRouted(a claim.Address) error {
	var hops [MaxFriends]Hop
	for _, r := range c.routers {
		if r.table == nil {
			continue
		}
		route := r.table.Route(a, hops[:])
		if routed, repairing := r.table.Routed(a); routed != (route.Local || len(route.Hops) > 0) || repairing != route.Repairing {
			return fmt.Errorf("router %d: routed is %v and repairing %v, but the route is %+v", r.id, routed, repairing, route)
		}
	}
	return nil
}

func (c *chaos) strike() {
	r := c.routers[c.rand.IntN(len(c.routers))]
	e := r.ends[c.rand.IntN(len(r.ends))]
	if r.table == nil {
		r.boot()
		return
	}
	door := c.rand.IntN(len(c.origins))
	o := &c.origins[door]
	switch c.rand.IntN(12) {
	case 0:
		r.kill()
	case 1:
		r.kill()
		r.boot() // before any friend has noticed
	case 2:
		c.setCut(e.wire, true)
		c.after(c.upTo(8*time.Second), func() { c.setCut(e.wire, false) })
	case 3:
		c.setCut(e.wire, !e.wire.cut)
	case 4: // an outage that only this end sees
		e.setUp(false)
		c.after(c.upTo(2*time.Second), func() { c.detect(e.wire) })
	case 5: // the sequence expires
		e.wire.sequence++
		c.detect(e.wire)
	case 6:
		e.cost = 1 + c.rand.IntN(MaxCost)
		r.table.SetCost(c.now, e.friend, e.cost)
		if table := r.table; e.cost%2 == 0 {
			table.Stalling(c.now, e.friend, true)
			c.after(time.Duration(e.cost)*100*ms, func() { table.Stalling(c.now, e.friend, false); r.flush() })
		}
	case 7:
		r.table.SetTransit(c.now, false)
		table := r.table
		c.after(c.upTo(3*time.Second), func() { table.SetTransit(c.now, true); r.flush() })
	case 8:
		for _, other := range c.routers {
			if other.table != nil && c.rand.IntN(4) > 0 {
				other.withdraw(addressOf(*o))
			}
		}
	case 9:
		if door < 4 { // the key's holder signs another record
			*o = fakeOrigin(door, o.Claim.Version()&0xff+uint64(c.rand.IntN(4)/3), uint32(c.rand.IntN(4)), byte(c.rand.IntN(4)))
		}
		fallthrough
	default:
		_ = r.originate(*o) // it may well be outdated
	}
	r.flush()
}

func (c *chaos) play() error {
	pace := []time.Duration{30 * ms, 300 * ms, 3 * time.Second, 30 * time.Second}[c.rand.IntN(4)]
	for range 2 {
		for range 30 {
			c.strike()
			c.run(c.upTo(pace))
		}
		c.run(8*time.Second + 30*time.Second) // the last restore, then the promise
		if err := c.checkRest(); err != nil {
			return err
		}
	}
	return nil
}

func (c *chaos) checkRest() error {
	if c.err != nil {
		return c.err
	}
	for _, r := range c.routers {
		if r.table == nil {
			continue
		}
		var want Stats
		for i, o := range c.origins {
			if err := r.checkAtRest(addressOf(o)); err != nil {
				return fmt.Errorf("door %d: %w", i, err)
			}
			want.Doors += when(r.reaches(addressOf(o)) != nil, 1)
		}
		if got := r.table.Stats(); got.Doors != want.Doors || got.Repairing+int(got.Rejected) > 0 {
			return fmt.Errorf("router %d counts %+v, and has %d doors", r.id, got, want.Doors)
		}
		if joined := len(r.island()) > 1; r.table.CaughtUp() != joined {
			return fmt.Errorf("router %d: caught up is %v", r.id, r.table.CaughtUp())
		}
	}
	return nil
}

func (r *router) hasDownFriend() bool {
	return slices.ContainsFunc(r.ends, func(e *end) bool { return !e.up })
}

func TestRandomFaults(t *testing.T) {
	long.Test(t)
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newChaos(t, seed)
			if err := c.play(); err != nil {
				t.Fatal(err)
			}
			c.run(5 * sweepPeriod)
			for _, r := range c.routers {
				if r.table != nil && r.table.Deadline() != Never && !r.hasDownFriend() {
					t.Errorf("router %d never comes to rest", r.id)
				}
			}
		})
	}
}

func TestCheckersCatchPlantedFaults(t *testing.T) {
	for name, fault := range map[string]struct {
		plant func(*Table, slot)
		want  string
	}{
		"forgets its feasible distance": {want: "loop", plant: func(table *Table, s slot) {
			if b := table.doors.at(s); b.is(advertised) {
				b.feasible = claim.MaxMetric
			}
		}},
		"refuses nobody": {want: "loop", plant: func(table *Table, s slot) {
			for _, l := range table.links {
				l.cells.at(s).unset(awaited)
			}
		}},
		"never ends a repair": {want: "still repairing", plant: func(table *Table, _ slot) {
			table.repairing.clear()
		}},
		"loses updates": {want: "reachable is", plant: func(table *Table, s slot) {
			for _, l := range table.links {
				l.queues[improving].remove(s)
				l.cells.at(s).proved = 0
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := uint64(40); seed < 90; seed++ {
				c := newChaos(t, seed)
				check := c.afterStep
				c.afterStep = func() {
					c.eachTouched(fault.plant)
					check()
				}
				if err := c.play(); err != nil && strings.Contains(err.Error(), fault.want) {
					return
				}
			}
			t.Errorf("no run reported %q", fault.want)
		})
	}
}

func (m *mesh) eachTouched(do func(*Table, slot)) {
	for a := range m.touched {
		for _, r := range m.routers {
			if r.table != nil && r.table.find(a) != noSlot {
				do(r.table, r.table.find(a))
			}
		}
	}
}
