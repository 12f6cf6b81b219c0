package sealed

import (
	"cmp"
	"maps"
	"math"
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
	// Ceiling goes into each page. It is a Unix time, up to which the router may take early data.
	Ceiling int64

	friends map[Peer]*copyAt
	alone   bool // the router has just one friend, up or not
}

type stage int

const (
	fetching stage = iota
	fetched
	stored
)

// copyAt is the copy at one friend.
type copyAt struct {
	stage   stage
	pages   int // how many it has been sent
	longRun int // how many of the last were long
	// holds has the last of those with each item, counted from 1, and sure the last that the friend has stored.
	holds, sure map[Item]int
	mark        Mark       // of the last that it has stored
	unanswered  []sentPage // the oldest first
	refused     bool       // the last that it has answered
	newest      Nonce
	answer      []Page // so far
	found       Copy
}

func newCopyAt() *copyAt { return &copyAt{holds: map[Item]int{}, sure: map[Item]int{}} }

type sentPage struct {
	number int
	nonce  Nonce
	mark   Mark
	items  []Item
}

// A Copy is what a friend has given back, the newest first.
type Copy struct {
	Items    []Item
	Marks    []Mark
	Ceilings map[uint64]int64 // the highest of each run

	lastIn map[Item]Mark // that of the newest page with each item
}

// Later returns the items of the pages that a disk with some marks cannot have sent.
func (c Copy) Later(marks Marks) []Item {
	return slices.DeleteFunc(slices.Clone(c.Items), func(item Item) bool { return !marks.Lacks(c.lastIn[item]) })
}

func (c *copyAt) add(nonce Nonce, size int, mark Mark, items []Item) {
	if c.longRun++; size != PageSize {
		c.longRun = 0
	}
	c.pages, c.newest = c.pages+1, nonce
	for _, item := range items {
		c.holds[item] = c.pages
	}
	displaced := func(_ Item, page int) bool { return page <= c.pages-Pages }
	maps.DeleteFunc(c.holds, displaced)
	maps.DeleteFunc(c.sure, displaced)
	c.unanswered = append(c.unanswered[max(len(c.unanswered)-Pages+1, 0):], sentPage{c.pages, nonce, mark, items})
}

// answered takes the receipt for a page. Receipts come in order, so the friend has none of the pages before it that have had none.
func (c *copyAt) answered(nonce Nonce, stored bool) {
	at := slices.IndexFunc(c.unanswered, func(page sentPage) bool { return page.nonce == nonce })
	if at < 0 {
		return
	}
	if page := c.unanswered[at]; stored {
		for _, item := range page.items {
			c.sure[item] = page.number
		}
		c.mark = page.mark
	}
	c.refused = !stored
	c.settle(at + 1)
}

// settle stops waiting for the oldest receipts. What those pages had and the friend has not stored is due again.
func (c *copyAt) settle(pages int) {
	for _, page := range c.unanswered[:pages] {
		for _, item := range page.items {
			if c.holds[item] != page.number {
				continue
			} else if c.holds[item] = c.sure[item]; c.sure[item] == 0 {
				delete(c.holds, item)
			}
		}
	}
	c.unanswered = c.unanswered[pages:]
}

// Ask returns the first message for a new sequence of a friend's tunnel. Either side may have another disk by then.
func (c *Copies) Ask(friend Peer) []byte {
	if c.friends == nil {
		c.friends = map[Peer]*copyAt{}
	}
	at := c.friends[friend]
	if at == nil || at.stage != stored {
		at = newCopyAt()
	}
	at.settle(len(at.unanswered))
	at.stage, at.refused, c.friends[friend] = fetching, false, at
	ask := Ask{Label: c.Key.label(friend), Newest: at.newest}
	if c.Former != (Key{}) {
		ask.Former = c.Former.label(friend)
	}
	return ask.message()
}

// Receive takes a part of a friend's answer or a receipt, and ignores any other message.
func (c *Copies) Receive(friend Peer, message []byte) {
	at := c.friends[friend]
	if nonce, kept, ok := readReceipt(message); ok && at != nil {
		at.answered(nonce, kept)
	}
	if at == nil || at.stage != fetching {
		return
	}
	switch page := pageIn(message, keptKind); {
	case page != nil && len(at.answer) < 2*Pages:
		at.answer = append(at.answer, page)
	case slices.Equal(message, []byte{knownKind}):
		at.stage, at.answer = fetched, nil
	case slices.Equal(message, []byte{allKind}):
		c.friends[friend] = c.read(at.answer)
	}
}

