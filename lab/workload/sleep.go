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
	for i := range w.Events {
		w.Events[i].At += RepairLimit
	}
	for i := range w.Loads {
		w.Loads[i].Start += RepairLimit
		w.Loads[i].End += RepairLimit
	}
	w.Duration += RepairLimit

	random := rand.New(rand.NewPCG(uint64(len(w.Routers)), uint64(len(w.Links))))
	length := func() Millis { return s.Sleep/2 + 1 + Millis(random.IntN(int(s.Sleep))) }
	for i, r := range w.idleRouters(random, s.Percent) {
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

// idleRouters draws a percentage of all routers, as far as it can, from those that have no event.
func (w *Workload) idleRouters(random *rand.Rand, percent int) []int {
	busy := make([]bool, len(w.Routers))
	for _, e := range w.Events {
		busy[e.Router] = busy[e.Router] || e.fields()["router"] != nil
	}
	idle := slices.DeleteFunc(random.Perm(len(w.Routers)), func(r int) bool { return busy[r] })
	return idle[:min(len(idle), len(w.Routers)*percent/100)]
}

// StaleBlocks lists the blocks whose beacons a restart's StalePercent makes out of date on the router's disk.
// It spares the router's own blocks, and those that change hands. Notices are numbered after the blocks.
func (w *Workload) StaleBlocks(restart Event) (stale []int) {
	if restart.StalePercent == 0 {
		return nil
	}
	watched := w.WatchedBlocks()
	spared := func(number int) bool {
		_, changes := slices.BinarySearch(watched, number)
		return changes || len(w.Blocks[number].Holders) == 0 || slices.Contains(w.Blocks[number].Holders, restart.Router)
	}
	for number := range len(w.Blocks) + w.Notices {
		random := splitMix64(number)
		if random.happens(restart.StalePercent) && (number >= len(w.Blocks) || !spared(number)) {
			stale = append(stale, number)
		}
	}
	return stale
}
