package warm

import (
	"runtime"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/toll"
	"lanternwick.org/wick/lab/friendmap"
	"lanternwick.org/wick/lab/sim/engine"
	"lanternwick.org/wick/lab/workload"
)

const (
	// tollSteps is as many as a keeper makes in toll.Settling.
	tollSteps = route.MaxToll + 4
	// The doors are summed in tollParts whatever the number of cores, so that all machines round alike.
	tollParts = 8
)

// Tolls returns each router's toll once a mesh with these doors has settled, which takes real routers hours. All routers
// step together here, by the cheapest paths on the map. The simulator's tests compare that with the routers' own keepers.
func Tolls(w *workload.Workload, doors []int) []int {
	ends, tolls := w.Ends(), make([]int, len(w.Routers))
	for range tollSteps {
		mesh := friendmap.New(w, node.LinkCost)
		mesh.Levy(tolls)
		parts := make([][]crossing, tollParts)
		engine.Each(runtime.GOMAXPROCS(0), tollParts, func(i int) {
			parts[i] = crossings(mesh, doors[len(doors)*i/tollParts:len(doors)*(i+1)/tollParts])
		})
		for r, c := range parts[0] {
			for _, part := range parts[1:] {
				c.add(part[r])
			}
			present, cheaper := c.estimate(len(ends[r]))
			tolls[r] = toll.Next(tolls[r], present, cheaper, len(doors), w.KnownKbit(ends[r]))
		}
	}
	return tolls
}

// crossing holds the sums of route.Table.Crossing for one router.
type crossing struct {
	all   float64
	pairs []reached // by the friend that leads to some doors, and then by another
}

// reached is the weight of the doors that a friend reaches through a router, and would if that cost one less.
type reached struct{ through, nearly float64 }

func crossings(mesh *friendmap.Map, doors []int) []crossing {
	sums := make([]crossing, mesh.Routers())
	for r, links := range mesh.Links {
		sums[r].pairs = make([]reached, len(links)*len(links))
	}
	for _, door := range doors {
		tree := mesh.Tree(door)
		for r, links := range mesh.Links {
			if tree.Next[r] < 0 {
				continue
			}
			weight := route.Door{Distance: int(tree.Metric[r])}.Weight()
			sums[r].all += weight
			pairs := sums[r].pairs[len(links)*mesh.Slot(r, int(tree.Next[r])):]
			for i, l := range links {
				detour := l.Back - int(tree.Metric[l.To]-tree.Metric[r])
				if detour <= 0 {
					pairs[i].through += weight
				}
				if detour <= 1 {
					pairs[i].nearly += weight
				}
			}
		}
	}
	return sums
}

func (c *crossing) add(other crossing) {
	c.all += other.all
	for i, p := range other.pairs {
		c.pairs[i].through += p.through
		c.pairs[i].nearly += p.nearly
	}
}

func (c *crossing) estimate(friends int) (present, cheaper float64) {
	if c.all == 0 {
		return 0, 0
	}
	for a := range friends {
		for b := range friends {
			there, back := c.pairs[a*friends+b], c.pairs[b*friends+a]
			present, cheaper = present+there.through*back.through, cheaper+there.nearly*back.nearly
		}
	}
	return present / c.all, cheaper / c.all / route.Door{Distance: 1}.Weight()
}
