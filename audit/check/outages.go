package check

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"lanternwick.org/wick/audit/record"
)

// outages groups the losses of power that came within a second of a first one.
func (h *history) outages() (outages [][]record.Fault) {
	for _, f := range h.Faults {
		switch last := len(outages) - 1; {
		case f.Kind != record.PowerLoss:
		case last >= 0 && f.At-outages[last][0].At < time.Second:
			outages[last] = append(outages[last], f)
		default:
			outages = append(outages, []record.Fault{f})
		}
	}
	return outages
}

// printOutages shows whether each loss of power was a test at all: it must
// come soon after a claim was reported saved, and drop what was not synced.
func (h *history) printOutages(w io.Writer) {
	outages, saved := h.outages(), h.saved()
	if outages == nil {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "power lost at\trouters\tclaims saved in their last second\tthe last before the cut\tleast unsynced writing lost")
	for _, outage := range outages {
		var ages []time.Duration
		unsynced := never
		for _, f := range outage {
			unsynced = min(unsynced, f.Unsynced)
			for _, held := range saved {
				// The cut is dated a moment early, so a claim may seem to follow it.
				if age := f.At - held.End; held.Router == f.Router && -slack < age && age < time.Second {
					ages = append(ages, max(age, 0).Round(time.Millisecond))
				}
			}
		}
		last := "none"
		if ages != nil {
			last = slices.Min(ages).String()
		}
		fmt.Fprintf(table, "%.1f s\t%d\t%d\t%s\t%v\n", (outage[0].At - h.Zero).Seconds(), len(outage), len(ages), last, unsynced.Round(100*time.Millisecond))
	}
	fmt.Fprintln(table)
	_ = table.Flush()
}
