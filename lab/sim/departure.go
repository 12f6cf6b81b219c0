package sim

import (
	"context"
	"slices"
	"time"

	"lanternwick.org/wick/lab/workload"
)

// departurePhase is how long the mesh is watched after each event. It outlasts
// every timer that could sign a beacon at once.
const departurePhase = 90 * time.Second

// Chatter is what the mesh said about a group of blocks after one event.
type Chatter struct {
	Blocks   int
	Updates  int64
	Beacons  int           // blocks that got a new one
	LastWord time.Duration // from the event to the last update, within a tenth of a second
	Routed   int           // blocks that some router has a route to afterwards
}

// Phase compares the blocks of a router that left or returned with the others.
type Phase struct {
	Event        workload.Event
	Held, Others Chatter
}

// Depart warms up a new Sim, kills a router, and later restarts it. It needs Options.CountMessages.
func (s *Sim) Depart(ctx context.Context, router int) ([]Phase, error) {
	s.RunUntil(s.Warmup)
	var phases []Phase
	for _, e := range []workload.Event{{Do: workload.Kill, Router: router}, {Do: workload.Restart, Router: router, Disk: workload.DiskKept}} {
		phase, began := Phase{Event: e}, s.Now()
		group := func(b *block) *Chatter {
			if slices.Contains(b.holders, router) {
				return &phase.Held
			}
			return &phase.Others
		}
		witness := s.routers[(router+1)%len(s.routers)].node.Table()
		beacons := map[*block]uint32{}
		for _, b := range s.byName {
			beacon, _ := witness.Beacon(b.address)
			beacons[b] = beacon.Sequence()
		}
		s.Apply(e)
		for s.Now() < began+departurePhase && ctx.Err() == nil {
			s.RunUntil(s.Now() + replayPeriod)
			for _, b := range s.byName {
				if updates := b.updates.Swap(0); updates > 0 {
					group(b).Updates += updates
					group(b).LastWord = s.Now() - began
				}
			}
		}
		for _, b := range s.byName {
			chatter := group(b)
			chatter.Blocks++
			if beacon, _ := witness.Beacon(b.address); beacon.Sequence() != beacons[b] {
				chatter.Beacons++
			}
			if slices.ContainsFunc(s.routers, func(r *Router) bool { return r.node != nil && r.node.Table().Route(b.address, nil).Hops != nil }) {
				chatter.Routed++
			}
		}
		phases = append(phases, phase)
	}
	return phases, ctx.Err()
}
