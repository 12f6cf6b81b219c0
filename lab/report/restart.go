package report

import "lanternwick.org/wick/lab/record"

// Restart is what followed when all routers were started at once with their disks.
type Restart struct {
	Launched       Millis `json:"launched_ms"`
	Answered       *Waits `json:"answered"` // until each block answered a ping
	Updates        int64  `json:"updates"`
	DirectoryBytes int64  `json:"directory_bytes"`
}

func (j *judge) sumRestarts() {
	restarts := gather(j.run, func(r *record.Journal) []record.Restart { return r.Restarts })
	if restarts == nil {
		return
	}
	all := new(Restart)
	var waits []Millis
	for _, r := range restarts {
		all.Launched, all.Updates, all.DirectoryBytes = max(all.Launched, r.Launched), all.Updates+r.Updates, all.DirectoryBytes+r.DirectoryBytes
		for _, wait := range r.Answered {
			waits = append(waits, orInfinite(wait))
		}
	}
	all.Answered, j.Restart = summarize(waits), all
}
