package worktest

import (
	"slices"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

// Recovery is when an Ailing workload's holder recovers.
const Recovery workload.Millis = 10_000

// Ailing is a Funnel whose holder ails from time 0. It is asked for twice what its narrowed uplink carries,
// and a fifth of its whole one. No route can avoid it, so its pages must be slow until it recovers.
func Ailing(do workload.Action) *workload.Workload {
	w := Funnel()
	w.SharedUplinks, w.Duration = true, 2*Recovery
	w.Events = []workload.Event{{Do: workload.Narrow, RateKbit: 400}, {At: Recovery, Do: workload.Recover}}
	if do == workload.Stutter {
		w.Events[0] = workload.Event{Do: do, Down: 2950, Up: 50}
	}
	l := &w.Loads[0]
	l.End, l.Sizes[0].Bytes = w.Duration, 51200
	return w
}

// MedianWait covers the fetches that began between two times. One that failed took its deadline.
func MedianWait(run *record.Run, from, to workload.Millis) workload.Millis {
	var waits []workload.Millis
	fetches := run.Workload.Fetches()
	for _, got := range run.Journals[0].Fetches {
		if f := fetches[got.ID]; from <= f.At && f.At < to {
			if got.Wait == record.Never {
				got.Wait = run.Workload.Loads[0].Deadline
			}
			waits = append(waits, got.Wait)
		}
	}
	slices.Sort(waits)
	return waits[len(waits)/2]
}
