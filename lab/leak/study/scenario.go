package study

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/lab/friendmap"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
)

// recruits is all routers in the order in which they become observers: the
// workload's own first, and each member's together.
type recruits struct {
	routers []int
	member  []int
}

func recruit(w *workload.Workload, random *rand.Rand) recruits {
	place := random.Perm(slices.Max(w.Routers) + 1)
	for _, o := range w.Observers {
		if member := w.Routers[o]; place[member] >= 0 {
			place[member] -= len(place)
		}
	}
	r := recruits{member: w.Routers}
	for router := range w.Routers {
		r.routers = append(r.routers, router)
	}
	slices.SortStableFunc(r.routers, func(a, b int) int { return place[w.Routers[a]] - place[w.Routers[b]] })
	return r
}

// between returns a share of all routers from some point of the order on, in ascending order.
func (r recruits) between(from, share float64) []int {
	cut := func(at float64) int {
		i := min(int(math.Round(at*float64(len(r.routers)))), len(r.routers))
		for 0 < i && i < len(r.routers) && r.member[r.routers[i]] == r.member[r.routers[i-1]] {
			i++
		}
		return i
	}
	return slices.Sorted(slices.Values(r.routers[cut(from):cut(from+share)]))
}

func (s *Study) churn(w *workload.Workload, random *rand.Rand) (events []workload.Event) {
	draw := func(mean time.Duration) workload.Millis {
		return workload.ToMillis(time.Second + time.Duration(random.ExpFloat64()*float64(mean)))
	}
	for router := range w.Routers {
		if s.Uptime == 0 || slices.Contains(w.Observers, router) {
			continue
		}
		up, down := s.Uptime, s.Downtime
		if s.Sleepers > 0 && random.IntN(100) < s.Sleepers {
			up, down = s.Length/4, s.Length/4
		}
		for at := draw(up); at < w.Duration; at += draw(up) {
			back := at + draw(down)
			events = append(events, outage(router, at, back, w.Duration)...)
			at = back
		}
	}
	return inOrder(events)
}

func outage(router int, from, to, end workload.Millis) []workload.Event {
	events := []workload.Event{{At: from, Do: workload.Kill, Router: router}}
	if to < end {
		events = append(events, workload.Event{At: to, Do: workload.Restart, Router: router, Disk: workload.DiskKept})
	}
	return events
}

func inOrder(events []workload.Event) []workload.Event {
	slices.SortStableFunc(events, func(a, b workload.Event) int { return int(a.At - b.At) })
	return events
}

// ownVisitAfter is how long after claiming a block its holder looks at it.
const ownVisitAfter = 6000

func (p *plan) claimBefore(end workload.Millis, visit bool, random *rand.Rand) {
	w := p.w
	w.Blocks, w.Events = slices.Clone(w.Blocks), slices.Clone(w.Events)
	for _, block := range p.sought {
		b, at := &w.Blocks[block], workload.Millis(random.IntN(int(end)))
		w.Events = append(w.Events, workload.Event{At: at, Do: workload.Claim, Block: block, Router: b.Holders[0]})
		if visit {
			p.fetches = append(p.fetches, workload.Fetch{At: at + ownVisitAfter, Client: b.Holders[0], Block: block, Bytes: pageBytes})
		}
		b.Holders = nil
	}
	inOrder(w.Events)
}

// addFollowers gives each block a follower, and so many changes. Their files have telling sizes.
func (p *plan) addFollowers(changes int, lacking bool, from, to workload.Millis, random *rand.Rand) {
	const leastBytes, sizes = 4 << 10, 12 << 10
	w := p.w
	w.Blocks = slices.Clone(w.Blocks)
	for _, block := range p.sought {
		b := &w.Blocks[block]
		if len(b.Holders) == 0 {
			continue
		}
		follower := b.Holders[0]
		for slices.Contains(w.Observers, follower) || follower == b.Holders[0] {
			follower = random.IntN(len(w.Routers)) // it would have the link
		}
		b.Holders = []int{b.Holders[0], follower}
		followed := sim.Followed{Block: block, Lacking: lacking}
		for range changes {
			at := from + workload.Millis(random.IntN(int(to-from)+1))
			followed.Changes = append(followed.Changes, workload.Fetch{At: at, Bytes: leastBytes + random.IntN(sizes)})
		}
		slices.SortStableFunc(followed.Changes, func(a, b workload.Fetch) int { return int(a.At - b.At) })
		p.followed = append(p.followed, followed)
	}
}

// splitRest is the time that the mesh gets to settle after each split.
const splitRest = 15_000

