package friendmap

import (
	"cmp"
	"slices"
	"time"
)

// Path sums up a way from some start to End.
type Path struct {
	End, Cost, Hops int
	MinRTT, RTT     time.Duration
}

// Explore visits routers by their cheapest paths from start, nearest first. It
// goes on through a router only if visit returns true, so it suits small neighbourhoods.
func (m *Map) Explore(start int, visit func(Path) bool) {
	done := map[int]bool{}
	dearestFirst := func(a, b Path) int { return cmp.Compare(b.Cost, a.Cost) }
	for frontier := []Path{{End: start}}; len(frontier) > 0; {
		p := frontier[len(frontier)-1]
		frontier = frontier[:len(frontier)-1]
		if done[p.End] {
			continue
		}
		if done[p.End] = true; !visit(p) {
			continue
		}
		for _, l := range m.Links[p.End] {
			if !done[l.To] {
				next := Path{l.To, p.Cost + l.Back, p.Hops + 1, p.MinRTT + l.MinRTT, p.RTT + l.RTT}
				at, _ := slices.BinarySearchFunc(frontier, next, dearestFirst)
				frontier = slices.Insert(frontier, at, next)
			}
		}
	}
}

// Repriced returns the same map with other costs, which must be positive and the same both ways.
func (m *Map) Repriced(cost func(Link) int) *Map {
	other := &Map{UplinkKbit: m.UplinkKbit}
	for _, links := range m.Links {
		links = slices.Clone(links)
		for i := range links {
			links[i].Cost = cost(links[i])
			links[i].Back = links[i].Cost
			other.maxCost = max(other.maxCost, links[i].Cost)
		}
		other.Links = append(other.Links, links)
	}
	return other
}
