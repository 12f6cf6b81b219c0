package analysis

const (
	// Downloads cannot tell apart legs that are wider than widestKbit, since the rest of the path is seldom as wide.
	widestKbit = 100_000
	// otherWidth is the odds of a suspect whose leg should have another width. It may not follow the map.
	otherWidth = 0.05
)

// WithWidth names owners as the padded clock does, and doubts those whose legs would not have the width that visitors
// measured. It is given that in kbit/s for each block, or 0.
func (t *Traffic) WithWidth(kbit []int) Guesses {
	return t.doubting(func(block, router int, next []int32) bool { return t.hasOtherWidth(kbit[block], router, next) })
}

func (t *Traffic) hasOtherWidth(kbit, router int, next []int32) bool {
	return kbit != 0 && min(t.e.m.Narrowest(router, next), widestKbit) != min(kbit, widestKbit)
}

// doubting names owners as the padded clock does, and doubts each router whose leg, by the next hops to the door, would not fit.
func (t *Traffic) doubting(misfits func(block, router int, next []int32) bool) Guesses {
	e, blocks := t.e, make([]int, len(t.samples))
	for i := range blocks {
		blocks[i] = i
	}
	return each(blocks, func(block int) int {
		return e.intersect(t.samples[block], e.ifGuest(func(s sample, who suspect) float64 {
			if misfits(block, who.router, e.tree(s.door).Next) {
				return otherWidth * e.byPadding(s, who)
			}
			return e.byPadding(s, who)
		})).best()
	})
}
