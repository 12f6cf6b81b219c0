package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/doorset"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// joinedAfter returns a mesh whose first routers were an island for so long, and their choices at that time.
func joinedAfter(t *testing.T, alone time.Duration) (m *nodemesh.Mesh, island []*nodemesh.Router, before [][]doorset.Choice) {
	m = nodemesh.New(t, 70, 1)
	island = m.Routers[:10]
	for _, r := range m.Routers {
		r.Adjust = func(c *node.Config) { c.Hiding.ForceDoor = true }
	}
	for _, r := range island {
		r.Start()
	}
	m.Run(alone)
	for _, r := range island {
		before = append(before, choices(r))
	}
	for _, r := range m.Routers[len(island):] {
		r.Start()
	}
	m.Run(15 * time.Second)
	return m, island, before
}

func choices(r *nodemesh.Router) []doorset.Choice {
	return slices.Concat(r.Node.DoorSets().Guards.Stored(), r.Node.DoorSets().Entries.Stored())
}

// sleep lets time pass for which no router runs.
func sleep(m *nodemesh.Mesh, d time.Duration) {
	for _, r := range m.Routers {
		r.Paused = true
	}
	m.Run(d)
	for _, r := range m.Routers {
		r.Resume()
	}
}

func TestOutgrownGuardsAreReplacedHoursLaterBehindTheSameFriend(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m, island, before := joinedAfter(t, 84*time.Second)
	owner := island[0]
	block := owner.Claim(2)
	renewed := func() (routers int) {
		for i, r := range island {
			first, old := choices(r)[0], before[i][0]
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
		if renewed() > 0 || slices.ContainsFunc(before[i], func(c doorset.Choice) bool { return !slices.Contains(choices(r), c) }) {
			t.Fatalf("with the heal, router %d went from %v to %v", i, before[i], choices(r))
		}
	}
	for _, stage := range []struct {
		after       time.Duration
		least, most int
	}{{4 * time.Hour, 1, 9}, {2 * time.Hour, 10, 10}} {
		sleep(m, stage.after)
		m.Run(10 * time.Second)
		if n := renewed(); n < stage.least || n > stage.most {
			t.Errorf("at %v, %d of 10 first guards have changed", m.Loop.Now(), n)
		}
		m.Routers[30].Fetch(block, 1).From(owner, 2*time.Second)
	}
}

func TestANewRouterDrawsAgainIfItsTableHadOnlyPaused(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m, island, _ := joinedAfter(t, 10*time.Second)
	for i, r := range island {
		if first := choices(r)[0]; first.Pool < len(m.Routers)/4 {
			t.Errorf("router %d keeps a guard that it drew among %d", i, first.Pool)
		}
	}
}
