package workload

import "math/rand/v2"

const (
	// Of this many routers in a blackout, one returns with an old disk, and one with an empty one.
	badDisksIn = 10
	// claimsBefore is how long before a blackout its new claims begin.
	claimsBefore Millis = 5000
)

// Blackout describes routers that lose power together, and return together.
type Blackout struct {
	Percent  int // of all routers
	At, Back Millis
	// StalePercent is the share of beacons that are out of date on an old disk.
	StalePercent int
}

// AddBlackout strikes routers that have no event of their own. So that there is something
// to lose, every third of them claims a new block shortly before.
func (w *Workload) AddBlackout(b Blackout) {
	random := rand.New(rand.NewPCG(uint64(len(w.Routers)), uint64(b.Percent)))
	for i, r := range w.idleRouters(random, b.Percent) {
		if i%3 == 0 {
			at := b.At - 1 - Millis(random.IntN(int(min(b.At, claimsBefore))))
			w.Events = append(w.Events, Event{At: at, Do: Claim, Router: r, Block: len(w.Blocks)})
			w.Blocks = append(w.Blocks, Block{Services: 1})
		}
		restart := Event{At: b.Back, Do: Restart, Router: r, Disk: DiskKept}
		switch i % badDisksIn {
		case 0:
			restart.Disk, restart.StalePercent = DiskOld, b.StalePercent
		case 1:
			restart.Disk = DiskEmpty
		}
		w.Events = append(w.Events, Event{At: b.At, Do: Kill, Router: r}, restart)
	}
	w.sortEvents()
}

// FirstPage returns a fetch that times how soon a router can read when it returns with a disk that is behind.
// It has until the end of the run, and its holder never leaves the mainland. There is none after other
// events, or if the router does not stay on the mainland, or less than RepairLimit is left.
func (h *History) FirstPage(e Event, exists func(block int) bool) (Fetch, bool) {
	w := h.w
	if e.Do != Restart || e.Disk == DiskKept && e.StalePercent == 0 || e.At+RepairLimit > w.Duration || !h.OnMainland(e.Router, e.At, w.Duration) {
		return Fetch{}, false
	}
	for i := range w.Blocks {
		block := (e.Router + i) % len(w.Blocks)
		if claims := h.claims[block]; exists(block) && len(claims) == 1 && claims[0].At == 0 && h.OnMainland(claims[0].Holders[0], 0, w.Duration) && !h.Forges(block, e.Router) {
			return Fetch{ID: -1, Load: -1, At: e.At, Client: e.Router, Block: block, Bytes: documentSizes[0].Bytes}, true
		}
	}
	return Fetch{}, false
}
