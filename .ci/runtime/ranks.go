package context

// .ci/overlay adds this file to Go's packages context and net/http. Each has a set of pointers, whose order would follow their addresses.

import (
	"cmp"
	"maps"
	"slices"
	_ "unsafe" // for the link to the runtime
)

//go:linkname playRank runtime.playRank
func playRank() uint32

func playRanked[K comparable](ranks map[K]uint32) []K {
	if len(ranks) == 0 {
		return nil
	}
	return slices.SortedFunc(maps.Keys(ranks), func(a, b K) int { return cmp.Compare(ranks[a], ranks[b]) })
}
