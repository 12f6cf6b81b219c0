package route

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/lab/workload"
)

var skew = flag.Duration("skew", 250*ms, "by how much the friends of a dead router differ in noticing it")

func openWorkload(b *testing.B, file string) *workload.Workload {
	w, err := workload.Open("../../../workloads/" + file + ".json.gz")
	if err != nil {
		b.Fatal(err)
	}
	return w
}

// meshOf returns a started mesh with the graph and links of a workload.
func meshOf(b *testing.B, w *workload.Workload, seed uint64) *mesh {
	m := newMesh(b, seed, len(w.Routers))
	m.skew = *skew
	uplink := make([]int, len(w.Routers))
	for _, l := range w.Links {
		uplink[l.A], uplink[l.B] = max(uplink[l.A], l.AToB.RateKbit), max(uplink[l.B], l.BToA.RateKbit)
	}
	for _, l := range w.Links {
		cost := math.Round(float64(l.AToB.DelayUS+l.BToA.DelayUS)/8000 + 40_000/float64(min(uplink[l.A], uplink[l.B])))
		for i, e := range m.join(l.A, l.B, 0).ends {
			d := [...]workload.Direction{l.AToB, l.BToA}[i]
			e.delay = time.Duration(d.DelayUS+d.JitterUS/2) * time.Microsecond
			e.cost, e.kbit, e.loss = int(linkCost(int(cost))), d.RateKbit, float64(d.LossPPM)/1e6
		}
	}
	return m.start()
}

// path lists the routers after r on its best route, and sums the links' costs.
func (r *router) path(a claim.Address) (path []*router, cost int) {
	for !r.route(a).Local {
		e := r.ends[r.route(a).Hops[0].Friend]
		r = e.peer.router
		path, cost = append(path, r), cost+e.cost
	}
	return path, cost
}

// outages runs the mesh and returns, for each router that lost its way to a,
// when it had it back for good.
func (m *mesh) outages(a claim.Address, watchFor time.Duration) (outages []time.Duration) {
	began := m.now
	var lost []*router
	back := map[*router]time.Duration{}
	for ; m.now-began < watchFor; m.run(20 * ms) {
		for _, r := range lost {
			back[r] = m.now - began
		}
		if m.touched[a] || m.now == began {
			clear(m.touched)
			lost = m.cutOff(a, lost[:0])
		}
	}
	for _, at := range back {
		outages = append(outages, at)
	}
	return outages
}

func (m *mesh) cutOff(a claim.Address, lost []*router) []*router {
	const reaches, fails = 1, 2
	known := make([]byte, len(m.routers))
	var hops [MaxFriends]Hop
	var visit func(r *router) byte
	visit = func(r *router) byte {
		if known[r.id] == 0 {
			known[r.id] = fails
			if route := r.table.Route(a, hops[:]); route.Local {
				known[r.id] = reaches
			} else if len(route.Hops) > 0 && r.ends[route.Hops[0].Friend].passes(a, route.Rank) {
				known[r.id] = visit(r.ends[route.Hops[0].Friend].peer.router)
			}
		}
		return known[r.id]
	}
	for _, r := range m.routers {
		if r.table != nil && visit(r) == fails {
			lost = append(lost, r)
		}
	}
	return lost
}

func reportQuantiles(b *testing.B, samples []time.Duration) {
	slices.Sort(samples)
	for _, q := range []int{50, 90, 99, 100} {
		b.ReportMetric(samples[(len(samples)-1)*q/100].Seconds(), fmt.Sprintf("s-p%d", q))
	}
}

// BenchmarkRepair kills a router on a random reader's path, and reports the
// outage of those who lose their route, with up to 1 s of detection included.
// Each trial counts the same, since busy routers are on more paths.
func BenchmarkRepair(b *testing.B) {
	for _, c := range []struct {
		name       string
		origins    int
		killOrigin bool
	}{{"transit-to-door", 1, false}, {"one-of-3-origins", 3, true}} {
		b.Run(c.name, func(b *testing.B) {
			m := meshOf(b, openWorkload(b, "lanternwick-steady"), 1)
			var samples []time.Duration
			var updates uint64
			var cost, hops, paths int
			for trial := 0; b.Loop(); trial++ {
				draw := rand.New(chacha(uint64(trial)))
				o := fakeOrigin(0, 1, uint32(trial), 0)
				for range c.origins {
					m.routers[draw.IntN(len(m.routers))].mustOriginate(o)
				}
				m.run(2 * sweepPeriod)
				a := addressOf(o)
				var path []*router
				for tries := 0; tries < 100 || len(path) < 2; tries++ {
					var pathCost int
					path, pathCost = m.routers[draw.IntN(len(m.routers))].path(a)
					cost, hops, paths = cost+pathCost, hops+len(path), paths+1
				}
				victim := path[len(path)-1]
				if !c.killOrigin {
					victim = path[draw.IntN(len(path)-1)]
				}
				victim.kill()
				before := m.total(updatesSent)
				outages := m.outages(a, 12*time.Second)
				updates += m.total(updatesSent) - before
				slices.Sort(outages)
				for i := range 100 {
					samples = append(samples, outages[(2*i+1)*len(outages)/200])
				}
				victim.boot()
			}
			reportQuantiles(b, samples)
			b.ReportMetric(float64(updates)/float64(b.N), "updates/op")
			b.ReportMetric(float64(cost)/float64(paths), "path-cost")
			b.ReportMetric(float64(hops)/float64(paths), "hops")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// BenchmarkWithdrawal floods a door and kills its only originator.
func BenchmarkWithdrawal(b *testing.B) {
	m := meshOf(b, openWorkload(b, "lanternwick-steady"), 1)
	perDirection := func(do func()) float64 {
		before := m.total(updatesSent)
		do()
		return float64(m.total(updatesSent)-before) / float64(2*len(m.wires))
	}
	var flood, withdrawal, worst float64
	var spread, gone time.Duration
	for trial := 0; b.Loop(); trial++ {
		draw := rand.New(chacha(uint64(trial)))
		origin, o := m.routers[draw.IntN(len(m.routers))], fakeOrigin(0, 1, uint32(trial), 0)
		a := addressOf(o)
		flood += perDirection(func() {
			origin.mustOriginate(o)
			spread += m.until(time.Minute, "the flood", func() bool {
				return !slices.ContainsFunc(m.routers, func(r *router) bool { return !r.holds(o) })
			})
			m.run(2 * sweepPeriod)
		})
		origin.kill()
		cost := perDirection(func() {
			began, last := m.now, m.now
			for ; m.now-began < time.Minute; m.run(50 * ms) {
				if m.touched[a] && m.total(func(s Stats) uint64 { return uint64(s.Doors) }) > 0 {
					last = m.now
				}
				clear(m.touched)
			}
			gone += last - began
		})
		withdrawal, worst = withdrawal+cost, max(worst, cost)
		origin.boot()
		m.run(3 * time.Second)
	}
	n := float64(b.N)
	b.ReportMetric(spread.Seconds()/n, "s-flood")
	b.ReportMetric(flood/n, "flood-updates/direction")
	b.ReportMetric(gone.Seconds()/n, "s-gone")
	b.ReportMetric(withdrawal/n, "updates/direction")
	b.ReportMetric(worst, "worst-updates/direction")
	b.ReportMetric(0, "ns/op")
}