func (c *Copies) read(pages []Page) *copyAt {
	at := newCopyAt()
	at.stage, at.found = fetched, Copy{Ceilings: map[uint64]int64{}, lastIn: map[Item]Mark{}}
	for _, page := range pages {
		h, items, ok := c.Key.open(page)
		at.add(page.Nonce(), len(page), h.Mark, items)
		at.answered(page.Nonce(), true)
		if !ok && c.Former != (Key{}) {
			h, items, _ = c.Former.open(page)
			for j := range items {
				if items[j].EndingKey = [32]byte{}; items[j].Kind == Notice {
					items[j].Kind = PartedNotice
				}
			}
		}
		for _, item := range items {
			at.found.lastIn[item] = h.Mark
		}
		at.found.Items, at.found.Marks = append(at.found.Items, items...), append(at.found.Marks, h.Mark)
		at.found.Ceilings[h.Run] = max(at.found.Ceilings[h.Run], int64(h.ceiling))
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

// KeepOnly is told all the friends, and forgets the copies at others.
func (c *Copies) KeepOnly(friends []Peer) {
	c.alone = len(friends) == 1
	maps.DeleteFunc(c.friends, func(friend Peer, _ *copyAt) bool { return !slices.Contains(friends, friend) })
}

func (i Item) turn() int {
	if i.IsNotice() {
		return 1
	}
	return 0
}

// inOrder returns the items by how much a friend needs them.
func (c *Copies) inOrder(at *copyAt, items []Item) []Item {
	type rank struct{ page, turn, spread, index int }
	ranks := make([]rank, len(items))
	for i, item := range items {
		ranks[i] = rank{page: at.holds[item], turn: item.turn(), index: i}
		if page := at.holds[item]; page > 0 && page <= at.pages-Pages+renewWithin && !item.IsNotice() {
			ranks[i].page -= at.pages
		}
		for _, other := range c.friends {
			if other != at && other.holds[item] > 0 {
				ranks[i].spread++
			}
		}
	}
	slices.SortFunc(ranks, func(a, b rank) int { return cmp.Or(a.page-b.page, a.turn-b.turn, a.spread-b.spread, a.index-b.index) })
	ordered := make([]Item, len(items))
	for i, r := range ranks {
		ordered[i] = items[r.index]
	}
	return ordered
}

// Keepers returns the friends who are known to have an item on their disks.
func (c *Copies) Keepers(item Item) (friends []Peer) {
	for friend, at := range c.friends {
		if at.stage == stored && at.sure[item] > 0 {
			friends = append(friends, friend)
		}
	}
	return friends
}

// Marked reports whether a friend is known to have stored a mark, or a later one of its run.
func (c *Copies) Marked(friend Peer, mark Mark) bool {
	at := c.friends[friend]
	return c.Ready(friend) && at.mark.Run == mark.Run && at.mark.Count >= mark.Count
}

// Refuses reports whether a friend could not store the last page that it has answered.
func (c *Copies) Refuses(friend Peer) bool { return c.Ready(friend) && c.friends[friend].refused }

// Next returns the message with a page for a friend who is Ready. That has the decisions which it is about to lose, and then the items
// of its share which it lacks or got longest ago: of those first the decisions, by how few friends have them.
// Its size depends only on how many the friend has had, and on whether it is or was the only one. An item that fits no page is never sent.
func (c *Copies) Next(friend Peer, mark Mark, items []Item, random Nonce) []byte {
	at := c.friends[friend]
	var chosen []Item
	pageSize := ShortSize
	if at.pages%c.layoutAt(friend).longEvery == 0 {
		pageSize = PageSize
	}
	left, last := pageSize-overhead, Item{}
	for _, item := range c.inOrder(at, c.shareOf(friend, items)) {
		if size := item.sizeAfter(last); size <= left {
			chosen, left, last = append(chosen, item), left-size, item
		}
	}
	at.add(random, pageSize, mark, chosen)
	return append([]byte{keepKind}, c.Key.seal(pageSize, random, head{mark, uint32(min(c.Ceiling, math.MaxUint32))}, chosen)...)
}
