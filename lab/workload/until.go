package workload

import "slices"

// EndAt leaves out the events and fetches from a time on.
func (w *Workload) EndAt(end Millis) {
	if end >= w.Duration {
		return
	}
	w.Duration = end
	w.Events = slices.DeleteFunc(w.Events, func(e Event) bool { return e.At >= end })
	for i := range w.Events {
		if e := &w.Events[i]; e.Do == Flap {
			e.Count = min(e.Count, int((end-e.At)/(e.Down+e.Up)))
		}
	}
	w.Events = slices.DeleteFunc(w.Events, func(e Event) bool { return e.Do == Flap && e.Count == 0 })
	for i := range w.Loads {
		l := &w.Loads[i]
		l.End = min(l.End, end)
		l.Tail = min(l.Tail, end-l.End)
	}
	w.Loads = slices.DeleteFunc(w.Loads, func(l Load) bool { return l.End <= l.Start })
}
