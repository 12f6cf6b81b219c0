package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
)

// ailments are the ways in which AddAiling makes a router ail. With stop it never runs, which is the control for the others.
var ailments = map[string][]Event{
	"stutter": {stuttering},
	"narrow":  {narrowing},
	"both":    {stuttering, narrowing},
	"stop":    {{Do: Stutter, Down: maxMillis, Up: 1}},
}

var (
	stuttering = Event{Do: Stutter, Down: 1950, Up: 50} // as a machine that swaps does
	narrowing  = Event{Do: Narrow, RateKbit: 300}
)

// AddAiling has a percentage of all routers ail from a time until the end. They are drawn from those with no event of
// their own, and are the same for every ailment: stutter, narrow, both (by halves) or stop.
func (w *Workload) AddAiling(percent int, ailment string, at Millis) error {
	events := ailments[ailment]
	if events == nil {
		return fmt.Errorf("unknown ailment %q: choose stutter, narrow, both or stop", ailment)
	}
	routers := w.idleRouters(rand.New(rand.NewPCG(uint64(len(w.Links)), uint64(percent))), percent)
	if len(routers) == 0 {
		return fmt.Errorf("%d%% of %d routers is not one that is free to ail", percent, len(w.Routers))
	}
	for i, r := range routers {
		e := events[i%len(events)]
		e.At, e.Router = at, r
		w.Events = append(w.Events, e)
	}
	w.sortEvents()
	return nil
}

// Ails reports whether e leaves a router in the mesh, but makes it of little use.
func (e Event) Ails() bool { return e.Do == Stutter || e.Do == Narrow }

// An Ailment is an event that Ails, and when its router recovers. That is the end of time if it never does.
type Ailment struct {
	Event
	Until Millis
}

// Ailments lists them in order of their beginning.
func (w *Workload) Ailments() (list []Ailment) {
	latest := map[int]int{}
	for _, e := range w.Events {
		if e.Ails() {
			latest[e.Router], list = len(list), append(list, Ailment{e, math.MaxInt})
		} else if e.Do == Recover {
			list[latest[e.Router]].Until = e.At
		}
	}
	return list
}
