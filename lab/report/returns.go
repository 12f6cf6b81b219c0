package report

import (
	"cmp"
	"slices"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

const (
	// A blackout is the death of a tenth of all routers, and at least two, at one moment after time 0.
	blackoutShare = 10
	// Pages should be normal this long after a blackout, or that long if they need a router whose disk was empty.
	recovery      Millis = 60_000
	emptyRecovery Millis = 300_000
)

// Blackout divides the scored first pages around the loss of many routers by when they were asked for.
type Blackout struct {
	At      Millis `json:"at_ms"`
	Back    Millis `json:"back_ms"` // when the last of them restarted
	Routers int    `json:"routers"`
	Before  *Waits `json:"before"`
	During  *Waits `json:"during"`
	// Emptied is set apart from the next two: the pages that a router with an empty disk read or held, while it had time to recover.
	Emptied    *Waits `json:"emptied"`
	Recovering *Waits `json:"recovering"`
	After      *Waits `json:"after"`
}

func (j *judge) explainBlackout() {
	killed := map[Millis][]int{}
	b := new(Blackout)
	for _, e := range j.steps {
		if e.Do == workload.Kill && e.At > 0 {
			killed[e.At] = append(killed[e.At], e.Router)
		}
		if len(killed[e.At]) > b.Routers {
			b.At, b.Routers = e.At, len(killed[e.At])
		}
	}
	if b.Routers < max(2, j.Routers/blackoutShare) {
		return
	}
	away, emptied := map[int]bool{}, map[int]bool{}
	for _, r := range killed[b.At] {
		away[r] = true
	}
	for _, e := range j.steps {
		if e.Do == workload.Restart && e.At >= b.At && away[e.Router] {
			b.Back, away[e.Router], emptied[e.Router] = e.At, false, e.Disk == workload.DiskEmpty
		}
	}
	b.Back = cmp.Or(b.Back, j.w.Duration)
	waits := map[**Waits][]Millis{&b.Before: nil, &b.During: nil, &b.Emptied: nil, &b.Recovering: nil, &b.After: nil}
	for _, o := range j.smallFetches() {
		part := &b.After
		switch {
		case o.At < b.At:
			part = &b.Before
		case o.At < b.Back:
			part = &b.During
		case o.At < b.Back+emptyRecovery && (emptied[o.Client] || slices.ContainsFunc(j.w.Blocks[o.Block].Holders, func(r int) bool { return emptied[r] })):
			part = &b.Emptied
		case o.At < b.Back+recovery:
			part = &b.Recovering
		}
		waits[part] = append(waits[part], o.wait)
	}
	for part, all := range waits {
		*part = summarize(all)
	}
	j.Blackout = b
}

// Returns sums up the routers that came back with one kind of disk that was behind.
type Returns struct {
	FirstPage *Waits `json:"first_page"`
	// Median and Most go by the directory's bytes, both ways.
	Median record.Return `json:"median"`
	Most   record.Return `json:"most"`
}

func (j *judge) sumReturns() {
	byDisk := map[workload.Disk][]record.Return{}
	for _, r := range gather(j.run, func(r *record.Journal) []record.Return { return r.Returns }) {
		byDisk[r.Disk] = append(byDisk[r.Disk], r)
	}
	j.Returns = map[workload.Disk]Returns{}
	for disk, all := range byDisk {
		slices.SortFunc(all, func(a, b record.Return) int {
			return cmp.Or(cmp.Compare(a.DirectoryIn+a.DirectoryOut, b.DirectoryIn+b.DirectoryOut), a.Router-b.Router)
		})
		var waits []Millis
		for _, r := range all {
			waits = append(waits, orInfinite(r.FirstPage))
		}
		j.Returns[disk] = Returns{summarize(waits), all[len(all)/2], all[len(all)-1]}
	}
}

func orInfinite(wait Millis) Millis {
	if wait == record.Never {
		return infinite
	}
	return wait
}
