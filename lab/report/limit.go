package report

import (
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternwick.org/wick/lab/friendmap"
	"lanternwick.org/wick/lab/workload"
)

// limitStep is the unit in which links' round trips are added up.
const limitStep = 100 * time.Microsecond

// findLimit bounds the scored pages' waits from below, for any design on these lines: one round trip by the quickest
// path to the holder, and the page's bytes over all of that holder's links at once. Nothing is hidden, queued, lost or down.
func (j *judge) findLimit() {
	pages := j.smallFetches()
	if pages == nil {
		return
	}
	byHolder := map[int][]int{}
	for i, o := range pages {
		holder := j.holder(o)
		byHolder[holder] = append(byHolder[holder], i)
	}
	mesh := friendmap.New(j.w, func(minRTT time.Duration, _, _ int) int { return max(int(minRTT/limitStep), 1) })
	least := make([]Millis, len(pages))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for holder, its := range byHolder {
		group.Go(func() error {
			steps, kbit := mesh.Tree(holder).Metric, 0
			for _, l := range mesh.Links[holder] {
				kbit += l.Kbit
			}
			if j.w.SharedUplinks {
				kbit = mesh.UplinkKbit[holder]
			}
			for _, i := range its {
				if o := pages[i]; o.Client != holder {
					sending := time.Duration(o.Bytes) * 8 * time.Millisecond / time.Duration(max(kbit, 1))
					least[i] = workload.ToMillis(time.Duration(steps[o.Client])*limitStep + sending)
				}
			}
			return nil
		})
	}
	_ = group.Wait() // none fails
	j.Limit = summarize(least)
}

// holder is the router that answered a fetch, or else its block's first.
func (j *judge) holder(o *outcome) int {
	if o.got != nil && o.got.Router >= 0 && o.got.Router < len(j.w.Routers) {
		return o.got.Router
	}
	return j.history.Claims(o.Block)[0].Holders[0]
}
