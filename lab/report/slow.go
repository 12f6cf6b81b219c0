package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	"lanternwick.org/wick/lab/workload"
)

// Breakdown looks for causes among the scored fetches of the smallest size. Slow ones are those at
// or beyond the 99th percentile, failures included.
type Breakdown struct {
	Bytes     int                `json:"bytes"`
	SlowFrom  *Millis            `json:"slow_from_ms"`
	FirstByte *Waits             `json:"first_byte"`
	By        map[string][]Group `json:"by"`
	Blocks    []Tally            `json:"blocks"` // with the most slow fetches
}

// Group is the fetches that share a trait.
type Group struct {
	Name string `json:"name"`
	Slow int    `json:"slow"`
	*Waits
}

// Tally is how often something happened.
type Tally struct {
	Name  string `json:"name"`
	Count int    `json:"count"`
}

// trait sorts fetches into classes by the limits that a measure of them does not exceed.
type trait struct {
	unit    string
	limits  []int
	measure func(*outcome) int
}

func (j *judge) traits() map[string]trait {
	ends := j.w.Ends()
	var failures []Millis
	disturbed := make([][]Millis, len(j.w.Routers)) // when a router, its links or its friends changed
	for _, e := range j.steps {
		if e.IsFailure() {
			failures = append(failures, e.At)
		}
		for _, router := range j.touched(e, ends) {
			disturbed[router] = append(disturbed[router], e.At)
		}
	}
	uplinks, seconds := []int{4, 10, 25, 100}, []int{0, 2, 5, 10, 30}
	return map[string]trait{
		"block rank":    {"", []int{1, 10, 100, 1000, 10_000}, func(o *outcome) int { return o.Block - j.w.Loads[o.Load].Blocks.First + 1 }},
		"holder uplink": {" Mbit/s", uplinks, func(o *outcome) int { return workload.UplinkKbit(ends[j.holder(o)]) / 1000 }},
		"client uplink": {" Mbit/s", uplinks, func(o *outcome) int { return workload.UplinkKbit(ends[o.Client]) / 1000 }},
		"first byte": {" ms", []int{500, 1000, 2000, 4000, 8000}, func(o *outcome) int {
			if o.got == nil || o.got.FirstByte < 0 {
				return math.MaxInt
			}
			return int(o.got.FirstByte)
		}},
		"since any failure":         {" s", seconds, func(o *outcome) int { return secondsSince(failures, o) }},
		"since event near a client": {" s", seconds, func(o *outcome) int { return secondsSince(disturbed[o.Client], o) }},
		"since event near a holder": {" s", seconds, func(o *outcome) int { return secondsSince(disturbed[j.holder(o)], o) }},
	}
}

// touched lists the routers that notice an event at first hand.
func (j *judge) touched(e workload.Event, ends [][]workload.End) (routers []int) {
	switch e.Do {
	case workload.Partition, workload.Heal:
		return nil
	case workload.Cut, workload.Restore:
		return []int{j.w.Links[e.Link].A, j.w.Links[e.Link].B}
	case workload.Claim, workload.Rival, workload.Forge:
		return []int{e.Router}
	}
	for _, end := range ends[e.Router] {
		routers = append(routers, end.Friend)
	}
	return append(routers, e.Router)
}

// secondsSince is the time from the last event to a fetch's start. It is 0 for an event in its first
// second; counting the whole wait would blame events for the fetches that were slow anyway.
func secondsSince(times []Millis, o *outcome) int {
	next := sort.Search(len(times), func(i int) bool { return times[i] >= o.At+1000 })
	if next == 0 {
		return math.MaxInt
	}
	return int(o.At-times[next-1]+999) / 1000
}

func (t trait) groups(fetches []*outcome, slowFrom Millis) (groups []Group) {
	waits := make([][]Millis, len(t.limits)+1)
	for _, o := range fetches {
		class := sort.SearchInts(t.limits, t.measure(o))
		waits[class] = append(waits[class], o.wait)
	}
	for class, w := range waits {
		name := fmt.Sprintf("over %d%s", t.limits[len(t.limits)-1], t.unit)
		if class < len(t.limits) {
			name = fmt.Sprintf("up to %d%s", t.limits[class], t.unit)
		}
		if w != nil {
			summary := summarize(w)
			fast, _ := slices.BinarySearch(w, slowFrom)
			groups = append(groups, Group{Name: name, Slow: len(w) - fast, Waits: summary})
		}
	}
	return groups
}

// smallFetches lists the scored first fetches of the smallest size, in order of time.
func (j *judge) smallFetches() (small []*outcome) {
	for i := range j.outcomes {
		o := &j.outcomes[i]
		if o.Later {
			continue
		}
		if o.scored && small != nil && o.Bytes < small[0].Bytes {
			small = nil
		}
		if o.scored && (small == nil || o.Bytes == small[0].Bytes) {
			small = append(small, o)
		}
	}
	return small
}

func (j *judge) explainSlowFetches() {
	errorCounts := map[string]int{}
	for _, o := range j.outcomes {
		if o.scored && o.got != nil && o.got.Error != "" {
			errorCounts[o.got.Error]++
		}
	}
	j.Errors = commonest(errorCounts)
	small := j.smallFetches()
	if small == nil {
		return
	}
	var waits, firstBytes []Millis
	for _, o := range small {
		waits = append(waits, o.wait)
		if o.got != nil && o.got.FirstByte >= 0 {
			firstBytes = append(firstBytes, o.got.FirstByte)
		}
		point := j.timeline.at(o.At + 500)
		point.waits = append(point.waits, o.wait)
	}
	b := &Breakdown{Bytes: small[0].Bytes, SlowFrom: summarize(waits).P99, FirstByte: summarize(firstBytes), By: map[string][]Group{}}
	slowFrom := *cmp.Or(b.SlowFrom, new(infinite))
	for name, t := range j.traits() {
		b.By[name] = t.groups(small, slowFrom)
	}
	blockCounts := map[string]int{}
	for _, o := range small {
		if o.wait >= slowFrom {
			blockCounts[fmt.Sprint("block ", o.Block)]++
		}
	}
	b.Blocks, j.Slow = commonest(blockCounts), b
}

func commonest(counts map[string]int) (tallies []Tally) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		tallies = append(tallies, Tally{name, counts[name]})
	}
	slices.SortStableFunc(tallies, func(a, b Tally) int { return cmp.Compare(b.Count, a.Count) })
	return tallies[:min(len(tallies), 10)]
}
