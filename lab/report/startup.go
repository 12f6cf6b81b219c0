package report

import "lanternwick.org/wick/lab/record"

// Startup says when machines reached each stage of record.Startup. One that never did counts as failed.
type Startup struct {
	Launched  *Waits `json:"launched"`
	Connected *Waits `json:"connected"`
	Routed    *Waits `json:"routed"`
	Ready     *Waits `json:"ready"`
	MemoryKiB int64  `json:"memory_kib"` // of the largest router meanwhile
}

func (j *judge) sumStartups() {
	machines := gather(j.run, func(r *record.Journal) []record.Startup { return r.Startups })
	if machines == nil {
		return
	}
	stage := func(reached func(record.Startup) Millis) *Waits {
		times := make([]Millis, len(machines))
		for i, s := range machines {
			if times[i] = reached(s); times[i] == record.Never {
				times[i] = infinite
			}
		}
		return summarize(times)
	}
	j.Startup = &Startup{
		Launched:  stage(func(s record.Startup) Millis { return s.Launched }),
		Connected: stage(func(s record.Startup) Millis { return s.Connected }),
		Routed:    stage(func(s record.Startup) Millis { return s.Routed }),
		Ready:     stage(func(s record.Startup) Millis { return s.Ready }),
	}
	for _, s := range machines {
		j.Startup.MemoryKiB = max(j.Startup.MemoryKiB, s.MemoryKiB)
	}
}
