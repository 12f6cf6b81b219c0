package report

import (
	"slices"

	"lanternwick.org/wick/lab/workload"
)

// Ailing divides the scored first pages by when they were asked for. None of them needs an ailing router.
type Ailing struct {
	Routers int    `json:"routers"`
	Healthy *Waits `json:"healthy"` // no router was ailing
	Onset   *Waits `json:"onset"`   // one had begun to within the time that a repair may take
	Lasting *Waits `json:"lasting"` // all that were had been for longer
}

func (j *judge) explainAiling() {
	ailments := j.w.Ailments()
	if ailments == nil {
		return
	}
	routers := map[int]bool{}
	for _, a := range ailments {
		routers[a.Router] = true
	}
	var healthy, onset, lasting []Millis
	for _, o := range j.smallFetches() {
		ails := func(a workload.Ailment) bool { return a.At <= o.At && o.At < a.Until }
		switch {
		case slices.ContainsFunc(ailments, func(a workload.Ailment) bool { return ails(a) && o.At < a.At+workload.RepairLimit }):
			onset = append(onset, o.wait)
		case slices.ContainsFunc(ailments, ails):
			lasting = append(lasting, o.wait)
		default:
			healthy = append(healthy, o.wait)
		}
	}
	j.Ailing = &Ailing{len(routers), summarize(healthy), summarize(onset), summarize(lasting)}
}
