package leak

import (
	"slices"

	"lanternwick.org/wick/lab/leak/analysis"
)

// pairing scores the guesses at who serves a block together, for the blocks that have two honest holders.
func (t *truth) pairing(talks analysis.Talks, into map[string][]trial) {
	pairs, blind := talks.Pairs(), 1/float64(t.friends+t.strangers)
	for _, h := range t.holders {
		if len(h) != 2 || t.colludes[h[1]] {
			continue
		}
		// Any of the observers' guesses counts, although they cannot say which is right.
		found := slices.Contains(pairs, [2]int{h[0], h[1]}) || slices.Contains(pairs, [2]int{h[1], h[0]})
		into["holders-both"] = append(into["holders-both"], trial{h[0], found, 2 * float64(len(pairs)) * blind * blind})
		for told, holder := range h {
			into["holders-told-one"] = append(into["holders-told-one"], trial{h[0], talks.PartnerOf(holder) == h[1-told], blind})
		}
	}
}