// split cuts off each holder once, with at least one of its friends and up to so many
// routers in all. The holders take turns, in as many rounds as the run has time for.
func (p *plan) split(length workload.Millis, island int, random *rand.Rand) {
	w, m := p.w, friendmap.New(p.w, node.LinkCost)
	sides, history := make([][]int, max(1, int(w.Duration/(length+splitRest)))), workload.NewHistory(w)
	done := map[int]bool{}
	for _, block := range p.sought {
		holder := history.Claims(block)[0].Holders[0]
		if done[holder] {
			continue
		}
		side, left := &sides[len(done)%len(sides)], 2+random.IntN(max(1, island-1))
		done[holder] = true
		m.Explore(holder, func(near friendmap.Path) bool {
			if left--; left >= 0 {
				*side = append(*side, near.End)
			}
			return left > 0
		})
	}
	events := slices.Clone(w.Events)
	for round, side := range sides {
		at := 1000 + workload.Millis(round)*(length+splitRest)
		slices.Sort(side)
		events = append(events, workload.Event{At: at, Do: workload.Partition, Side: slices.Compact(side)}, workload.Event{At: at + length, Do: workload.Heal})
	}
	w.Events = inOrder(events)
}

// crash makes owners leave the observers' guards and heralds while the other half of the observers watch.
func crash(w *workload.Workload) {
	events, third := slices.Clone(w.Events), w.Duration/3
	for i, observer := range w.Observers {
		from := third * workload.Millis(1+i%2)
		events = append(events, outage(observer, from, from+third-third/10, w.Duration)...)
	}
	w.Events = inOrder(events)
}

// mint gives each observer more doors, on routers of its own that only it is a friend of.
func (p *plan) mint(each int) {
	local := workload.Direction{DelayUS: 1000, RateKbit: 1_000_000}
	w, minted := p.w, map[int][]int{}
	w.Routers, w.Links = slices.Clone(w.Routers), slices.Clone(w.Links)
	for _, observer := range w.Observers {
		for range each {
			minted[observer] = append(minted[observer], len(w.Routers))
			w.Links = append(w.Links, workload.Link{A: observer, B: len(w.Routers), AToB: local, BToA: local})
			w.Routers = append(w.Routers, w.Routers[observer])
		}
	}
	withMinted := func(observers []int) []int {
		all := slices.Clone(observers)
		for _, observer := range observers {
			all = append(all, minted[observer]...)
		}
		return all
	}
	w.Observers = withMinted(w.Observers)
	for _, coalitions := range p.coalitions {
		for i := range coalitions {
			coalitions[i] = withMinted(coalitions[i])
		}
	}
}

// trustFriends sets each router's first hops whenever it has started, before it can have drawn a guard.
func trustFriends(mesh *sim.Sim) {
	trust := func(r *sim.Router) {
		var trusted []tunnel.PeerID
		for id, friend := range r.Friends() {
			if _, observes := slices.BinarySearch(mesh.Workload.Observers, friend); !observes && len(trusted) < 2 {
				trusted = append(trusted, tunnel.PeerID(id))
			}
		}
		r.Do(func(_ time.Duration, n *node.Node) { n.SetFirstHops(trusted) })
	}
	mesh.At(time.Second, func() {
		for _, r := range mesh.Routers() {
			trust(r)
		}
	})
	for _, e := range mesh.Workload.Events {
		if e.Do == workload.Restart {
			mesh.At(mesh.Time(e.At+1), func() { trust(mesh.Router(e.Router)) })
		}
	}
}

func (p *plan) sizePages(random *rand.Rand) {
	for range p.w.Blocks {
		p.pages = append(p.pages, pageBytes/5+random.IntN(pageBytes))
	}
	for i, f := range p.visits {
		p.visits[i].Bytes = p.pages[f.Block]
	}
}

// pair gives a coalition two more sites, and has so many readers visit each once, at unrelated times.
// The widest of its routers hold and guard them.
func (p *plan) pair(coalition []int, readers int, from, to workload.Millis, random *rand.Rand) {
	const leastBytes, step, sizes = 8 << 10, 1100, 24
	w, ends := p.w, p.w.Ends()
	widest := slices.SortedStableFunc(slices.Values(coalition), func(a, b int) int { return workload.UplinkKbit(ends[b]) - workload.UplinkKbit(ends[a]) })
	p.siteHolder, p.siteGuard = widest[0], widest[1]
	visitors := slices.DeleteFunc(random.Perm(len(w.Routers)), func(r int) bool { return slices.Contains(coalition, r) })
	visitors = visitors[:min(len(visitors), readers)]
	for site := range p.pairs {
		block := len(w.Blocks)
		w.Blocks, p.follow = append(slices.Clone(w.Blocks), workload.Block{Services: 1, Holders: []int{p.siteHolder}}), append(slices.Clone(p.follow), block)
		for i, turn := range random.Perm(len(visitors)) {
			turn += site * len(visitors)
			at := from + (to-from)*workload.Millis(turn)/workload.Millis(2*len(visitors))
			p.pairs[site] = append(p.pairs[site], workload.Fetch{At: at, Client: visitors[i], Block: block, Bytes: leastBytes + turn%sizes*step})
		}
		p.fetches = append(p.fetches, p.pairs[site]...)
	}
}
