package main

import (
	"slices"
	"time"
)

// leaks are the shares of owners that the best possible guess names, given one
// first leg and the door that it leads to.
type leaks struct {
	Flows  float64 // only observers that are the guard learn which leg is whose block's
	Volume float64 // observers fetch, and see which of their links the leg crosses
	Timing float64 // they also time the owner's replies
}

// resolution is how finely observers can time a reply through link jitter.
const resolution = 4 * time.Millisecond

// leaks is exact for the model. Owners whose legs give the same view form a
// class; the best guess names the class's likeliest member.
func (x *mesh) leaks() leaks {
	observer := make([]bool, x.m.Routers())
	for _, o := range x.w.Observers {
		observer[o] = true
	}
	var l leaks
	owners := float64(x.m.Routers() - len(x.w.Observers))
	for i, door := range x.doors {
		t, pad := x.tree(door), x.pad(door)
		// A class is known by the last router before the first observer on the leg.
		class := make([]int32, x.m.Routers())
		views := map[int32][]float32{} // by class and round trip: the greatest chance
		for _, r := range t.Order {
			if class[r] = r; t.Next[r] >= 0 && !observer[t.Next[r]] {
				class[r] = class[t.Next[r]]
			}
			if observer[r] {
				continue
			}
			step := int((max(t.RTT[r], pad) - max(t.RTT[class[r]], pad)) / resolution)
			view := views[class[r]]
			view = append(view, make([]float32, max(0, step+1-len(view)))...)
			view[step] = max(view[step], x.chance[i][r])
			views[class[r]] = view
		}
		blur := max(1, x.WaitMillis*int(time.Millisecond)/int(resolution))
		for _, view := range views {
			named := float64(slices.Max(view)) / owners
			l.Volume += named
			if observer[door] {
				l.Flows += named
			}
			for seen := range len(view) + blur - 1 {
				l.Timing += float64(slices.Max(view[max(0, seen-blur+1):min(seen+1, len(view))])) / float64(blur) / owners
			}
		}
	}
	return l
}
