package sim

import (
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/lab/record"
)

// DrawAsIn returns a Configure that gives each router the first guard and entry that it had at time 0 of another run,
// and each block its heralds. In a small mesh, those few draws move the median page by a tenth.
func DrawAsIn(run *record.Run) func(*Router, *node.Config) {
	stored, doors := map[int]record.Doors{}, map[int]bool{}
	heralds := map[int][]int{}
	for _, journal := range run.Journals {
		for _, h := range journal.Heralds {
			if heralds[h.Block] == nil && !slices.Contains(h.Routers, -1) {
				heralds[h.Block] = h.Routers
			}
			for _, r := range h.Routers {
				doors[r] = true
			}
		}
		for _, d := range journal.Doors {
			if d.At <= 0 {
				stored[d.Router] = d
			}
		}
	}
	for _, d := range stored {
		for _, leg := range slices.Concat(d.Guards, d.Entries) {
			doors[leg.Door()] = true
		}
	}
	return func(r *Router, config *node.Config) {
		first := func(legs []record.Leg) (door claim.Address) {
			if len(legs) > 0 && legs[0].Door() >= 0 {
				door = r.sim.routers[legs[0].Door()].door
			}
			return door
		}
		d := stored[r.Number]
		config.Hiding.ForceDoor, config.Hiding.FirstGuard, config.Hiding.FirstEntry = doors[r.Number], first(d.Guards), first(d.Entries)
		config.Hiding.Draw = func(block claim.Address, drawn []claim.Address) (named []claim.Address) {
			b := r.sim.byName[block]
			if b == nil || heralds[b.number] == nil {
				return drawn
			}
			for _, herald := range heralds[b.number] {
				named = append(named, r.sim.routers[herald].door)
			}
			return named
		}
	}
}
