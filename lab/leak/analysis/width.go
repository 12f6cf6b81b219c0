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
	e, blocks := t.e, make([]int, len(t.samples))
	for i := range blocks {
		blocks[i] = i
	}
	return each(blocks, func(block int) int {
		return e.intersect(t.samples[block], e.ifGuest(func(s sample, who suspect) float64 {
			if kbit[block] == 0 || min(e.m.Narrowest(who.router, e.tree(s.door).Next), widestKbit) == min(kbit[block], widestKbit) {
				return e.byPadding(s, who)
			}
			return otherWidth * e.byPadding(s, who)
		})).best()
	})
}
