package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

// infinite is the wait of a fetch that failed.
const infinite Millis = math.MaxInt

// Waits sums up a set of fetches. A percentile that falls on a failure is nil.
type Waits struct {
	Scored int     `json:"scored"`
	Failed int     `json:"failed"`
	P50    *Millis `json:"p50_ms"`
	P90    *Millis `json:"p90_ms"`
	P99    *Millis `json:"p99_ms"`
	P999   *Millis `json:"p999_ms"`
	Max    *Millis `json:"max_ms"`
}

// LoadSummary covers all sizes of one load.
type LoadSummary struct {
	Waits
	Fetches int `json:"fetches"`
	Skipped int `json:"skipped"` // the client was killed or paused
	Retried int `json:"retried"`
	// Offered counts scored fetches, and Delivered those of them that ended in time, both over the
	// length of the load. The Total figures include fetches that are not scored.
	OfferedGbit        float64 `json:"offered_gbit_s"`
	DeliveredGbit      float64 `json:"delivered_gbit_s"`
	TotalOfferedGbit   float64 `json:"total_offered_gbit_s"`
	TotalDeliveredGbit float64 `json:"total_delivered_gbit_s"`
}

// outcome is a fetch as the workload asks for it, and what became of it.
type outcome struct {
	workload.Fetch
	got      *record.Fetch // nil if it was not started
	expected bool          // it lies in the sample that the run followed
	scored   bool
	wait     Millis
}

func summarize(waits []Millis) *Waits {
	slices.Sort(waits)
	finite, _ := slices.BinarySearch(waits, infinite)
	return &Waits{
		Scored: len(waits), Failed: len(waits) - finite,
		P50: percentile(waits, 500), P90: percentile(waits, 900), P99: percentile(waits, 990), P999: percentile(waits, 999),
		Max: percentile(waits, 1000),
	}
}

// percentile is the least of the sorted waits that so many thousandths of them do not exceed.
func percentile(sorted []Millis, thousandths int) *Millis {
	if len(sorted) == 0 {
		return nil
	}
	if wait := sorted[(len(sorted)*thousandths+999)/1000-1]; wait != infinite {
		return &wait
	}
	return nil
}

// findCoverage finds how far a run came that no machine played to the end. Only fetches whose deadline
// had passed by then are scored, since of the later ones just the quick have an outcome.
func (j *judge) findCoverage() {
	j.covered = infinite
	samples := gather(j.run, func(r *record.Journal) []record.Sample { return r.Samples })
	if len(samples) == 0 || slices.ContainsFunc(j.run.Journals, func(r *record.Journal) bool { return len(r.Ends) > 0 }) {
		return
	}
	j.covered = slices.MaxFunc(samples, func(a, b record.Sample) int { return cmp.Compare(a.At, b.At) }).At
	j.Notes = append(j.Notes, fmt.Sprintf("the run was cut short after %d of %d s, so only fetches whose deadline had passed by then are scored", j.covered/1000, j.w.Duration/1000))
}

func (j *judge) matchFetches() {
	fetches := j.w.Fetches()
	j.outcomes = make([]outcome, len(fetches))
	for i, f := range fetches {
		expected := j.followed(f.Block) && (j.header.Sizes == nil || slices.Contains(j.header.Sizes, f.Bytes))
		j.outcomes[i] = outcome{Fetch: f, expected: expected, wait: infinite}
		j.outcomes[i].scored = expected && j.history.Scored(f) && f.At+j.w.Loads[f.Load].Deadline <= j.covered
	}
	for _, got := range gather(j.run, func(r *record.Journal) []record.Fetch { return r.Fetches }) {
		j.DeliveredBytes += int64(got.Received)
		if got.WrongBytes {
			j.WrongBytes++
		}
		if got.ID < 0 || got.ID >= len(fetches) {
			continue // an observer's probe
		}
		o := &j.outcomes[got.ID]
		o.got = &got
		if got.Wait >= 0 && got.Wait <= j.w.Loads[o.Load].Deadline && got.Received == o.Bytes && !got.WrongBytes {
			o.wait = got.Wait
		}
	}
}

