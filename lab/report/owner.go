package report

import "slices"

const (
	// bigHolding is the fewest blocks for which the report sets a holder apart.
	bigHolding        = 100
	ownerSpan  Millis = 10_000
)

// BigOwner sets the scored pages of the router with most blocks against those of all others.
// A page is a fetch of the smallest size, in any load.
type BigOwner struct {
	Router int    `json:"router"`
	Blocks int    `json:"blocks"`
	Own    *Waits `json:"own"`
	Others *Waits `json:"others"`
	// For each ownerSpan: its pages that arrived in it, scored or not, and the scored ones that were
	// asked for in it and failed.
	Arrived []int `json:"arrived"`
	Failed  []int `json:"failed"`
}

func (j *judge) explainBigOwner() {
	held := make([]int, len(j.w.Routers))
	for _, b := range j.w.Blocks {
		for _, holder := range b.Holders {
			held[holder]++
		}
	}
	most, small := slices.Max(held), j.smallFetches()
	if most < bigHolding || len(small) == 0 {
		return
	}
	spans := (j.w.Duration + ownerSpan - 1) / ownerSpan
	span := func(at Millis) Millis { return min(at/ownerSpan, spans-1) }
	b := &BigOwner{Router: slices.Index(held, most), Blocks: most, Arrived: make([]int, spans), Failed: make([]int, spans)}
	waits := map[bool][]Millis{}
	for _, o := range j.outcomes {
		if o.Bytes != small[0].Bytes || o.Later {
			continue
		}
		own := slices.Contains(j.w.Blocks[o.Block].Holders, b.Router)
		if o.scored {
			waits[own] = append(waits[own], o.wait)
		}
		if own && o.wait != infinite {
			b.Arrived[span(o.At+o.wait)]++
		} else if own && o.scored {
			b.Failed[span(o.At)]++
		}
	}
	b.Own, b.Others, j.BigOwner = summarize(waits[true]), summarize(waits[false]), b
}
