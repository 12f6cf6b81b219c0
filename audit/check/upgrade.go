package check

import "lanternwick.org/wick/audit/record"

// upgradeLosesNothing compares each member's stock with their first, which must itself be whole.
func upgradeLosesNothing(h *history, v *Verdict) {
	first := map[int]record.Stock{}
	for _, after := range h.Stocks {
		before, ok := first[after.Router]
		if !ok {
			first[after.Router] = after
		}
		for what, was := range before.Items {
			v.judge(was != "" && after.Items[what] == was, after.At, "router %d's %s was %q, and is %q", after.Router, what, was, after.Items[what])
		}
	}
}
