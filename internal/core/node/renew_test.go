package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/doorset"
	"lanternwick.org/wick/internal/core/node"
)

// joinedAfter returns a mesh whose first routers were an island for so long, and their choices at that time.
func joinedAfter(t *testing.T, alone time.Duration) (m *mesh, island []*router, before [][]doorset.Choice) {
	m = newMesh(t, 70, 1)
	island = m.routers[:10]
	for _, r := range m.routers {
		r.adjust = func(c *node.Config) { c.Hiding.ForceDoor = true }
	}
	for _, r := range island {
		r.start()
	}
	m.run(alone)
	for _, r := range island {
		before = append(before, r.choices())
	}
	for _, r := range m.routers[len(island):] {
		r.start()
	}
	m.run(15 * time.Second)
	return m, island, before
}

func (r *router) choices() []doorset.Choice {
	return slices.Concat(r.node.DoorSets().Guards.Stored(), r.node.DoorSets().Entries.Stored())
}

// sleep lets time pass for which no router runs.
func (m *mesh) sleep(d time.Duration) {
	for _, r := range m.routers {
		r.paused = true
	}
	m.run(d)
	for _, r := range m.routers {
		r.resume()
	}
}

func TestOutgrownGuardsAreReplacedHoursLaterBehindTheSameFriend(t *testing.T) {
	t.Parallel()
	m, island, before := joinedAfter(t, 70*time.Second)
	owner := island[0]
	block := owner.claim(2)
	renewed := func() (routers int) {
		for i, r := range island {
			first, old := r.choices()[0], before[i][0]
			if first.Via != old.Via {
				t.Errorf("router %d has changed its first hop", i)
			}
			if first != old {
				routers++
			}
		}
		return routers
	}
	for i, r := range island {
		if renewed() > 0 || slices.ContainsFunc(before[i], func(c doorset.Choice) bool { return !slices.Contains(r.choices(), c) }) {
			t.Fatalf("with the heal, router %d went from %v to %v", i, before[i], r.choices())
		}
	}
	for _, stage := range []struct {
		after       time.Duration
		least, most int
	}{{4 * time.Hour, 1, 9}, {2 * time.Hour, 10, 10}} {
		m.sleep(stage.after)
		m.run(10 * time.Second)
		if n := renewed(); n < stage.least || n > stage.most {
			t.Errorf("at %v, %d of 10 first guards have changed", m.loop.Now(), n)
		}
		m.routers[30].fetch(block, 1).from(owner, 2*time.Second)
	}
}

func TestANewRouterDrawsAgainIfItsTableHadOnlyPaused(t *testing.T) {
	t.Parallel()
	m, island, _ := joinedAfter(t, 10*time.Second)
	for i, r := range island {
		if first := r.choices()[0]; first.Pool < len(m.routers)/4 {
			t.Errorf("router %d keeps a guard that it drew among %d", i, first.Pool)
		}
	}
}
