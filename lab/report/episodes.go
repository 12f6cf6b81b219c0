package report

import (
	"fmt"
	"slices"

	"lanternwick.org/wick/lab/workload"
)

// episodeGap is the quiet that ends an episode. Routing has normally settled by then.
const episodeGap Millis = 10_000

// Episode is a series of events with no long gap, or from a split or heal on, and what routers did until the next one.
type Episode struct {
	At     Millis `json:"at_ms"`
	Events string `json:"events"`
	// Updates were sent until RepairLimit after its last event, and Later ones from then on.
	Updates        *int64      `json:"updates"`
	Later          *int64      `json:"later_updates"`
	DirectoryBytes *int64      `json:"directory_bytes"` // until the next episode
	Withdrawal     *Withdrawal `json:"withdrawal,omitempty"`
}

// Withdrawal follows an episode of one kill that leaves blocks of no legs without
// a holder, so that the routes to its door must go.
type Withdrawal struct {
	Blocks int `json:"blocks"`
	// UpdatesEach is an upper bound for one link direction. It charges the door with
	// all updates until the next episode, also those that repair the routes to others.
	UpdatesEach *float64 `json:"updates_each"`
	// Lingered is the last time that a router of the mainland had routes to as many doors as before.
	// Dropped is the first time after that when all its Routers had exactly one fewer. A loop needs
	// routes, so none to the withdrawn door lasted longer.
	Lingered *Millis `json:"lingered_ms"`
	Dropped  *Millis `json:"dropped_ms"`
	Routers  *int    `json:"routers"`
}

func (j *judge) explainEpisodes() {
	for steps := j.steps; len(steps) > 0 && steps[0].At < j.w.Duration; {
		count, end := 1, j.w.Duration
		for count < len(steps) && !startsEpisode(steps[count:], steps[count-1]) {
			count++
		}
		first, last := steps[0], steps[count-1]
		if steps = steps[count:]; len(steps) > 0 {
			end = min(end, steps[0].At)
		}
		repaired := min(last.At+workload.RepairLimit, end)
		episode := Episode{
			At: first.At, Events: first.String(),
			Updates: j.timeline.between(first.At, repaired).updates(), Later: j.timeline.between(repaired, end).updates(),
		}
		for _, s := range j.timeline.between(first.At, end) {
			add(&episode.DirectoryBytes, s.directoryBytes)
		}
		if count > 1 {
			episode.Events += fmt.Sprintf(", and %d more", count-1)
		} else if j.Legs != nil && *j.Legs == 0 && first.Do == workload.Kill {
			episode.Withdrawal = j.checkWithdrawal(first, end)
		}
		j.Episodes = append(j.Episodes, episode)
	}
}

// startsEpisode reports whether the first of the steps does. Those of one moment stay together.
func startsEpisode(steps []workload.Event, previous workload.Event) bool {
	at := steps[0].At
	for i := 0; at > previous.At && i < len(steps) && steps[i].At == at; i++ {
		if steps[i].Do == workload.Partition || steps[i].Do == workload.Heal {
			return true
		}
	}
	return at-previous.At >= episodeGap
}

func (t timeline) between(from, to Millis) timeline { return t[from/1000 : to/1000] }

func (t timeline) updates() (sum *int64) {
	for _, s := range t {
		add(&sum, s.updates)
	}
	return sum
}

// checkWithdrawal tests the third promise's limit on loops, as far as real routers show it.
func (j *judge) checkWithdrawal(e workload.Event, end Millis) *Withdrawal {
	before, after := j.timeline.at(e.At-1000).tables, j.timeline.between(e.At, end)
	w := &Withdrawal{Blocks: j.mainlandBlocks(e.At-1) - j.mainlandBlocks(e.At)}
	if w.Blocks <= 0 {
		return nil
	}
	if updates := after.updates(); updates != nil {
		w.UpdatesEach = new(float64(*updates) / float64(2*len(j.w.Links)))
	}
	if before == nil {
		return w
	}
	left := before.Most - 1
	for _, s := range after {
		switch t := s.tables; {
		case t == nil, t.At >= end: // it may already show the next event
		case t.Most > left:
			w.Lingered, w.Dropped, w.Routers = new(t.At-e.At), nil, nil
		case t.Fewest == left && w.Dropped == nil:
			w.Dropped, w.Routers = new(t.At-e.At), &t.Routers
		}
	}
	if w.Lingered != nil && *w.Lingered > workload.RepairLimit {
		j.breaks(3, "a router had a route to a withdrawn door %d ms after %v, so a loop may have lasted as long", *w.Lingered, e)
	}
	return w
}

// mainlandBlocks counts the followed blocks that have a holder on the mainland.
func (j *judge) mainlandBlocks(at Millis) (count int) {
	present := func(c workload.GenuineClaim) bool {
		return c.At <= at && slices.ContainsFunc(c.Holders, func(holder int) bool { return j.history.OnMainland(holder, at, at) })
	}
	for block := range j.w.Blocks {
		if j.followed(block) && slices.ContainsFunc(j.history.Claims(block), present) {
			count++
		}
	}
	return count
}
