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

// AddSleepers makes sleepers of routers that have no event of their own. Half of them are asleep when the run begins.
func (w *Workload) AddSleepers(s Sleepers) {
	w.putOff()
	random := rand.New(rand.NewPCG(uint64(len(w.Routers)), uint64(len(w.Links))))
	length := func() Millis { return s.Sleep/2 + 1 + Millis(random.IntN(int(s.Sleep))) }
	for i, r := range w.idleRouters(random, s.Percent) {
		w.addTurns(r, i%2 == 0, s.StalePercent, RepairLimit+Millis(random.IntN(int(s.Sleep))), length)
	}
	w.sortEvents()
}

// putOff delays all events and loads until the mesh has got over the routers that leave at time 0.
func (w *Workload) putOff() {
	for i := range w.Events {
		w.Events[i].At += RepairLimit
	}
	for i := range w.Loads {
		w.Loads[i].Start += RepairLimit
		w.Loads[i].End += RepairLimit
	}
	w.Duration += RepairLimit
}

// addTurns has a router sleep and wake by turns, first at one time and then after each length. One that is asleep at
// first leaves at time 0, and returns with stale beacons.
func (w *Workload) addTurns(router int, asleep bool, stalePercent int, first Millis, length func() Millis) {
	next := Event{Do: Pause, Router: router}
	if asleep {
		w.Events = append(w.Events, Event{Do: Kill, Router: router})
		next = Event{Do: Restart, Router: router, Disk: DiskKept, StalePercent: stalePercent}
	}
	for next.At = first; next.At < w.Duration; {
		w.Events, asleep = append(w.Events, next), !asleep
		next = Event{At: next.At + length(), Do: map[bool]Action{true: Resume, false: Pause}[asleep], Router: router}
	}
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
