package analysis

// FeltLine returns the router whose line fills first if visitors crowd a leg, or Nobody if no observer is its friend and notices.
// next has the next hops to the leg's door.
func (e *Evidence) FeltLine(owner int, next []int32) int {
	narrowest := owner
	for at := owner; next[at] >= 0; at = int(next[at]) {
		if e.m.UplinkKbit[at] < e.m.UplinkKbit[narrowest] {
			narrowest = at
		}
	}
	if e.m.UplinkKbit[narrowest] >= widestKbit || !isVantage(e.m, e.observer, narrowest) {
		return Nobody
	}
	return narrowest
}

// WithFullLine is WithWidth for observers who also fill each leg, and are given its FeltLine.
func (t *Traffic) WithFullLine(kbit, felt []int) Guesses {
	return t.doubting(func(block, router int, next []int32) bool {
		return t.hasOtherWidth(kbit[block], router, next) || kbit[block] != 0 && t.e.FeltLine(router, next) != felt[block]
	})
}
