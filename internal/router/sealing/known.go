package sealing

import (
	"slices"
	"strings"

	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/sealed"
)

// An old disk asks only the friends whom it knows, and those of whom they tell it. So a page counts only at a friend
// who is known in that way: one of the router's first, or one whose own entry such a friend has stored.

func (e *Exchange) isKnown(friend sealed.Peer) bool {
	return slices.Contains(e.histories.Known, home.Key(friend))
}

// isKept reports whether an old disk would find an item.
func (e *Exchange) isKept(item sealed.Item) bool {
	return slices.ContainsFunc(e.copies.Keepers(item), e.isKnown)
}

// learnKnown brings that list up to date. It reaches the disk with the next page.
func (e *Exchange) learnKnown(items []sealed.Item) {
	var known, all []home.Key
	for _, f := range e.state.Friends {
		isEntry := func(item sealed.Item) bool {
			return item.Kind == sealed.Friend && strings.HasPrefix(item.Data, string(f.Key[:]))
		}
		if at := slices.IndexFunc(items, isEntry); e.isKnown(sealed.Peer(f.Key)) || at >= 0 && e.isKept(items[at]) {
			known = append(known, f.Key)
		}
		all = append(all, f.Key)
	}
	if e.histories.Known = known; len(known) == 0 {
		e.histories.Known = all
	}
}
