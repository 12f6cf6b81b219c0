package report

import (
	"lanternwick.org/wick/lab/workload"
)

// healing is how long after a heal its pages are set apart. Most of a split's slowest ones are asked for then.
const healing Millis = 15_000

// Split divides the scored first pages around a partition by when they were asked for.
type Split struct {
	At      Millis `json:"at_ms"`
	Healed  Millis `json:"healed_ms"` // or the end of the run
	Before  *Waits `json:"before"`    // since the start, or since the last split's healing
	During  *Waits `json:"during"`
	Healing *Waits `json:"healing"`
	After   *Waits `json:"after"` // until the next split
	// Backlog is the pages that the split kept waiting until it healed, which are not scored. Their waits count from the heal.
	Backlog *Waits `json:"backlog"`
}

func (j *judge) explainSplits() {
	for _, e := range j.w.Events {
		if e.Do == workload.Partition {
			j.Splits = append(j.Splits, Split{At: e.At, Healed: j.w.Duration})
		} else if last := len(j.Splits) - 1; e.Do == workload.Heal && last >= 0 {
			j.Splits[last].Healed = min(j.Splits[last].Healed, e.At)
		}
	}
	pages := j.smallFetches()
	if pages == nil {
		j.Splits = nil
	}
	asked := func(from, to Millis) *Waits {
		var waits []Millis
		for _, o := range pages {
			if from <= o.At && o.At < to {
				waits = append(waits, o.wait)
			}
		}
		return summarize(waits)
	}
	var calm Millis
	for i := range j.Splits {
		s, next := &j.Splits[i], infinite
		if i+1 < len(j.Splits) {
			next = j.Splits[i+1].At
		}
		s.Before, s.During = asked(calm, s.At), asked(s.At, s.Healed)
		calm = min(s.Healed+healing, next)
		s.Healing, s.After, s.Backlog = asked(s.Healed, calm), asked(calm, next), j.backlog(s, pages[0].Bytes)
	}
}

func (j *judge) backlog(s *Split, pageBytes int) *Waits {
	var waits []Millis
	for _, o := range j.outcomes {
		deadline := o.At + j.w.Loads[o.Load].Deadline
		switch {
		case o.got == nil || o.Later || o.Bytes != pageBytes || o.At >= s.Healed || deadline <= s.Healed || deadline > j.covered:
		case j.history.Reachable(o.Block, o.Client, s.Healed-1, s.Healed) || !j.history.Reachable(o.Block, o.Client, s.Healed, deadline):
		case o.wait == infinite:
			waits = append(waits, infinite)
		case o.At+o.wait >= s.Healed:
			waits = append(waits, o.At+o.wait-s.Healed)
		}
	}
	return summarize(waits)
}
