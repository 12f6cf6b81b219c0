package run

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

const (
	// probeDeadline applies to fetches that belong to no load.
	probeDeadline workload.Millis = 10_000
	// fetchedGrace is how long after the last deadline machines wait for one that is slow or dead.
	fetchedGrace = 20 * time.Second
)

// player goes through the events and this machine's fetches in order.
type player struct {
	*machine
	state   *workload.State
	busy    map[int]chan struct{} // per router: closed when its latest event has been played
	pending sync.WaitGroup
}

func (m *machine) playTimeline(ctx context.Context) error {
	p := &player{machine: m, state: workload.NewState(m.w), busy: map[int]chan struct{}{}}
	defer m.takeStrains(ctx)()
	defer p.pending.Wait()
	p.pending.Go(func() { m.sampleUntilEnd(ctx) })
	p.pending.Go(func() { m.watchClaims(ctx) })
	steps := slices.DeleteFunc(m.w.Steps(), func(e workload.Event) bool { return e.At > m.w.Duration })
	for fetches := m.ownFetches(); len(steps)+len(fetches) > 0 && ctx.Err() == nil; {
		if len(fetches) == 0 || len(steps) > 0 && steps[0].At <= fetches[0].At {
			p.step(ctx, steps[0])
			steps = steps[1:]
		} else {
			p.fetch(ctx, fetches[0])
			fetches = fetches[1:]
		}
	}
	if p.pending.Wait(); ctx.Err() != nil {
		return ctx.Err()
	}
	_ = m.journal.Flush() // Close reports the error
	// Other machines' fetches may outlast the workload, and still need this one's routers.
	m.peers.agree(ctx, meetFetched, m.timeOf(m.lastDeadline()).Add(fetchedGrace), 0)
	m.say("the last fetch has ended after %d s; asking all routers for their claims", m.now()/1000)
	m.closeBooks(ctx)
	m.say("they have answered after %d s", m.now()/1000)
	return ctx.Err()
}

// lastDeadline is when the workload and every fetch are over.
func (m *machine) lastDeadline() workload.Millis {
	last := m.w.Duration + probeDeadline
	for _, l := range m.w.Loads {
		last = max(last, l.Stop()+l.Deadline)
	}
	return last
}

func (m *machine) ownFetches() []workload.Fetch {
	fetches := m.w.Fetches()
	if m.inquiry != nil {
		fetches = m.inquiry.Fetches(m.inquiry.blocks)
	}
	for _, probe := range m.Probes {
		probe.ID, probe.Load = len(fetches), -1
		fetches = append(fetches, probe)
	}
	fetches = slices.DeleteFunc(fetches, func(f workload.Fetch) bool { return m.routers[f.Client] == nil })
	slices.SortStableFunc(fetches, func(a, b workload.Fetch) int { return cmp.Compare(a.At, b.At) })
	return slices.Clone(fetches) // lets go of the other machines'
}

func (p *player) step(ctx context.Context, e workload.Event) {
	if sleepUntil(ctx, p.timeOf(e.At)) != nil {
		return
	}
	p.state.Apply(e)
	switch e.Do {
	case workload.Cut, workload.Restore, workload.Partition, workload.Heal, workload.FlapDown, workload.FlapUp, workload.Narrow:
		p.shaper.Follow(p.state)
		return
	case workload.Recover:
		p.shaper.Follow(p.state)
	}
	r := p.routers[e.Router]
	if r == nil {
		return
	}
	// One router's slow disk must not hold up other events, nor fetches.
	previous, played := p.busy[r.id], make(chan struct{})
	p.busy[r.id] = played
	p.pending.Go(func() {
		defer close(played)
		if previous != nil {
			<-previous
		}
		if err := r.apply(ctx, e); err != nil && ctx.Err() == nil {
			p.trouble("%v: %v", e, err)
		}
		p.pending.Go(func() { r.watchReturn(ctx, e) })
	})
}

func (p *player) fetch(ctx context.Context, f workload.Fetch) {
	deadline := probeDeadline
	if f.Load >= 0 {
		deadline = p.w.Loads[f.Load].Deadline
	}
	if !p.state.Running(f.Client) || p.state.Stutters(f.Client) || sleepUntil(ctx, p.timeOf(f.At)) != nil {
		return
	}
	p.pending.Go(func() {
		count := func(bytes int) { p.received.Add(int64(bytes)) }
		result := newReader(f, p.timeOf(f.At), p.routers[f.Client].address().String(), p.keys.host(f.Block), count).fetch(ctx, deadline.Duration())
		p.journal.Add(result)
		p.done.Add(1)
		if result.Wait == record.Never && f.Load >= 0 && p.history.Scored(f) {
			p.failed.Add(1)
		}
	})
}
