package workload

import (
	"math/rand/v2"
	"slices"
)

// Sleepers describes routers that sleep and wake by turns, as laptops do.
type Sleepers struct {
	Percent int    // of all routers
	Sleep   Millis // the mean length of a sleep, and of the time awake
	// StalePercent is the share of beacons that changed during a sleep which began before the run.
	StalePercent int
}

// AddSleepers makes sleepers of routers that have no event of their own. Half of them are asleep when the run
// begins. They leave at time 0, and so all else is put off until the mesh has got over that.
func (w *Workload) AddSleepers(s Sleepers) {
	busy := make([]bool, len(w.Routers))
	for i := range w.Events {
		e := &w.Events[i]
		e.At += RepairLimit
		busy[e.Router] = busy[e.Router] || e.fields()["router"] != nil
	}
	for i := range w.Loads {
		w.Loads[i].Start += RepairLimit
		w.Loads[i].End += RepairLimit
	}
	w.Duration += RepairLimit

	random := rand.New(rand.NewPCG(uint64(len(w.Routers)), uint64(len(w.Links))))
	free := slices.DeleteFunc(random.Perm(len(w.Routers)), func(r int) bool { return busy[r] })
	length := func() Millis { return s.Sleep/2 + 1 + Millis(random.IntN(int(s.Sleep))) }
	for i, r := range free[:min(len(free), len(w.Routers)*s.Percent/100)] {
		asleep, next := i%2 == 0, Event{Do: Pause, Router: r}
		if asleep {
			w.Events = append(w.Events, Event{Do: Kill, Router: r})
			next = Event{Do: Restart, Router: r, Disk: DiskKept, StalePercent: s.StalePercent}
		}
		for next.At = RepairLimit + Millis(random.IntN(int(s.Sleep))); next.At < w.Duration; {
			w.Events, asleep = append(w.Events, next), !asleep
			next = Event{At: next.At + length(), Do: map[bool]Action{true: Resume, false: Pause}[asleep], Router: r}
		}
	}
	w.sortEvents()
}

// StaleBlocks lists the blocks whose beacons a restart's StalePercent makes out of date on the router's disk.
// It spares the router's own blocks, and those that change hands.
func (w *Workload) StaleBlocks(restart Event) (stale []int) {
	if restart.StalePercent == 0 {
		return nil
	}
	watched := w.WatchedBlocks()
	for number, b := range w.Blocks {
		_, changes := slices.BinarySearch(watched, number)
		random := splitMix64(number)
		if random.happens(restart.StalePercent) && len(b.Holders) > 0 && !changes && !slices.Contains(b.Holders, restart.Router) {
			stale = append(stale, number)
		}
	}
	return stale
}
