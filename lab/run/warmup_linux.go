package run

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

const (
	// preparationLimit is how long machines wait for each other at least, when no start time is given.
	preparationLimit = 90 * time.Second
	// launchLead gives all machines time to hear when routers start.
	launchLead    = 500 * time.Millisecond
	readinessPoll = 250 * time.Millisecond
	progressEvery = 5 * time.Second
)

// readiness counts this machine's routers by how far they have come.
type readiness struct{ routers, connected, routed, ready, fewestRoutes, unreachable int }

func (r readiness) String() string {
	return fmt.Sprintf("of %d routers, %d have all tunnels, %d can ask for all blocks (fewest: %d) and %d have their own reachable (%d are not)",
		r.routers, r.connected, r.routed, r.fewestRoutes, r.ready, r.unreachable)
}

func (m *machine) readiness(held int) readiness {
	all := readiness{routers: len(m.routers), fewestRoutes: held}
	for _, r := range m.routers {
		h := r.process.Load().health.Load()
		if h == nil {
			all.fewestRoutes = 0
			continue
		}
		all.fewestRoutes = min(all.fewestRoutes, h.routes)
		all.unreachable += h.unreachable
		if h.friendsUp == len(m.ends[r.id]) {
			all.connected++
		}
		if h.routes >= held {
			all.routed++
		}
		if h.routes >= held && h.served == len(r.firstBlocks) {
			all.ready++
		}
	}
	return all
}

// warmUp starts all routers at once, waits until the whole mesh is ready, and sets time 0.
func (m *machine) warmUp(ctx context.Context) error {
	launch := m.Start
	if launch.IsZero() {
		launch = m.peers.agree(ctx, meetPrepared, time.Now().Add(max(preparationLimit, m.Warmup)), launchLead)
	} else if late := time.Since(launch); late > 0 {
		m.say("the start time passed %v ago; starting now", late.Round(time.Second))
	}
	if err := sleepUntil(ctx, launch); err != nil {
		return err
	}
	limit := launch.Add(m.Warmup)
	if err := m.startAll(ctx, limit); err != nil {
		return err
	}
	startup, err := m.awaitReadiness(ctx, launch, limit)
	if err != nil {
		return err
	}
	zero := m.peers.agree(ctx, meetReady, limit, max(m.Settle, launchLead))
	startup.Zero = workload.ToMillis(zero.Sub(launch))
	m.journal.Add(startup)
	m.say("time 0 is %.1f s after the routers' start", zero.Sub(launch).Seconds())
	m.zero.Store(&zero)
	if err := sleepUntil(ctx, zero.Add(-launchLead)); err != nil {
		return err
	}
	return m.eachRouter((*router).keepOldDisk)
}

// startAll starts the routers. If they have notices to load, which takes some far longer than others, their links
// stay cut until all have done so. Otherwise the first would take their island for the mesh, and draw their guards from it.
func (m *machine) startAll(ctx context.Context, limit time.Time) error {
	start := func(r *router) error { return r.start(ctx) }
	if m.w.Notices == 0 {
		return m.eachRouter(start)
	}
	m.shaper.Follow(nil)
	defer m.shaper.Follow(workload.NewState(m.w))
	if err := m.eachRouter(start); err != nil {
		return err
	}
	for _, r := range m.routers {
		for p := r.process.Load(); p.health.Load() == nil && p.ctx.Err() == nil && time.Now().Before(limit); {
			time.Sleep(readinessPoll)
		}
	}
	m.say("the routers have loaded their directories")
	return sleepUntil(ctx, m.peers.agree(ctx, meetLoaded, limit, launchLead))
}

func (m *machine) awaitReadiness(ctx context.Context, launch, limit time.Time) (record.Startup, error) {
	since := func() workload.Millis { return workload.ToMillis(time.Since(launch)) }
	startup := record.Startup{Launched: since(), Connected: record.Never, Routed: record.Never, Ready: record.Never}
	held := 0
	for _, b := range m.w.Blocks {
		held += min(len(b.Holders), 1)
	}
	for nextWord := launch.Add(progressEvery); ; {
		all := m.readiness(held)
		for milestone, count := range map[*workload.Millis]int{&startup.Connected: all.connected, &startup.Routed: all.routed, &startup.Ready: all.ready} {
			if *milestone == record.Never && count == all.routers {
				*milestone = since()
			}
		}
		largest, _ := m.memory()
		startup.MemoryKiB = max(startup.MemoryKiB, largest)
		switch {
		case startup.Ready != record.Never:
			m.say("ready after %.1f s", time.Since(launch).Seconds())
			return startup, nil
		case m.crashes.Load() > 0 && len(m.Hosts) <= 1:
			return startup, errors.New("a router ended during the warm-up")
		case time.Now().After(limit):
			m.trouble("not ready after %v: %v", m.Warmup, all)
			return startup, nil
		case time.Now().After(nextWord):
			m.say("warming up, %.0f s: %v", time.Since(launch).Seconds(), all)
			nextWord = time.Now().Add(progressEvery)
		}
		if err := sleepUntil(ctx, time.Now().Add(readinessPoll)); err != nil {
			return startup, err
		}
	}
}
