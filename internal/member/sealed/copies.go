package sealed

import (
	"cmp"
	"maps"
	"slices"
)

// A Peer is a friend's public key.
type Peer [32]byte

// Copies is what a router knows of the pages that its friends keep for it.
//
// It gives a friend no page until the router has fetched and stored what that friend has. So an old disk displaces nothing.
type Copies struct {
	Key    Key
	Former Key // from before a renewal, or zero

	friends map[Peer]*copyAt
}

type stage int

const (
	fetching stage = iota
	fetched
	stored
)

// copyAt is the copy at one friend.
type copyAt struct {
	stage  stage
	pages  int          // how many it has had
	holds  map[Item]int // the last of those with each item, counted from 1
	newest Nonce
	answer []Page // so far
	found  Copy
}

// A Copy is what a friend has given back, the newest first.
type Copy struct {
	Items []Item
	Marks []Mark
}

func (c *copyAt) add(nonce Nonce, items []Item) {
	c.pages, c.newest = c.pages+1, nonce
	for _, item := range items {
		c.holds[item] = c.pages
	}
	maps.DeleteFunc(c.holds, func(_ Item, page int) bool { return page <= c.pages-Pages })
}

// Ask returns the first message for a new sequence of a friend's tunnel. Either side may have another disk by then.
func (c *Copies) Ask(friend Peer) []byte {
	if c.friends == nil {
		c.friends = map[Peer]*copyAt{}
	}
	at := c.friends[friend]
	if at == nil || at.stage != stored {
		at = &copyAt{holds: map[Item]int{}}
	}
	at.stage, c.friends[friend] = fetching, at
	ask := Ask{Label: c.Key.label(friend), Newest: at.newest}
	if c.Former != (Key{}) {
		ask.Former = c.Former.label(friend)
	}
	return ask.message()
}

// Receive takes a part of a friend's answer, and ignores any other message.
func (c *Copies) Receive(friend Peer, message []byte) {
	at := c.friends[friend]
	if at == nil || at.stage != fetching {
		return
	}
	switch page := pageIn(message, keptKind); {
	case page != nil && len(at.answer) < 2*Pages:
		at.answer = append(at.answer, *page)
	case slices.Equal(message, []byte{knownKind}):
		at.stage, at.answer = fetched, nil
	case slices.Equal(message, []byte{allKind}):
		c.friends[friend] = c.read(at.answer)
	}
}

func (c *Copies) read(pages []Page) *copyAt {
	at := &copyAt{stage: fetched, holds: map[Item]int{}}
	for i := range pages {
		mark, items, ok := c.Key.open(&pages[i])
		at.add(pages[i].Nonce(), items)
		if !ok && c.Former != (Key{}) {
			mark, items, _ = c.Former.open(&pages[i])
			for j := range items {
				if items[j].EndingKey = [32]byte{}; items[j].Kind == Notice {
					items[j].Kind = PartedNotice
				}
			}
		}
		at.found = Copy{append(at.found.Items, items...), append(at.found.Marks, mark)}
	}
	slices.Reverse(at.found.Items)
	slices.Reverse(at.found.Marks)
	seen := map[Item]bool{}
	at.found.Items = slices.DeleteFunc(at.found.Items, func(item Item) (repeat bool) {
		repeat, seen[item] = seen[item], true
		return repeat
	})
	return at
}

// Fetched returns what a friend has given back, until the router has Stored that.
func (c *Copies) Fetched(friend Peer) (_ Copy, ok bool) {
	if at := c.friends[friend]; at != nil && at.stage == fetched {
		return at.found, true
	}
	return Copy{}, false
}

// Stored says that the router's disk has taken in what was Fetched.
func (c *Copies) Stored(friend Peer) {
	c.friends[friend].stage, c.friends[friend].found = stored, Copy{}
}

// Ready reports whether a friend may be given a page.
func (c *Copies) Ready(friend Peer) bool {
	at := c.friends[friend]
	return at != nil && at.stage == stored
}

// KeepOnly forgets the copies at those who are no longer friends.
func (c *Copies) KeepOnly(friends []Peer) {
	maps.DeleteFunc(c.friends, func(friend Peer, _ *copyAt) bool { return !slices.Contains(friends, friend) })
}

func (i Item) turn() int {
	if i.IsNotice() {
		return 1
	}
	return 0
}

// spread returns how many friends have each item.
func (c *Copies) spread() map[Item]int {
	spread := map[Item]int{}
	for _, at := range c.friends {
		for item := range at.holds {
			spread[item]++
		}
	}
	return spread
}

// Backlogged reports whether the items of a kind that no friend has fill more than a page, although a friend has room for all.
func (c *Copies) Backlogged(items []Item, kind Kind) bool {
	spread := c.spread()
	unsent := slices.DeleteFunc(slices.Clone(items), func(item Item) bool { return item.Kind != kind || spread[item] > 0 })
	return sizeOf(unsent) > room && sizeOf(items) <= Pages*room
}

func sizeOf(items []Item) (size int) {
	var last Item
	for _, item := range items {
		size, last = size+item.sizeAfter(last), item
	}
	return size
}

// Next returns the message with a page for a friend who is Ready. That has the items which the friend lacks or got
// longest ago, and of those first the decisions, by how few friends have them.
// An item that fits no page is never sent.
func (c *Copies) Next(friend Peer, mark Mark, items []Item, random Nonce) []byte {
	at, spread := c.friends[friend], c.spread()
	var chosen []Item
	left, last := room, Item{}
	for _, item := range slices.SortedStableFunc(slices.Values(items), func(a, b Item) int {
		return cmp.Or(cmp.Compare(at.holds[a], at.holds[b]), cmp.Compare(a.turn(), b.turn()), cmp.Compare(spread[a], spread[b]))
	}) {
		if size := item.sizeAfter(last); size <= left {
			chosen, left, last = append(chosen, item), left-size, item
		}
	}
	page := c.Key.seal(random, mark, chosen)
	at.add(random, chosen)
	return append([]byte{keepKind}, page[:]...)
}
