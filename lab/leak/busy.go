package leak

import (
	"cmp"
	"maps"
	"slices"

	"lanternwick.org/wick/lab/friendmap"
	"lanternwick.org/wick/lab/leak/analysis"
	"lanternwick.org/wick/lab/workload"
)

// busyWindow is how long a demand must last to count as filling a link.
const busyWindow = 10_000

// findBusy marks the holders whose demand fills a link of their leg at some time.
// Where the run does not give a holder's guard, only its own line counts.
func (t *truth) findBusy(run Run, m *friendmap.Map, e *analysis.Evidence) {
	type window struct{ holder, number int }
	history, bits := workload.NewHistory(run.Workload), map[window]float64{}
	guards := map[int]int{}
	for _, f := range run.Demand {
		claims := history.Claims(f.Block)
		if len(claims) == 0 {
			continue
		}
		holders := claims[0].Holders
		for _, holder := range holders {
			bits[window{holder, int(f.At / busyWindow)}] += 8 * float64(f.Bytes) / float64(len(holders))
		}
		if run.Guards != nil {
			guards[holders[0]] = f.Block
		}
	}
	t.legKbit, t.feltLine = make([]int, m.Routers()), make([]int, m.Routers())
	for _, holder := range slices.Sorted(maps.Keys(guards)) {
		if next := e.NextHops(run.Guards[guards[holder]]); next != nil {
			t.legKbit[holder], t.feltLine[holder] = m.Narrowest(holder, next), e.FeltLine(holder, next)
		}
	}
	t.busy = make([]bool, m.Routers())
	for w, demand := range bits {
		t.busy[w.holder] = t.busy[w.holder] || demand >= float64(cmp.Or(t.legKbit[w.holder], m.UplinkKbit[w.holder]))*busyWindow
	}
}

// ofFirstHolders returns, for each block, its first holder's entry in a list by router.
func (t *truth) ofFirstHolders(byRouter []int) (byBlock []int) {
	for _, holders := range t.holders {
		byBlock = append(byBlock, byRouter[holders[0]])
	}
	return byBlock
}
