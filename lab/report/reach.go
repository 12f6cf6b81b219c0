package report

import (
	"slices"

	"lanternwick.org/wick/lab/workload"
)

// Reach divides all first pages by whether a working path joined reader and holder until the deadline. At night few
// are, and the waits of those say nothing about the rest.
type Reach struct {
	// Joined pages are the scored ones. InIslands is the part of them whose reader was not on the mainland throughout.
	Joined    *Waits `json:"joined"`
	InIslands *Waits `json:"in_islands"`
	// The rest are counted under the first that applies. Apart means that both ends were up.
	ReaderAway Unscored `json:"reader_away"`
	HolderAway Unscored `json:"holder_away"`
	Apart      Unscored `json:"apart"`
}

// Unscored counts pages that were not owed, and those of them that arrived in time all the same.
type Unscored struct {
	Pages   int `json:"pages"`
	Arrived int `json:"arrived"`
}

func (j *judge) divideByReach() {
	pages := j.smallFetches()
	if pages == nil {
		return
	}
	j.Reach = new(Reach)
	var joined, inIslands []Millis
	for _, o := range j.outcomes {
		load := j.w.Loads[o.Load]
		end := o.At + load.Deadline
		up := func(router int) bool { return j.history.Joined(router, router, o.At, end) }
		held := func(c workload.GenuineClaim) bool { return c.At <= o.At && slices.ContainsFunc(c.Holders, up) }
		switch {
		case !o.expected || o.Later || o.Bytes != pages[0].Bytes || !load.Counts(o.At) || end > j.covered:
		case o.scored:
			if joined = append(joined, o.wait); !j.history.OnMainland(o.Client, o.At, end) {
				inIslands = append(inIslands, o.wait)
			}
		case !up(o.Client):
			j.Reach.ReaderAway.count(o.wait)
		case !slices.ContainsFunc(j.history.Claims(o.Block), held):
			j.Reach.HolderAway.count(o.wait)
		default:
			j.Reach.Apart.count(o.wait)
		}
	}
	j.Reach.Joined, j.Reach.InIslands = summarize(joined), summarize(inIslands)
}

func (u *Unscored) count(wait Millis) {
	if u.Pages++; wait != infinite {
		u.Arrived++
	}
}
