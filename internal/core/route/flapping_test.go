package route

import (
	"flag"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

var stalls = flag.Duration("stalls", 0, "for how long at most BenchmarkSplit has groups of routers stand still, as on shared machines")

// stallMachines has 80 groups of routers each stand still together now and then, some far more often than others.
func (m *mesh) stallMachines(longest time.Duration) {
	for group := range slices.Chunk(m.routers, len(m.routers)/80) {
		gap := longest + m.upTo(20*longest)
		var stall func()
		stall = func() {
			length := m.upTo(longest)
			for _, r := range group {
				r.stall(length)
			}
			m.after(length+m.upTo(2*gap), stall)
		}
		m.after(m.upTo(gap), stall)
	}
}

// stall has the router neither read nor tick for a while.
func (r *router) stall(length time.Duration) {
	r.stalledUntil = r.mesh.now + length
	r.mesh.after(length, func() {
		for _, e := range r.ends {
			e.peer.deliver()
		}
	})
}

func TestADeadRouteIsCaughtAmongRoutersThatStall(t *testing.T) {
	long.Test(t)
	const meshes = 8
	var perDirection float64
	for seed := range uint64(meshes) {
		m := randomMesh(t, seed, 1000, 1300).start()
		m.routers[7].mustOriginate(fakeDoor(0))
		m.stallMachines(400 * ms)
		m.run(10 * time.Second)
		m.routers[7].kill()
		before := m.total(updatesSent)
		m.run(30 * time.Second)
		if left := m.total(routes); left > 0 {
			t.Errorf("in mesh %d, %d routers still have the route", seed, left)
		}
		perDirection += float64(m.total(updatesSent)-before) / float64(2*len(m.wires)) / meshes
	}
	// One retraction on each direction of each link is the least. It took 3.3 when late offers were taken at once.
	if t.Logf("%.2f updates per direction", perDirection); perDirection > 2.6 {
		t.Fail()
	}
}

func TestTheWaitsForLateOffersDoNotAddUpAlongALongWayRound(t *testing.T) {
	const routers = 100
	m := longRing(t, routers)
	a := m.routers[0].mustOriginate(fakeDoor(0))
	m.run(time.Minute)
	m.setCut(m.wires[0], true)
	if outage := slices.Max(m.outages(a, time.Minute)); outage > ripening*routers/2*2/3 {
		t.Errorf("an outage of %v", outage)
	}
}

// distances returns each router's least metric to origin by the wires that work.
func (m *mesh) distances(origin *router) []metric {
	distances := slices.Repeat([]metric{noRoute}, len(m.routers))
	distances[origin.id] = 0
	at := [][]*router{{origin}}
	for d := 0; d < len(at); d++ {
		for _, r := range at[d] {
			for _, e := range r.ends {
				if to, next := e.peer.router, d+e.peer.cost; e.wire.works() && next < int(distances[to.id]) {
					distances[to.id] = metric(next)
					at = append(at, make([][]*router, max(next+1-len(at), 0))...)
					at[next] = append(at[next], to)
				}
			}
		}
	}
	return distances
}

// leastUpdates brings what routers have told of one door up to date, and counts the updates of routers
// that knew every shortest route at once, and left out the small changes that tables do.
func (m *mesh) leastUpdates(told []metric, origin *router) (updates uint64) {
	for id, is := range m.distances(origin) {
		was := told[id]
		if near := is != noRoute && was != noRoute && is+improvementSlack >= was && is <= was+worseningSlack; is == was || near {
			continue
		}
		told[id] = is
		for _, e := range m.routers[id].ends {
			updates += when[uint64](e.wire.works(), 1)
		}
	}
	return updates
}

// BenchmarkSplit plays the flapping, split and heal of lanternwick-split on routing alone. It reports the updates of
// each phase beside the least, in millions and scaled to a door at every tenth router, and the share of routes that
// did not work although a path was there. One door in twenty is on a router that flaps, as in the workload.
func BenchmarkSplit(b *testing.B) {
	const doors = 20
	w := openWorkload(b, "lanternwick-split")
	for b.Loop() {
		m, flaps := meshOf(b, w, 1), map[int]bool{}
		for _, e := range w.Events {
			flaps[e.Router] = flaps[e.Router] || e.Count > 0
		}
		var origins []*router
		var told [][]metric
		for door := range doors {
			id := door * len(m.routers) / doors
			for flaps[id] != (door == 0) {
				id++
			}
			m.routers[id].mustOriginate(fakeDoor(door))
			origins, told = append(origins, m.routers[id]), append(told, m.distances(m.routers[id]))
		}
		m.run(time.Minute)
		m.slowDown(*lateness)
		if *stalls > 0 {
			m.stallMachines(*stalls)
		}
		m.play(w)
		scale := float64(len(m.routers)/10) / doors / 1e6
		var joined, dark float64
		for _, phase := range []struct {
			name    string
			seconds int
		}{{"flaps", 60}, {"split", 100}, {"heal", 70}} {
			before, least := m.total(updatesSent), uint64(0)
			for second := range phase.seconds {
				m.run(time.Second - 1)
				for door, origin := range origins {
					least += m.leastUpdates(told[door], origin)
					for id := second; id < len(m.routers); id += 197 {
						joined += when(told[door][id] != noRoute, 1.0)
						dark += when(told[door][id] != noRoute && m.routers[id].reaches(addressOf(fakeDoor(door))) == nil, 1.0)
					}
				}
				m.run(1)
			}
			b.ReportMetric(float64(m.total(updatesSent)-before)*scale, phase.name+"-sent")
			b.ReportMetric(float64(least)*scale, phase.name+"-least")
		}
		b.ReportMetric(100*dark/joined, "%-dark")
	}
	b.ReportMetric(0, "ns/op")
}
