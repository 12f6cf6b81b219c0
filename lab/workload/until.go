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
		l.Lead, l.Tail = min(l.Lead, l.End-l.Start), min(l.Tail, end-l.End)
	}
	w.Loads = slices.DeleteFunc(w.Loads, func(l Load) bool { return l.End <= l.Start })
}

// ScoreUnderLoad moves into the tails every fetch whose deadline comes after all loads have stopped. The fetches stay the same.
func (w *Workload) ScoreUnderLoad() {
	var last Millis
	for _, l := range w.Loads {
		last = max(last, l.Stop())
	}
	for i, l := range w.Loads {
		end := max(l.Start+l.Lead, min(l.End, last-l.Deadline))
		w.Loads[i].End, w.Loads[i].Tail = end, l.Stop()-end
	}
}

// ScoreFrom moves into the leads every fetch that begins before a time. The fetches stay the same.
func (w *Workload) ScoreFrom(from Millis) {
	for i, l := range w.Loads {
		w.Loads[i].Lead = max(l.Lead, min(from, l.End)-l.Start)
	}
}
