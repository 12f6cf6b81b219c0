package explain

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/lab/friendmap"
	"lanternwick.org/wick/lab/workload"
)

// outage is a time in which a link did not work both ways, and the event that began it.
type outage struct {
	from, to Millis
	cause    workload.Event
}

// routes finds the cheapest paths at any moment of a workload. It is safe for concurrent use.
type routes struct {
	w        *workload.Workload
	ends     [][]workload.End
	mesh     *friendmap.Map             // its links are in the order of ends
	outages  [][]outage                 // by link
	ailments map[int][]workload.Ailment // by router; paths are assumed to cross those that ail
	// metrics gives, for each destination, every router's distance to it while all links work.
	metrics []func() []int32
}

func newRoutes(w *workload.Workload, tolls []int) *routes {
	r := &routes{w: w, ends: w.Ends(), mesh: friendmap.New(w, node.LinkCost), outages: make([][]outage, len(w.Links))}
	r.mesh.Levy(tolls)
	for root := range w.Routers {
		r.metrics = append(r.metrics, sync.OnceValue(func() []int32 { return r.mesh.Tree(root).Metric }))
	}
	r.ailments = map[int][]workload.Ailment{}
	for _, a := range w.Ailments() {
		r.ailments[a.Router] = append(r.ailments[a.Router], a)
	}
	state := workload.NewState(w)
	for _, e := range w.Steps() {
		if !state.Apply(e) {
			continue
		}
		for _, link := range r.touched(e) {
			l := w.Links[link]
			works := state.Running(l.A) && state.Running(l.B) && state.Passes(link, l.A) && state.Passes(link, l.B)
			if worked := r.works(link, e.At); worked && !works {
				r.outages[link] = append(r.outages[link], outage{e.At, math.MaxInt, e})
			} else if works && !worked {
				r.outages[link][len(r.outages[link])-1].to = e.At
			}
		}
	}
	return r
}

func (r *routes) touched(e workload.Event) (links []int) {
	switch e.Do {
	case workload.Cut, workload.Restore:
		return []int{e.Link}
	case workload.Partition, workload.Heal:
		for link := range r.w.Links {
			links = append(links, link)
		}
	default:
		for _, end := range r.ends[e.Router] {
			links = append(links, end.Link)
		}
	}
	return links
}

// outage returns a link's last outage that overlaps a time, or nil.
func (r *routes) outage(link int, from, to Millis) *outage {
	for i, o := range slices.Backward(r.outages[link]) {
		if o.from <= to && o.to > from {
			return &r.outages[link][i]
		}
	}
	return nil
}

// ailing returns the ailments at a link's ends that overlap a time.
func (r *routes) ailing(link int, from, to Millis) []workload.Ailment {
	l := r.w.Links[link]
	return slices.DeleteFunc(slices.Concat(r.ailments[l.A], r.ailments[l.B]), func(a workload.Ailment) bool { return a.At > to || a.Until <= from })
}

func (r *routes) works(link int, at Millis) bool { return r.outage(link, at, at) == nil }

// path returns the lines of the cheapest working path, or none. It starts by firstHop, if that is a friend who is up.
func (r *routes) path(from, firstHop, to int, at Millis) []int {
	if slot := r.mesh.Slot(from, firstHop); slot >= 0 && from != to && r.works(r.ends[from][slot].Link, at) {
		return append([]int{r.w.LineFrom(r.ends[from][slot].Link, from)}, r.search(firstHop, to, at)...)
	}
	return r.search(from, to, at)
}

// search is A*, guided by the distances in the whole mesh.
func (r *routes) search(from, to int, at Millis) (lines []int) {
	type step struct{ router, by, cost int }
	left := r.metrics[to]()
	dearestFirst := func(a, b step) int {
		return cmp.Or(cmp.Compare(b.cost+int(left[b.router]), a.cost+int(left[a.router])), cmp.Compare(a.cost, b.cost))
	}
	reachedBy := map[int]int{}
	for frontier := []step{{from, -1, 0}}; len(frontier) > 0; {
		s := frontier[len(frontier)-1]
		frontier = frontier[:len(frontier)-1]
		if _, done := reachedBy[s.router]; done {
			continue
		}
		if reachedBy[s.router] = s.by; s.router == to {
			for router := to; router != from; router, _, _ = r.w.Line(reachedBy[router]) {
				lines = append(lines, reachedBy[router])
			}
			slices.Reverse(lines)
			return lines
		}
		for slot, end := range r.ends[s.router] {
			if _, done := reachedBy[end.Friend]; !done && r.works(end.Link, at) {
				next := step{end.Friend, r.w.LineFrom(end.Link, s.router), s.cost + r.mesh.Links[s.router][slot].Cost}
				place, _ := slices.BinarySearchFunc(frontier, next, dearestFirst)
				frontier = slices.Insert(frontier, place, next)
			}
		}
	}
	return nil
}

// reversed returns the same path in the other direction.
func reversed(lines []int) (back []int) {
	for _, line := range slices.Backward(lines) {
		back = append(back, line^1)
	}
	return back
}
