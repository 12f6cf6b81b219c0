package report

import (
	"math"
	"slices"
	"strings"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

// noticeLimit is how late routers may report an outage for it to be dated back to the failure.
// A probe dates its own, unless that outlasts the time that a repair may take.
const noticeLimit Millis = 10_000

// Repair is the aftermath of one lone failure. Worst is the greater of Routed and Stall.
type Repair struct {
	At      Millis  `json:"at_ms"`
	Failure string  `json:"failure"`
	Worst   *Millis `json:"worst_ms"`
	// Outages counts the recorded outages of reachable blocks; Median and Routed are their median
	// and longest.
	Outages int     `json:"outages"`
	Median  *Millis `json:"median_ms"`
	Routed  *Millis `json:"routed_ms"`
	// Doors is the longest of those in which some router lacked a route to a door.
	Doors *Millis `json:"doors_ms"`
	// Stall is the longest that a fetch of a reachable block got no byte, whatever the cause.
	Stall *Millis `json:"stall_ms"`
}

// checkRepairs tests the third promise.
func (j *judge) checkRepairs() {
	outages := gather(j.run, func(r *record.Journal) []record.Outage { return r.Outages })
	var worsts []Millis
	for _, failure := range j.w.LoneFailures() {
		repair := j.repairOf(failure, outages)
		j.Repairs = append(j.Repairs, repair)
		if repair.Worst == nil {
			continue
		}
		worsts = append(worsts, *repair.Worst)
		raise(&j.WorstRepair, *repair.Worst)
		if *repair.Worst > workload.RepairLimit {
			j.breaks(3, "a reachable block was out for %d ms after %v", *repair.Worst, failure)
		}
	}
	j.MedianRepair = summarize(worsts).P50
	for _, loops := range gather(j.run, func(r *record.Journal) []record.Loops { return r.Loops }) {
		add(&j.LoopsFormed, &loops.Formed)
		raise(&j.LongestLoop, loops.Longest)
	}
	if j.LongestLoop != nil && *j.LongestLoop > workload.RepairLimit {
		j.breaks(3, "a loop lasted %d ms", *j.LongestLoop)
	}
}

func (j *judge) repairOf(failure workload.Event, outages []record.Outage) Repair {
	repair := Repair{At: failure.At, Failure: failure.String()}
	// What goes on after the next failure is no longer this one's alone.
	horizon := Millis(math.MaxInt)
	if i := slices.IndexFunc(j.steps, func(e workload.Event) bool { return e.IsFailure() && e.At > failure.At }); i >= 0 {
		horizon = j.steps[i].At
	}
	// owed is how long an outage lasted while the workload still owed the block to the router.
	owed := func(o record.Outage) Millis {
		if o.From >= failure.At+workload.RepairLimit || o.To <= failure.At {
			return 0
		}
		return min(o.To, horizon, j.owedUntil(o, failure.At)) - max(o.From, failure.At)
	}
	var lengths []Millis
	for _, o := range outages {
		probed := o.Block >= 0 && o.Router >= 0
		if o.From <= failure.At+noticeLimit && (!probed || o.To > failure.At+workload.RepairLimit) {
			o.From = failure.At
		}
		if length := owed(o); length > 0 {
			lengths = append(lengths, length)
			if o.Block < 0 {
				raise(&repair.Doors, length)
			}
			raise(&repair.Routed, length)
			raise(&repair.Worst, length)
		}
	}
	repair.Outages, repair.Median = len(lengths), summarize(lengths).P50
	for _, o := range j.outcomes {
		if o.got == nil {
			continue
		}
		end := o.At + o.got.StallEnd
		if length := owed(record.Outage{Block: o.Block, Router: o.Client, From: end - o.got.Stall, To: end}); length > 0 {
			raise(&repair.Stall, length)
			raise(&repair.Worst, length)
		}
	}
	return repair
}

// owedUntil is how long, from the failure on, the two ends of an outage stayed joined.
func (j *judge) owedUntil(o record.Outage, from Millis) Millis {
	switch {
	case o.Block >= 0 && o.Router >= 0:
		return j.history.ReachableUntil(o.Block, o.Router, from)
	case o.Router >= 0:
		return j.history.JoinedUntil(o.Router, o.Router, from)
	case o.Block >= 0:
		until := from
		for _, c := range j.history.Claims(o.Block) {
			for _, holder := range c.Holders {
				if c.At <= from {
					until = max(until, j.history.JoinedUntil(holder, holder, from))
				}
			}
		}
		return until
	}
	return math.MaxInt
}

// checkLeaks tests the fourth promise: no attack on routing messages beats a blind guess.
func (j *judge) checkLeaks() {
	j.Attacks = gather(j.run, func(r *record.Journal) []record.Named { return r.Named })
	if j.Attacks == nil {
		return
	}
	j.Named = map[string]float64{}
	for _, a := range j.Attacks {
		j.Named[a.Attack] = a.Share
	}
	blind, known := j.Named["blind"]
	// With no legs the owner originates, by the member's choice, and metrics are expected to tell.
	if !known || j.Legs != nil && *j.Legs == 0 {
		return
	}
	for _, a := range j.Attacks {
		if strings.HasPrefix(a.Attack, "routing-") && a.Blocks > 0 && a.Share > j.luckiestShare(blind, a.Blocks) {
			j.breaks(4, "%s named %.1f%% of holders, against %.2f%% for a blind guess", a.Attack, 100*a.Share, 100*blind)
		}
	}
}

// luckiestShare bounds what blind guesses reach in all but about one run in ten thousand. One lucky
// guess at a router can name all its blocks, so the variance follows from the sizes of holdings.
func (j *judge) luckiestShare(blind float64, attacked int) float64 {
	held := make([]float64, len(j.w.Routers))
	for _, b := range j.w.Blocks {
		for _, holder := range b.Holders {
			held[holder] += 1 / float64(len(j.w.Blocks))
		}
	}
	concentration := 1 / float64(attacked)
	for _, share := range held {
		concentration += share * share
	}
	return blind + 4*math.Sqrt(blind*concentration) + max(slices.Max(held), 1/float64(attacked))
}
