package analysis

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/lab/observe"
)

const (
	// A download of this size goes by one path only, and so has left the heralds out.
	smallestDownload = 70 << 10
	// A guard counts once it explains this many replies that no other does.
	leastReplies = 3
	mostGuards   = 6
)

// carrier is a flow in which an observer saw a download go towards its reader.
type carrier struct {
	crossing
	start time.Duration
	bytes int64
	onLeg bool // else it was opened along the routes, as a guard's reply to an entry is
}

// carriers lists the large flows that observers saw, by size.
func (e *Evidence) carriers() (all []carrier) {
	for _, log := range e.logs {
		for i := range log.Flows {
			f := &log.Flows[i]
			root, bytes := f.ID, f.Onward
			if f.Parent != observe.NoParent {
				root = f.Parent
			}
			if !f.Inbound {
				bytes = f.Back
			}
			if l, ok := e.legOf(log, root); ok && bytes >= smallestDownload {
				all = append(all, carrier{l.crossing, f.Start, bytes, root != f.ID})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b carrier) int { return cmp.Compare(a.bytes, b.bytes) })
	return all
}

// download is the first view of one of the observers' own downloads on the
// owner's leg, and the first on the way from a guard to the entry.
type download struct{ leg, reply *carrier }

// eachLike visits the carriers that began while one of the observers' own downloads waited, and
// had nearly its size. More is how many bytes they had beyond that.
func eachLike(own session, carriers []carrier, visit func(c *carrier, more int)) {
	if own.kind != door.OwnVisit || own.Back < smallestDownload {
		return
	}
	from := sort.Search(len(carriers), func(i int) bool { return carriers[i].bytes > own.Back-maxOverhead })
	for i := from; i < len(carriers) && carriers[i].bytes < own.Back+maxOverhead; i++ {
		if c := &carriers[i]; own.Start <= c.start && c.start <= own.Start+own.Reply {
			visit(c, int(c.bytes-own.Back))
		}
	}
}

// headers learns by how much a download's flows differ from its reader's: the differences that stand far above the rest.
func (e *Evidence) headers(carriers []carrier) tally {
	counts, total := tally{}, 0.0
	for _, s := range e.blocks {
		for _, own := range s.sessions {
			eachLike(own, carriers, func(_ *carrier, more int) { counts[more], total = counts[more]+1, total+1 })
		}
	}
	maps.DeleteFunc(counts, func(_ int, count float64) bool { return count < leastReplies+8*total/(2*maxOverhead) })
	return counts
}

func (e *Evidence) downloads(s *subject, carriers []carrier, headers tally) (all []download) {
	for _, own := range s.sessions {
		var d download
		eachLike(own, carriers, func(c *carrier, more int) {
			switch {
			case headers[more] == 0:
			case c.onLeg && !s.heraldedBy(c.door):
				if d.leg == nil || c.door == d.leg.door && e.tree(c.door).Metric[c.observer] > e.tree(c.door).Metric[d.leg.observer] {
					d.leg = c
				}
			case !c.onLeg && c.door == e.doorAt(own.Address) && (d.reply == nil || c.start < d.reply.start):
				d.reply = c
			}
		})
		if d != (download{}) {
			all = append(all, d)
		}
	}
	return all
}

// guardSeen is a door that carried a block's sessions, and the views of the leg to it, if any.
type guardSeen struct {
	door int
	legs []sample
}

// guardsOf finds the fewest guards that explain the legs and replies that were seen.
func (e *Evidence) guardsOf(legs []sample, downloads []download) (guards []guardSeen) {
	counts := map[crossing]int{}
	var replies []tally
	for _, d := range downloads {
		if d.leg != nil {
			if counts[d.leg.crossing]++; counts[d.leg.crossing] == leastReplies+len(downloads)/16 {
				legs = addSample(legs, sample{crossing: d.leg.crossing})
			}
		}
		if d.reply != nil {
			replies = append(replies, e.doorsBehind(d.reply.crossing))
		}
	}
	// A leg is taken for a guard's only if some replies may have come from its door.
	legs = slices.DeleteFunc(legs, func(s sample) bool {
		return len(replies) > 4*leastReplies && (counts[s.crossing] < leastReplies || !slices.ContainsFunc(replies, func(r tally) bool { return r[s.door] > 0.2 }))
	})
	explain := func(guard int) {
		replies = slices.DeleteFunc(replies, func(r tally) bool { return r[guard] > 0.2 })
	}
	for _, s := range legs {
		i := slices.IndexFunc(guards, func(g guardSeen) bool { return g.door == s.door })
		if i < 0 {
			i, guards = len(guards), append(guards, guardSeen{door: s.door})
			explain(s.door)
		}
		guards[i].legs = append(guards[i].legs, s)
	}
	for len(guards) < mostGuards {
		scores := tally{}
		for _, r := range replies {
			for guard, odds := range r {
				// A crossing that few doors lie behind says more.
				scores[guard] += odds * math.Log(float64(len(e.radii))/float64(len(r)))
			}
		}
		best, before := scores.best(), len(replies)
		if explain(best); before-len(replies) < leastReplies {
			break
		}
		guards = append(guards, guardSeen{door: best})
	}
	return guards
}

// doorsBehind returns the doors' routers whose flows could first meet an observer at a crossing.
func (e *Evidence) doorsBehind(c crossing) tally {
	odds, toDoor, toFriend := tally{}, e.tree(c.door).Metric, e.tree(c.friend).Metric
	for router := range e.radii {
		if detour := toFriend[router] + toDoor[c.friend] - toDoor[router]; detour <= maxDetour {
			odds[router] = math.Exp(-float64(detour) / detourScale)
		}
	}
	return odds
}

// Guards names the router that was likeliest to draw all the guards that carried each block.
// Few routers could have drawn the same four.
func (t *Traffic) Guards() Guesses {
	e, carriers := t.e, t.e.carriers()
	headers, blocks := e.headers(carriers), make([]int, len(e.blocks))
	for i := range blocks {
		blocks[i] = i
	}
	return each(blocks, func(block int) int {
		legs := slices.DeleteFunc(slices.Clone(t.samples[block]), func(s sample) bool { return s.friend == s.observer })
		guards := e.guardsOf(legs, e.downloads(e.blocks[block], carriers, headers))
		if len(guards) == 0 && len(t.guards[block]) > 0 {
			guards = []guardSeen{{door: t.guards[block][0]}}
		}
		scores := tally{}
		for _, g := range guards {
			for router, odds := range e.guestsOf(g) {
				scores[router] += odds
			}
		}
		for router := range scores {
			scores[router] += e.drawing(router, guards)
		}
		return scores.best()
	})
}

// guestsOf scores the routers whose leg to a guard would have been seen as it was, or not at all.
func (e *Evidence) guestsOf(g guardSeen) tally {
	if len(g.legs) > 0 {
		return e.intersect(g.legs, e.byPadding)
	}
	scores, t := tally{}, e.tree(g.door)
	seen := map[int32]bool{int32(g.door): e.observer[g.door]}
	for _, router := range t.Order[1:min(len(t.Order), mostGuests)] {
		if seen[router] = seen[t.Next[router]] || e.observer[router]; !seen[router] {
			scores[int(router)] = unseenOdds
		}
	}
	return scores
}

const (
	// mostGuests is how many of the routers nearest to a guard are suspected.
	mostGuests = 1500
	// unseenOdds are the log odds for a leg that crosses no observer, if none saw it.
	unseenOdds = 2
)

// drawing returns the log of a router's chance to draw some guards: all lie
// among the nearest doors or the nearest few behind one friend, and most lie behind that friend.
func (e *Evidence) drawing(router int, guards []guardSeen) float64 {
	const leastChoice, astray, otherFriend = 4, 0.001, 0.15
	total := 0.0
	for hop, doors := range e.doorsByHop(router) {
		inPool := sort.Search(len(doors), func(i int) bool { return e.tree(doors[i]).Metric[router] > e.reach[router] })
		choice := min(max(inPool, leastChoice+len(guards)-1), len(doors))
		edge := max(e.tree(doors[choice-1]).Metric[router], e.reach[router])
		chance := float64(inPool) + astray
		for _, g := range guards {
			metric := e.tree(g.door).Metric
			detour := metric[hop] + int32(e.m.Link(router, hop).Cost) - metric[router]
			beyond := max(0, metric[router]-edge-claim.MaxHeight/2)
			fit := math.Exp(-float64(2*detour+beyond)/detourScale) / float64(choice)
			if len(guards) > 1 {
				fit = max(fit, otherFriend*math.Exp(-float64(max(0, metric[router]-e.reach[router]-claim.MaxHeight))/detourScale)/leastChoice)
			}
			if g.door == hop || g.door == router {
				fit = 0 // a friend's door is not drawn
			}
			chance *= astray + fit
		}
		total += chance
	}
	return math.Log(total)
}

// doorsByHop returns the doors' routers that lie behind each of a router's friends, nearest first.
func (e *Evidence) doorsByHop(router int) map[int][]int {
	if known, ok := e.behindHops.Load(router); ok {
		return known.(map[int][]int)
	}
	byHop := map[int][]int{}
	for _, door := range slices.SortedFunc(maps.Keys(e.radii), func(a, b int) int {
		return cmp.Or(cmp.Compare(e.tree(a).Metric[router], e.tree(b).Metric[router]), a-b)
	}) {
		const enough = 64
		if hop := int(e.tree(door).Next[router]); hop >= 0 && hop != door && len(byHop[hop]) < enough {
			byHop[hop] = append(byHop[hop], door)
		}
	}
	e.behindHops.Store(router, byHop)
	return byHop
}