func (j *judge) scoreFetches() {
	j.Fetches, j.Loads = map[string]map[int]*Waits{}, map[string]*LoadSummary{}
	unrecorded := 0
	for index, load := range j.w.Loads {
		unrecorded += j.scoreLoad(index, load.Name, false)
		if load.LaterPercent > 0 {
			unrecorded += j.scoreLoad(index, load.LaterName(), true)
		}
	}
	if unrecorded > 0 {
		j.Notes = append(j.Notes, fmt.Sprintf("%d scored fetches have no record, and count as failed", unrecorded))
	}
}

// scoreLoad sums up a load's first fetches, or its later pages.
func (j *judge) scoreLoad(index int, name string, later bool) (unrecorded int) {
	load, summary, bySize := j.w.Loads[index], new(LoadSummary), map[int][]Millis{}
	var all []Millis
	end := min(load.End, j.covered-load.Deadline)
	for i := range j.outcomes {
		o := &j.outcomes[i]
		if o.Load != index || o.Later != later || !o.expected || o.At > end || !load.Counts(o.At) {
			continue
		}
		summary.count(o, float64(o.Bytes)*8/1e9/max(end-load.Start-load.Lead, 1).Duration().Seconds())
		if o.scored {
			all, bySize[o.Bytes] = append(all, o.wait), append(bySize[o.Bytes], o.wait)
		}
		if o.scored && o.got == nil {
			unrecorded++
		}
	}
	summary.Waits = *summarize(all)
	j.Loads[name], j.Fetches[name], j.names = summary, map[int]*Waits{}, append(j.names, name)
	for _, size := range load.Sizes {
		if !later || bySize[size.Bytes] != nil {
			j.Fetches[name][size.Bytes] = summarize(bySize[size.Bytes])
		}
	}
	return unrecorded
}

func (s *LoadSummary) count(o *outcome, gbit float64) {
	s.Fetches++
	s.TotalOfferedGbit += gbit
	if o.wait != infinite {
		s.TotalDeliveredGbit += gbit
	}
	if o.scored {
		s.OfferedGbit += gbit
	}
	if o.scored && o.wait != infinite {
		s.DeliveredGbit += gbit
	}
	if o.got == nil && !o.scored {
		s.Skipped++
	}
	if o.got != nil && o.got.Attempts > 1 {
		s.Retried++
	}
}

// checkDeliveries tests the first promise, from what services saw and from who answered the clients.
func (j *judge) checkDeliveries() {
	deliveries := gather(j.run, func(r *record.Journal) []record.Delivery { return r.Deliveries })
	for _, o := range j.outcomes {
		if o.got != nil && o.got.Router >= 0 {
			end := o.At + min(o.wait, j.w.Loads[o.Load].Deadline)
			deliveries = append(deliveries, record.Delivery{At: end, Fetch: o.ID, Block: o.Block, Router: o.got.Router})
		}
	}
	astray := map[int]bool{}
	example := ""
	for _, d := range deliveries {
		wanted := d.Block
		if d.Fetch >= 0 && d.Fetch < len(j.outcomes) {
			wanted = j.outcomes[d.Fetch].Block
		}
		if wanted != d.Block || wanted < 0 || wanted >= len(j.w.Blocks) || !j.history.Genuine(wanted, d.Router, d.At) {
			astray[d.Fetch] = true
			example = fmt.Sprintf("fetch %d for block %d reached router %d's service for block %d", d.Fetch, wanted, d.Router, d.Block)
		}
	}
	if j.Misdelivered = len(astray); j.Misdelivered > 0 {
		j.breaks(1, "%d fetches were misdelivered, so the run is void (%s)", j.Misdelivered, example)
	}
	if j.WrongBytes > 0 {
		j.breaks(1, "%d fetches received wrong bytes", j.WrongBytes)
	}
}
