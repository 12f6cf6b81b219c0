package main

import (
	"slices"
	"time"
)

// leaks are the shares of routers that the best possible guess names, given one
// of their legs and the door that it leads to.
type leaks struct {
	Door   float64 // only observers that are the door know the leg
	Volume float64 // observers cause traffic, and see which of their links the leg crosses
	Timing float64 // they also time the router's answers
}

// resolution is how finely observers can time an answer through link jitter.
const resolution = 4 * time.Millisecond

// leaks is exact for the model. Routers whose legs give the same view form a
// class; the best guess names the class's likeliest member.
func (x *mesh) leaks(of legs) (l leaks) {
	observer := make([]bool, x.m.Routers())
	for _, o := range x.w.Observers {
		observer[o] = true
	}
	others, blur := float64(x.m.Routers()-len(x.w.Observers)), max(1, of.WaitMS*int(time.Millisecond)/int(resolution))
	for door, t := range x.trees {
		// A class is known by the last router before the first observer on the leg.
		class := make([]int32, x.m.Routers())
		views := map[int32][]float32{} // by class and round trip: the greatest chance
		for _, r := range t.Order {
			if class[r] = r; t.Next[r] >= 0 && !observer[t.Next[r]] {
				class[r] = class[t.Next[r]]
			}
			if observer[r] || of.chance[door][r] == 0 {
				continue
			}
			step := int((max(t.RTT[r], of.radius[door]) - max(t.RTT[class[r]], of.radius[door])) / resolution)
			view := views[class[r]]
			view = append(view, make([]float32, max(0, step+1-len(view)))...)
			view[step] = max(view[step], of.chance[door][r])
			views[class[r]] = view
		}
		for _, view := range views {
			named := float64(slices.Max(view)) / others
			l.Volume += named
			if observer[x.doors[door]] {
				l.Door += named
			}
			for seen := range len(view) + blur - 1 {
				l.Timing += float64(slices.Max(view[max(0, seen-blur+1):min(seen+1, len(view))])) / float64(blur) / others
			}
		}
	}
	return l
}
