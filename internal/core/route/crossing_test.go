package route

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

// bridge is two doors, 0 and 5, that router 2 joins by a short way and router 3 by one that costs 2 more.
//
//	0 - 1 - 2 - 4 - 5
//	     \- 3 -/
func bridge(t *testing.T) *mesh {
	m := newMesh(t, 1, 6)
	for _, pair := range [][2]int{{0, 1}, {1, 2}, {2, 4}, {4, 5}} {
		m.join(pair[0], pair[1], 8*ms)
	}
	m.join(1, 3, 12*ms)
	m.join(3, 4, 12*ms)
	m.start()
	m.routers[0].mustOriginate(fakeDoor(0))
	m.routers[5].mustOriginate(fakeDoor(5))
	m.run(time.Second)
	return m
}

func (r *router) levy(toll int) {
	for _, e := range r.ends {
		r.table.SetCost(r.mesh.now, e.friend, e.cost+toll)
	}
	r.flush()
}

func (m *mesh) refresh(times int) {
	for range times {
		for _, r := range m.routers {
			if r.table != nil {
				r.table.Refresh(m.now)
				r.flush()
			}
		}
		m.run(2 * time.Second)
	}
}

func (r *router) crossing(toll int) (present, cheaper float64) {
	return r.table.Crossing(r.table.Doors(nil), toll)
}

func TestCrossingFollowsTheRoutesThatATollMoves(t *testing.T) {
	m := bridge(t)
	short, long := m.routers[2], m.routers[3]
	for _, want := range []struct {
		toll        int
		short, long bool
	}{{0, true, false}, {2, true, true}, {4, false, true}, {0, true, false}} {
		short.levy(want.toll)
		m.refresh(3)
		present, cheaper := short.crossing(want.toll)
		if other, _ := long.crossing(0); present > 0 != want.short || want.short && cheaper <= present || other > 0 != want.long {
			t.Errorf("with a toll of %d the short way has %g, and %g if cheaper; the long one has %g", want.toll, present, cheaper, other)
		}
	}
}

func TestAFriendsTollShowsInItsMetricsOnceRefreshed(t *testing.T) {
	m := bridge(t)
	table := m.routers[1].table
	m.routers[0].levy(5)
	if m.run(time.Second); table.FriendsToll(table.Doors(nil), 0) != 0 {
		t.Error("a small rise was sent at once")
	}
	m.refresh(1)
	if toll := table.FriendsToll(table.Doors(nil), 0); toll != 5 {
		t.Errorf("a toll of 5 shows as %d", toll)
	}
	sent := m.routers[0].table.Stats().UpdatesSent
	if m.refresh(2); m.routers[0].table.Stats().UpdatesSent != sent {
		t.Error("a refresh sent metrics that had not changed")
	}
}

func TestTollsFormNoLoopAndLoseNoRoute(t *testing.T) {
	long.Test(t)
	for seed := range uint64(*seeds / 4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newChaos(t, seed)
			for range 30 {
				if r := c.routers[c.rand.IntN(len(c.routers))]; r.table != nil {
					r.levy(c.rand.IntN(MaxToll + 1))
				}
				c.strike()
				c.refresh(c.rand.IntN(2))
			}
			c.run(8*time.Second + 30*time.Second)
			if err := c.checkRest(); err != nil {
				t.Fatal(err)
			}
		})
	}
}
