package report

import "lanternwick.org/wick/lab/record"

// Alarms counts the times that a router stopped using a link. One is false if
// the workload had done nothing to the link or its routers just before.
type Alarms struct {
	All           int   `json:"all"`
	False         int   `json:"false"`
	FalseLinks    int   `json:"false_links"`
	FalseEvery10s []int `json:"false_every_10s"`
}

func (j *judge) countAlarms() {
	if j.explainer == nil {
		return
	}
	a, links := &Alarms{FalseEvery10s: make([]int, j.w.Duration/10_000+1)}, map[int]bool{}
	for _, s := range gather(j.run, func(r *record.Journal) []record.Strains { return r.Strains }) {
		if s.At > j.w.Duration {
			continue // each machine stops its routers when it has finished
		}
		for _, line := range s.Outages {
			a.All++
			if !j.explainer.Faulted(line, s.At-1000-s.Spread, s.At) {
				a.False++
				a.FalseEvery10s[s.At/10_000]++
				links[line/2] = true
			}
		}
	}
	a.FalseLinks, j.Alarms = len(links), a
}
