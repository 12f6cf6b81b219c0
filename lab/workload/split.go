package workload

import "slices"

// The proportions of lanternwick-split.
const (
	flappingShare = 0.05
	sideShare     = 0.4
	rivalsEach    = 200.0 / 9000 // per router
	flapDown      = 4000
	flapUp        = 11_000
)

// addSplit parts the mesh for a third of the load's time, while some routers flap
// and owners claim blocks again from the other side.
func (g *generator) addSplit(start Millis) {
	at, heal := start+g.Fetching/5, start+g.Fetching/5+g.Fetching/3
	side := make([]int, int(sideShare*float64(g.Routers)))
	for r := range side {
		side[r] = r
	}
	events := []Event{{At: at, Do: Partition, Side: side}, {At: heal, Do: Heal}}
	count := max(1, int(g.Fetching*3/5/(flapDown+flapUp)))
	for _, r := range g.Perm(g.Routers)[:int(flappingShare*float64(g.Routers))] {
		first := start + g.Fetching/30 + Millis(g.IntN(int(g.Fetching/30+1)))
		events = append(events, Event{At: first, Do: Flap, Router: r, Down: flapDown, Up: flapUp, Count: count})
	}
	rivals := 1 + int(rivalsEach*float64(g.Routers))
	for number, block := range slices.Backward(g.w.Blocks) {
		holder := block.Holders[0]
		own := g.members[g.w.Routers[holder]]
		i := slices.IndexFunc(own, func(r int) bool { return r < len(side) != (holder < len(side)) })
		if i >= 0 && len(block.Holders) == 1 && rivals > 0 {
			events = append(events, Event{At: at + 1 + Millis(g.IntN(int(heal-at)/2+1)), Do: Rival, Block: number, Router: own[i]})
			rivals--
		}
	}
	g.w.Events = append(g.w.Events, events...)
}
