package route

import (
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/lab/workload"
)

var lateness = flag.Duration("lateness", 0, "about how much BenchmarkWorkloads adds to each hop, as busy routers would")

// play has the faults of a workload happen to the mesh, from now on.
func (m *mesh) play(w *workload.Workload) {
	state := workload.NewState(w)
	for _, e := range w.Steps() {
		m.after(e.At.Duration(), func() {
			if !state.Apply(e) {
				return
			}
			for i, wire := range m.wires {
				l := &w.Links[i]
				if cut := !state.Running(l.A) || !state.Running(l.B) || !state.Passes(i, l.A) || !state.Passes(i, l.B); cut != wire.cut {
					m.setCut(wire, cut)
				}
			}
		})
	}
}

// slowDown delays links without changing their costs.
func (m *mesh) slowDown(lateness time.Duration) {
	for _, r := range m.routers {
		late := m.upTo(lateness * time.Duration(m.rand.IntN(3)))
		for _, e := range r.ends {
			e.delay += late
			e.peer.delay += late
		}
	}
}

// BenchmarkWorkloads plays faults on routing alone. Eight meshes each follow a
// few doors, and their updates are scaled to a door at every tenth router.
func BenchmarkWorkloads(b *testing.B) {
	const meshes = 8
	for _, c := range []struct {
		name, file string
		from, to   time.Duration
		doorsEach  int
		outage     bool
	}{
		{"cut", "islands-9000", 55 * time.Second, 110 * time.Second, 4, true},
		{"restore", "islands-9000", 110 * time.Second, 113 * time.Second, 4, false},
		{"split", "lanternwick-split", 0, 360 * time.Second, 10, false},
		{"big-owner", "lanternwick-big-owner", 20 * time.Second, 110 * time.Second, 10, false},
	} {
		b.Run(c.name, func(b *testing.B) {
			w := openWorkload(b, c.file)
			for b.Loop() {
				var updates [meshes]uint64
				var outages [meshes]time.Duration
				var all sync.WaitGroup
				for i := range meshes {
					all.Go(func() {
						m := meshOf(b, w, uint64(i))
						for door := range c.doorsEach {
							m.routers[(door*meshes+i)*len(m.routers)/(c.doorsEach*meshes)].mustOriginate(fakeDoor(door))
						}
						m.run(time.Minute)
						m.slowDown(*lateness)
						m.play(w)
						m.run(c.from - 1)
						began, before := m.now, m.total(updatesSent)
						if m.run(1); c.outage {
							outages[i] = slices.Max(append(m.outages(addressOf(fakeDoor(i%c.doorsEach)), c.to-c.from), 0))
						}
						m.run(began + c.to - c.from - m.now)
						updates[i] = m.total(updatesSent) - before
					})
				}
				all.Wait()
				var sum uint64
				for _, n := range updates {
					sum += n
				}
				b.ReportMetric(float64(sum)*float64(len(w.Routers)/10)/float64(meshes*c.doorsEach)/1e6, "million-updates")
				b.ReportMetric(slices.Max(outages[:]).Seconds(), "s-outage")
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}
