package explain

import (
	"slices"
	"time"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

// second is how long each sample and strain covers.
const second Millis = 1000

// timed is a figure for the time from a moment to a later one.
type timed[T any] struct {
	from, to Millis
	figure   T
}

// during lists the figures that overlap a time. The list must be in order.
func during[T any](list []timed[T], from, to Millis) []timed[T] {
	first, _ := slices.BinarySearchFunc(list, from, func(t timed[T], from Millis) int { return int(t.to - from) })
	last := first
	for last < len(list) && list[last].from <= to {
		last++
	}
	return list[first:last]
}

// lateness is how late a machine passed packets on.
type lateness struct{ mean, worst time.Duration }

// evidence is a run's journals, indexed.
type evidence struct {
	lines    map[int][]timed[record.LineStrain]
	routers  map[int][]timed[record.RouterStrain]
	shapers  map[int][]timed[lateness]      // by machine
	unread   map[int][]timed[time.Duration] // by machine: the mean wait of a datagram for its router
	doors    map[int][]record.Doors
	heralds  map[int][]int             // by block
	machine  map[int]int               // by router
	requests map[int][]record.Delivery // by fetch
}

func newEvidence(run *record.Run) *evidence {
	e := &evidence{
		lines: map[int][]timed[record.LineStrain]{}, routers: map[int][]timed[record.RouterStrain]{},
		shapers: map[int][]timed[lateness]{}, unread: map[int][]timed[time.Duration]{},
		doors: map[int][]record.Doors{}, heralds: map[int][]int{}, machine: map[int]int{}, requests: map[int][]record.Delivery{},
	}
	for _, j := range run.Journals {
		machine := j.Header.Machine
		for _, s := range j.Strains {
			e.addStrains(machine, s)
		}
		for _, s := range j.Samples {
			if p := s.Packets; p != nil && p.LatenessUS > 0 {
				late := lateness{time.Duration(p.LatenessUS/max(p.Carried, 1)) * time.Microsecond, time.Duration(p.WorstLateUS) * time.Microsecond}
				e.shapers[machine] = append(e.shapers[machine], timed[lateness]{s.At - second, s.At, late})
			}
		}
		for _, d := range j.Doors {
			e.doors[d.Router], e.machine[d.Router] = append(e.doors[d.Router], d), machine
		}
		for _, h := range j.Heralds {
			e.heralds[h.Block] = h.Routers
		}
		for _, d := range j.Deliveries {
			e.requests[d.Fetch] = append(e.requests[d.Fetch], d)
		}
	}
	return e
}

func (e *evidence) addStrains(machine int, s record.Strains) {
	from := s.At - second - s.Spread
	for _, l := range s.Lines {
		e.lines[l.Line] = append(e.lines[l.Line], timed[record.LineStrain]{from, s.At, l})
	}
	for _, r := range s.Routers {
		e.routers[r.Router] = append(e.routers[r.Router], timed[record.RouterStrain]{from, s.At, r})
	}
	e.unread[machine] = append(e.unread[machine], timed[time.Duration]{from, s.At, time.Duration(s.UnreadUS) * time.Microsecond})
}

// doorsAt returns what a router had stored at a time.
func (e *evidence) doorsAt(router int, at Millis) (doors record.Doors) {
	for i, d := range e.doors[router] {
		if i == 0 || d.At <= at+second {
			doors = d
		}
	}
	return doors
}

// arrival returns the first request that reached the holder who answered, or any holder if none did.
func (e *evidence) arrival(f workload.Fetch, answered int) (first *record.Delivery) {
	for i, d := range e.requests[f.ID] {
		if (answered < 0 || d.Router == answered) && (first == nil || d.At < first.At) {
			first = &e.requests[f.ID][i]
		}
	}
	return first
}

// efforts sums what a router did in a time.
func (e *evidence) efforts(router int, from, to Millis) (sum record.Efforts) {
	for _, s := range during(e.routers[router], from, to) {
		sum.Add(s.figure.Efforts)
	}
	return sum
}
