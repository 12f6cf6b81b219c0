package report

import (
	"cmp"
	"slices"
)

// leastPages is how many scored pages a site needs to have a slowest 1% of its own.
const leastPages = 100

// Total covers the scored fetches of all loads, later pages included.
type Total struct {
	Fetches map[int]*Waits `json:"fetches"` // by size
	// DeliveredShare is the share of their bytes that belong to fetches which ended in time.
	DeliveredShare *float64 `json:"delivered_share"`
}

// Site has the waits of one block's scored first pages.
type Site struct {
	Block int `json:"block"`
	*Waits
}

func (j *judge) sumLoads() {
	var asked, delivered int64
	bySize := map[int][]Millis{}
	for _, o := range j.outcomes {
		if !o.scored {
			continue
		}
		asked, bySize[o.Bytes] = asked+int64(o.Bytes), append(bySize[o.Bytes], o.wait)
		if o.wait != infinite {
			delivered += int64(o.Bytes)
		}
	}
	j.Total.Fetches = map[int]*Waits{}
	for size, waits := range bySize {
		j.Total.Fetches[size] = summarize(waits)
	}
	if asked > 0 {
		j.Total.DeliveredShare = new(ratio(delivered, asked))
	}
}

// rankSites puts the site with the worst slowest 1% first.
func (j *judge) rankSites() {
	byBlock := map[int][]Millis{}
	for _, o := range j.smallFetches() {
		byBlock[o.Block] = append(byBlock[o.Block], o.wait)
	}
	for block, waits := range byBlock {
		if len(waits) >= leastPages {
			j.Sites = append(j.Sites, Site{block, summarize(waits)})
		}
	}
	slowest := func(s Site) Millis { return *cmp.Or(s.P99, new(infinite)) }
	slices.SortFunc(j.Sites, func(a, b Site) int { return cmp.Or(cmp.Compare(slowest(b), slowest(a)), a.Block-b.Block) })
}
