package sealed

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
)

// A friend has room for all items of most members. Those of an owner of hundreds of sites are shared out, so that each decision
// has one friend who goes on keeping it. Further copies, and the items that are only notices, get the room that is left.

const (
	longRoom, shortRoom = PageSize - overhead, ShortSize - overhead
	allRoom             = Pages / longEvery * (longRoom + (longEvery-1)*shortRoom)
	// renewWithin is how many pages before its displacement a decision goes ahead of new ones.
	renewWithin = 2 * longEvery
)

// A layout says which of a friend's pages are long. That friend can keep so many bytes of any items, and so many of small ones,
// since pages are seldom quite full.
type layout struct{ longEvery, room, roomForSmall int }

var (
	allLong     = layout{1, Pages * longRoom * 13 / 16, Pages * longRoom * 7 / 8}
	mostlyShort = layout{longEvery, allRoom * 3 / 4, allRoom * 7 / 8}
)

// layoutAt gives an only friend none but long pages, since nobody can share them. The pages' pace shows anyway that it gets them all.
// It goes on getting those beside later friends, or it would lose decisions that no other has.
func (c *Copies) layoutAt(friend Peer) layout {
	if at := c.friends[friend]; c.alone || at != nil && at.longRun >= longEvery {
		return allLong
	}
	return mostlyShort
}

// A need says how much one friend should have an item. The first is the greatest.
type need int

const (
	everywhere need = iota // an old disk may know only this friend
	duty                   // it is the first of those who have the decision
	homeless               // no friend has the decision
	spare                  // it has the decision too
	elsewhere              // only others have it
	keptNotice
	otherNotice
)

func (c *Copies) needOf(friend Peer, item Item) need {
	has, others, first := c.friends[friend].holds[item] > 0, false, true
	for peer, at := range c.friends {
		if peer != friend && at.sure[item] > 0 {
			others, first = true, first && bytes.Compare(friend[:], peer[:]) < 0
		}
	}
	switch {
	case item.Kind == Friend || item.Kind == Setting || item.Kind == KeysRemoved:
		return everywhere
	case item.IsNotice() && has:
		return keptNotice
	case item.IsNotice():
		return otherNotice
	case has && first:
		return duty
	case has:
		return spare
	case others:
		return elsewhere
	}
	return homeless
}

// shareOf returns the items that a friend is to have, in their order.
func (c *Copies) shareOf(friend Peer, items []Item) []Item {
	if sizeOf(items) <= c.layoutAt(friend).roomForSmall {
		return items
	}
	needs := map[need][]Item{}
	for _, item := range items {
		n := c.needOf(friend, item)
		needs[n] = append(needs[n], item)
	}
	left, chosen := c.layoutAt(friend).room, map[Item]bool{}
	for _, n := range slices.SortedFunc(maps.Keys(needs), cmp.Compare) {
		var last Item
		for _, item := range needs[n] {
			if size := item.sizeAfter(last); size <= left {
				chosen[item], left, last = true, left-size, item
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(items), func(item Item) bool { return !chosen[item] })
}

// Fit reports whether some friends have room for all the decisions that no other friend has.
func (c *Copies) Fit(friends []Peer, items []Item) bool {
	due := slices.DeleteFunc(slices.Clone(items), func(item Item) bool {
		return item.IsNotice() || slices.ContainsFunc(c.Keepers(item), func(keeper Peer) bool { return !slices.Contains(friends, keeper) })
	})
	large := slices.DeleteFunc(slices.Clone(due), func(item Item) bool { return item.size() <= shortRoom })
	longPages, room := 0, 0
	for _, friend := range friends {
		l := c.layoutAt(friend)
		longPages, room = longPages+Pages/l.longEvery, room+l.room
	}
	return len(large) <= longPages && !slices.ContainsFunc(large, func(item Item) bool { return item.size() > longRoom }) &&
		sizeOf(due) <= room
}

// PagesFor returns about how many pages some items take.
func (c *Copies) PagesFor(items []Item) int {
	if c.alone {
		return sizeOf(items) / (allLong.roomForSmall / Pages)
	}
	return sizeOf(items) / (mostlyShort.roomForSmall / Pages)
}

func sizeOf(items []Item) (size int) {
	var last Item
	for _, item := range items {
		size, last = size+item.sizeAfter(last), item
	}
	return size
}
