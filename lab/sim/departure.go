package sim

import (
	"context"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/lab/workload"
)

// departurePhase is how long the mesh is watched after each event.
const departurePhase = 90 * time.Second

// Chatter is what routing said about a group of doors after one event.
type Chatter struct {
	Doors    int
	Updates  int64
	LastWord time.Duration // from the event to the last update, within a tenth of a second
	Routed   int           // doors that some router has a route to afterwards
}

// Phase is what a router's death or return caused.
type Phase struct {
	Event       workload.Event
	Own, Others Chatter // about its door, if that was open, and about the others
	// Beacons counts the blocks that got a new one.
	Beacons        int
	DirectoryBytes int64
}

// OpenDoors returns the running routers whose doors are open.
func (s *Sim) OpenDoors() []*Router {
	return slices.DeleteFunc(s.running(), func(r *Router) bool { return !r.node.Door().Open() })
}

// Depart warms up a new Sim, kills a router, and later restarts it. It needs Options.CountMessages.
func (s *Sim) Depart(ctx context.Context, router int) ([]Phase, error) {
	s.RunUntil(s.Warmup)
	var phases []Phase
	doors := s.OpenDoors()
	for _, e := range []workload.Event{{Do: workload.Kill, Router: router}, {Do: workload.Restart, Router: router, Disk: workload.DiskKept}} {
		phases = append(phases, s.follow(ctx, e, doors))
	}
	return phases, ctx.Err()
}

func (s *Sim) follow(ctx context.Context, e workload.Event, doors []*Router) Phase {
	phase, began := Phase{Event: e, DirectoryBytes: -s.count().directoryBytes}, s.Now()
	group := func(r *Router) *Chatter {
		if r.Number == e.Router {
			return &phase.Own
		}
		return &phase.Others
	}
	witness, sequences := s.routers[(e.Router+1)%len(s.routers)].node.Directory(), map[claim.Address]uint32{}
	for a := range s.byName {
		name, _ := witness.Name(a)
		sequences[a] = name.Sequence()
	}
	s.Apply(e)
	for s.Now() < began+departurePhase && ctx.Err() == nil {
		s.RunUntil(s.Now() + replayPeriod)
		for _, r := range s.routers {
			if updates := r.doorUpdates.Swap(0); updates > 0 {
				group(r).Updates += updates
				group(r).LastWord = s.Now() - began
			}
		}
	}
	phase.DirectoryBytes += s.count().directoryBytes
	for a, sequence := range sequences {
		if name, _ := witness.Name(a); name.Sequence() != sequence {
			phase.Beacons++
		}
	}
	running := s.running()
	for _, d := range doors {
		group(d).Doors++
		if slices.ContainsFunc(running, func(r *Router) bool { return r.node.Table().Route(d.door, nil).Hops != nil }) {
			group(d).Routed++
		}
	}
	return phase
}
