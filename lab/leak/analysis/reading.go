package analysis

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

const (
	// linkBlur and pathBlur are how far a flow's start may be from what the map predicts, over one link and over many.
	linkBlur = 4 * time.Millisecond
	pathBlur = 10 * time.Millisecond
	// sealing is how long a simulated reader takes to make a first hello's capsule, if that has one.
	sealing = 9 * time.Millisecond
	// raced is how many of its nearest heralds a hello is sent to at once.
	raced = 2
	// favourites is how many popular blocks are weighed even when no flow points at them.
	favourites = 20
	// overlooked is the chance that a flow takes another way than the map's, and so misses an observer.
	overlooked = 0.3
)

// Library is what observers know of the blocks that members read.
type Library struct {
	e          *Evidence
	popularity map[*subject]float64
	favourites []*subject         // the most popular first
	heralded   map[int][]*subject // by the router of a door
	demand     map[int]float64    // likewise, the popularity of all that it heralds
	total      float64
	guards     map[*subject]int
	guarded    map[int][]*subject
	starts     map[crossing][]time.Duration
}

// Library prepares to tell what friends read, given how often each block is fetched.
// It may be told the blocks' guards, which anyone with their links can find by fetching.
func (e *Evidence) Library(popularity map[claim.Address]float64, guards map[claim.Address]claim.Address) *Library {
	l := &Library{e: e, popularity: map[*subject]float64{}, heralded: map[int][]*subject{}, demand: map[int]float64{}, starts: map[crossing][]time.Duration{}}
	l.guards, l.guarded = map[*subject]int{}, map[int][]*subject{}
	for _, s := range e.allBlocks {
		if l.popularity[s] = popularity[s.address]; l.popularity[s] == 0 {
			continue
		}
		l.favourites, l.total = append(l.favourites, s), l.total+l.popularity[s]
		if guard := e.doorAt(guards[s.address]); guard != Nobody {
			l.guards[s], l.guarded[guard] = guard, append(l.guarded[guard], s)
		}
		for _, d := range s.editions {
			for _, herald := range d.heralds {
				l.heralded[herald] = append(l.heralded[herald], s)
				l.demand[herald] += l.popularity[s]
			}
		}
	}
	slices.SortStableFunc(l.favourites, func(a, b *subject) int { return cmp.Compare(l.popularity[b], l.popularity[a]) })
	l.favourites = l.favourites[:min(len(l.favourites), favourites)]
	for _, p := range e.passages {
		l.starts[p.crossing] = append(l.starts[p.crossing], p.Start)
	}
	return l
}

// Visit is a fetch that observers know a router to have begun. Being told so only helps them.
type Visit struct {
	Router int
	At     time.Duration
	Bytes  int
}

// Reading names the block of each visit in several ways. A visit that passed no friend who observes gets nil.
func (l *Library) Reading(visits []Visit) []map[string]claim.Address {
	return each(visits, func(v Visit) map[string]claim.Address {
		first, seen := l.e.firstHop(v)
		if !seen || len(l.favourites) == 0 {
			return nil
		}
		return map[string]claim.Address{
			"friend-flows":  l.likeliest(first, func(c crossing) bool { return c.friend == v.Router }),
			"friend-alone":  l.likeliest(first, func(c crossing) bool { return c.observer == first.observer }),
			"friend-pooled": l.likeliest(first, func(crossing) bool { return true }),
		}
	})
}

// firstHop finds the flow that a visit began with, if it went to an observer.
func (e *Evidence) firstHop(v Visit) (first passage, seen bool) {
	const longestLink = 300 * time.Millisecond
	least := never
	for _, p := range e.passagesBetween(v.At, v.At+longestLink) {
		if p.friend != v.Router || p.Back < int64(v.Bytes) {
			continue
		}
		link := e.m.Link(p.friend, p.observer)
		late := p.Start - v.At - link.RTT/2
		if miss := min(late.Abs(), (late - sealing).Abs()); miss < least && miss < linkBlur+link.RTT-link.MinRTT {
			first, least, seen = p, miss, true
		}
	}
	return first, seen
}

