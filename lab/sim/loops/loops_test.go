package loops

import (
	"math/rand/v2"
	"testing"
	"time"
)

// ring joins each of n routers to the next and the third next.
func ring(n int) Mesh {
	mesh := make(Mesh, n)
	for _, step := range []int{1, 3} {
		for a := range n {
			b := (a + step) % n
			mesh[a] = append(mesh[a], Port{int32(b), uint8(len(mesh[b]))})
			mesh[b] = append(mesh[b], Port{int32(a), uint8(len(mesh[a]) - 1)})
		}
	}
	return mesh
}

// cyclic peels off routers without edges; what remains lies on or before a loop.
func cyclic(g *Graph) bool {
	gone := make([]bool, len(g.mesh))
	left := len(gone)
	for range gone {
		for r, ports := range g.mesh {
			stuck := gone[r]
			for i, p := range ports {
				stuck = stuck || (g.exists(edge{int32(r), i}) && !gone[p.Router])
			}
			if !stuck {
				gone[r] = true
				left--
			}
		}
	}
	return left > 0
}

func TestAgreesWithFullSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	g := New(ring(12))
	var since, longest time.Duration
	looping, loopingSteps := false, 0
	const steps = 50_000
	for now := range time.Duration(steps) {
		bits := func() uint8 { return uint8(random.IntN(16)) }
		hops, admits := bits(), bits()
		g.Set(now, random.IntN(12), State{hops & bits(), admits | bits()})
		if looping {
			longest = max(longest, now-since)
			loopingSteps++
		} else {
			since = now
		}
		looping = cyclic(g)
		if looping != (len(g.held) > 0) || g.Longest(now) != longest {
			t.Fatalf("step %d: loop %v, longest %v; the graph holds %v, longest %v", now, looping, longest, g.held, g.Longest(now))
		}
	}
	if loopingSteps < steps/10 || loopingSteps > steps*9/10 {
		t.Errorf("%d of %d steps had a loop: one case is hardly tested", loopingSteps, steps)
	}
}
