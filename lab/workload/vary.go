package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Delay makes every link take longer, in each direction.
func (w *Workload) Delay(more time.Duration) {
	for i := range w.Links {
		w.Links[i].AToB.DelayUS += int(more.Microseconds())
		w.Links[i].BToA.DelayUS += int(more.Microseconds())
	}
}

// LeaveGrades multiplies the rates at which each router sends by its own factor, from 0.7 to 1.4.
// Generated rates lie exactly on the grades to which routers round their uplinks, and real lines do not.
func (w *Workload) LeaveGrades() {
	random, factors := rand.New(rand.NewPCG(uint64(len(w.Routers)), uint64(len(w.Links)))), make([]float64, len(w.Routers))
	for i := range factors {
		factors[i] = math.Exp2(random.Float64() - 0.5)
	}
	for i := range w.Links {
		l := &w.Links[i]
		l.AToB.RateKbit = int(math.Ceil(float64(l.AToB.RateKbit) * factors[l.A]))
		l.BToA.RateKbit = int(math.Ceil(float64(l.BToA.RateKbit) * factors[l.B]))
	}
}

// Mix makes a percentage of every load's documents one size. They take the place of the smallest.
func (w *Workload) Mix(bytes, percent int) {
	for i := range w.Loads {
		sizes, total := slices.Clone(w.Loads[i].Sizes), 0
		for k := range sizes {
			total += sizes[k].Weight
			sizes[k].Weight *= 100
		}
		slices.SortStableFunc(sizes, func(a, b Size) int { return a.Bytes - b.Bytes })
		for k, owed := 0, total*percent; k < len(sizes); k++ {
			taken := min(owed, sizes[k].Weight)
			sizes[k].Weight, owed = sizes[k].Weight-taken, owed-taken
		}
		w.Loads[i].Sizes = slices.Concat(sizes, []Size{{Bytes: bytes, Weight: total * percent}})
	}
}

// CutGradually has the links of each partition fail one by one, at random over this long before it.
// Routes are then repaired onto links that are about to fail too. Links with cuts of their own fail with the partition.
func (w *Workload) CutGradually(over Millis) {
	random, own := rand.New(rand.NewPCG(uint64(len(w.Links)), uint64(over))), map[int]bool{}
	for _, e := range w.Events {
		if e.Do == Cut || e.Do == Restore {
			own[e.Link] = true
		}
	}
	var events []Event
	var healed Millis
	for _, e := range w.Events {
		events = append(events, e)
		if e.Do == Heal {
			healed = e.At
		}
		if e.Do != Partition || e.At == healed {
			continue
		}
		parted := NewState(w)
		parted.Apply(e)
		for link, l := range w.Links {
			if !own[link] && !parted.Passes(link, l.A) {
				at := e.At - 1 - Millis(random.IntN(int(min(over, e.At-healed))))
				// From then on the partition keeps the link down, so that its heal ends the outage.
				events = append(events, Event{At: at, Do: Cut, Link: link}, Event{At: e.At, Do: Restore, Link: link})
			}
		}
	}
	w.Events = events
	w.sortEvents()
}
