package study

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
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
		for at := draw(s.Uptime); at < w.Duration; at += draw(s.Uptime) {
			back := at + draw(s.Downtime)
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

func (p *plan) claimBefore(end workload.Millis, random *rand.Rand) {
	w := p.w
	w.Blocks, w.Events = slices.Clone(w.Blocks), slices.Clone(w.Events)
	for _, block := range p.follow {
		b := &w.Blocks[block]
		w.Events = append(w.Events, workload.Event{At: workload.Millis(random.IntN(int(end))), Do: workload.Claim, Block: block, Router: b.Holders[0]})
		b.Holders = nil
	}
	inOrder(w.Events)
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
