package run

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

const (
	// restartLimit is how long blocks have to answer, and machines to meet.
	restartLimit = 2 * time.Minute
	// pingsAtOnce is for each router, which has three blocks to ping on average at Lanternwick's size.
	pingsAtOnce = 32
)

// restartAll kills every router that the workload leaves running, starts them
// all at one moment with their disks, and times the first answer of each block.
func (m *machine) restartAll(ctx context.Context) error {
	meet := func(name string) (time.Time, error) {
		at := m.peers.agree(ctx, name, time.Now().Add(restartLimit), launchLead)
		return at, sleepUntil(ctx, at)
	}
	eachLiving := func(do func(*router) error) error {
		return m.eachRouter(func(r *router) error {
			if island, _ := m.history.Island(r.id, m.w.Duration); island == workload.Nowhere {
				return nil
			}
			return do(r)
		})
	}
	if _, err := meet(meetEnded); err != nil {
		return err
	}
	m.Observed = nil // their logs are closed
	if err := eachLiving(func(r *router) error {
		r.role.Observing = nil
		return r.apply(ctx, workload.Event{Do: workload.Kill})
	}); err != nil {
		return err
	}
	launch, err := meet(meetStopped)
	if err != nil {
		return err
	}
	if err := eachLiving(func(r *router) error { return r.start(ctx) }); err != nil {
		return err
	}
	restart := record.Restart{Launched: workload.ToMillis(time.Since(launch))}
	restart.Answered = m.pingAll(ctx, launch)
	m.say("all routers restarted; this machine's pings ended after %.1f s", time.Since(launch).Seconds())
	_, err = meet(meetPinged) // others may still need our routers
	for _, r := range m.routers {
		if p := r.running(); p != nil && p.health.Load() != nil {
			c := p.health.Load().counters
			restart.Updates, restart.DirectoryBytes = restart.Updates+int64(c.Updates), restart.DirectoryBytes+int64(c.DirectoryBytes)
		}
	}
	m.journal.Add(restart)
	return err
}

// pingAll pings each block from one random router of the mainland, if that is on this machine.
func (m *machine) pingAll(ctx context.Context, launch time.Time) (answered []workload.Millis) {
	ctx, cancel := context.WithDeadline(ctx, launch.Add(restartLimit))
	defer cancel()
	var mu sync.Mutex
	var pinging sync.WaitGroup
	random, end := rand.New(rand.NewPCG(m.Seed, 2)), m.w.Duration
	turns := map[*router]chan struct{}{}
	for _, r := range m.routers {
		turns[r] = make(chan struct{}, pingsAtOnce)
	}
	var mainland []int
	for id := range m.w.Routers {
		if m.history.OnMainland(id, end, end) {
			mainland = append(mainland, id)
		}
	}
	for block := range m.w.Blocks {
		r := m.routers[mainland[random.IntN(len(mainland))]]
		if r == nil || r.role.Hostile || !m.history.Reachable(block, r.id, end-1, end) {
			continue
		}
		pinging.Go(func() {
			turns[r] <- struct{}{}
			defer func() { <-turns[r] }()
			wait := record.Never
			if r.pingUntilAnswered(ctx, block) {
				wait = workload.ToMillis(time.Since(launch))
			}
			mu.Lock()
			defer mu.Unlock()
			answered = append(answered, wait)
		})
	}
	pinging.Wait()
	return answered
}

func (r *router) pingUntilAnswered(ctx context.Context, block int) bool {
	for {
		if _, err := r.control.Ping(ctx, r.m.keys.host(block)); err == nil {
			return true
		}
		if sleepUntil(ctx, time.Now().Add(retryPause)) != nil {
			return false
		}
	}
}