// likeliest weighs each block's popularity by how well the flows in view fit a race to its heralds.
// The race begins at the door that the first flow's leg leads to, or else at the reader.
func (l *Library) likeliest(first passage, inView func(crossing) bool) claim.Address {
	if first.block != nil {
		return first.block.address
	}
	e, source, began := l.e, first.friend, first.Start-l.e.m.Link(first.friend, first.observer).RTT/2
	if first.leg != nil {
		source, began = first.door, first.Start+e.oneWay(first.observer, first.door)
	}
	toDoor, toBlock := tally{}, map[*subject]float64{}
	candidates := slices.Clone(l.favourites)
	for _, p := range e.passagesBetween(first.Start-linkBlur, began+longestApproach) {
		if !inView(p.crossing) {
			continue
		}
		switch odds := l.odds(p, source, began); {
		case odds < 1:
		case p.block != nil && p.leg != nil:
			toBlock[p.block], candidates = max(toBlock[p.block], odds*l.total), append(candidates, p.block)
		case p.block != nil:
			toBlock[p.block], candidates = max(toBlock[p.block], odds*l.demand[p.door]), append(candidates, p.block)
		case p.leg == nil:
			toDoor[p.door], candidates = max(toDoor[p.door], odds), append(candidates, l.heralded[p.door]...)
		}
	}
	toGuard := l.byReply(first, inView)
	for _, guard := range slices.Sorted(maps.Keys(toGuard)) {
		candidates = append(candidates, l.guarded[guard]...)
	}
	best, highest := candidates[0], 0.0
	for _, s := range candidates {
		weight := l.popularity[s] + toBlock[s]
		if guard, known := l.guards[s]; known && toGuard != nil {
			weight *= overlooked*overlooked + toGuard[guard]
		}
		heralds := e.nearestHeralds(s, source, began)
		for rank, herald := range heralds {
			switch {
			case toDoor[herald] > 0:
				weight *= 1 + toDoor[herald]*math.Pow(overlooked, float64(max(0, rank+1-raced)))
			case rank < raced && toBlock[s] == 0 && e.passesView(source, herald, inView):
				weight *= overlooked
			}
		}
		if weight > highest {
			best, highest = s, weight
		}
	}
	return best.address
}

// byReply weighs each guard by whether the visit's reply can have come from it. It returns nil if that is not in view.
func (l *Library) byReply(first passage, inView func(crossing) bool) tally {
	e := l.e
	if first.leg == nil {
		return nil
	}
	// An observer that is the guard has been told the entry.
	for _, sent := range e.straight[first.Address] {
		if inView(sent.crossing) && first.Start < sent.Start && sent.Start < first.Start+first.Reply && alike(sent.Onward, first.Back) {
			return tally{sent.observer: float64(len(l.guarded))}
		}
	}
	p, seen := e.straightReply(first.Flow, inView)
	if !seen {
		return nil
	}
	odds, total := tally{}, 0.0
	for _, who := range e.suspects(p.crossing) {
		if len(l.guarded[who.router]) > 0 {
			odds[who.router], total = who.odds, total+who.odds
		}
	}
	for guard := range odds {
		odds[guard] *= float64(len(l.guarded)) / max(total, 1)
	}
	return odds
}

// odds says how much likelier a passage is if it belongs to a session that left source at some time, than by chance.
func (l *Library) odds(p passage, source int, began time.Duration) float64 {
	e := l.e
	due, detour := began-e.oneWay(p.observer, p.door), 0.0
	if p.leg == nil {
		toObserver, toDoor := e.tree(p.observer), e.tree(p.door).Metric
		due, detour = began+toObserver.RTT[source]/2, float64(toObserver.Metric[source]+toDoor[p.observer]-toDoor[source])
	} else if p.door != source {
		return 0
	}
	miss := float64(p.Start-due) / float64(pathBlur)
	chance := between(l.starts[p.crossing], p.Start-baseWindow, p.Start+baseWindow) * float64(pathBlur) / float64(baseWindow)
	return math.Exp(-detour/(2*detourScale)) / (1 + miss*miss*miss*miss) / chance
}

// passesView reports whether the map's route from a router to a door enters an observer by a link in view.
func (e *Evidence) passesView(router, door int, inView func(crossing) bool) bool {
	for next := e.tree(door).Next; next[router] >= 0; router = int(next[router]) {
		if e.observer[next[router]] && inView(crossing{router, int(next[router]), door}) {
			return true
		}
	}
	return false
}

// BySize names the block of each visit from the bytes that its first hop carried back, given the
// size of each block's page. It needs no other evidence. A visit that no friend saw gets zero.
func (l *Library) BySize(visits []Visit, pages map[claim.Address]int) []claim.Address {
	bySize := map[int]*subject{}
	for _, s := range l.e.allBlocks {
		if size := pages[s.address]; l.popularity[s] > l.popularity[bySize[size]] {
			bySize[size] = s
		}
	}
	carried := each(visits, func(v Visit) int {
		if first, seen := l.e.firstHop(v); seen {
			return int(first.Back)
		}
		return 0
	})
	// Observers can learn the protocols' overhead from fetches of their own.
	var overheads []int
	for i, v := range visits {
		if carried[i] > 0 {
			overheads = append(overheads, carried[i]-v.Bytes)
		}
	}
	slices.Sort(overheads)
	return each(carried, func(bytes int) claim.Address {
		if bytes == 0 || len(l.favourites) == 0 {
			return claim.Address{}
		}
		var best *subject
		for size := bytes - overheads[len(overheads)*9/10]; size <= bytes-overheads[0]; size++ {
			if l.popularity[bySize[size]] > l.popularity[best] {
				best = bySize[size]
			}
		}
		return cmp.Or(best, l.favourites[0]).address
	})
}
