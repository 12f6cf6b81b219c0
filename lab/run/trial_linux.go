package run

import (
	"context"
	"encoding/binary"
	"maps"
	"os"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/lab/hostile"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/report"
	"lanternwick.org/wick/lab/trial"
	"lanternwick.org/wick/lab/workload"
)

// inquiry gathers, in a run with hostile routers, what the journal does not hold.
type inquiry struct {
	*trial.Plan
	blocks  []int                 // all of them
	calm    []bool                // by link: both ends are honest, and no event touches it or them
	claims  map[int][]claim.Claim // by router, at the end
	mu      sync.Mutex
	figures Trial
}

// Try plays the plan on this machine alone, and leaves its journal in Out.
func Try(ctx context.Context, options Options, plan *trial.Plan) (Trial, error) {
	options.Workload = plan.Workload
	m := newMachine(options)
	q := newInquiry(plan)
	m.inquiry = q
	if err := m.run(ctx); err != nil {
		return Trial{}, err
	}
	records, err := record.Read(m.Out)
	if err != nil {
		return Trial{}, err
	}
	t, journal, r := q.figures, records.Journals[0], report.Build(records)
	t.Verdict = plan.Judge(trial.Evidence{
		Blocks: q.blocks, Fetches: journal.Fetches, Deliveries: journal.Deliveries,
		Claims: maps.All(q.claims), End: m.w.Duration, Network: m.keys.network,
	})
	for _, sample := range journal.Samples {
		busiest := sample.Load.BusiestCPU.Duration().Seconds() / sampleEvery.Duration().Seconds()
		t.Updates, t.MemoryKiB = t.Updates+*sample.Updates, max(t.MemoryKiB, *sample.MemoryKiB)
		t.MeanCPU, t.PeakCPU = t.MeanCPU+busiest/float64(len(journal.Samples)), max(t.PeakCPU, busiest)
	}
	if t.Trouble = r.Trouble; r.HostCPU != nil {
		t.HostCPU, t.Saturated = *r.HostCPU, *r.Saturated
	}
	return t, nil
}

func newInquiry(plan *trial.Plan) *inquiry {
	w := plan.Workload
	q := &inquiry{Plan: plan, claims: map[int][]claim.Claim{}}
	for block := range w.Blocks {
		q.blocks = append(q.blocks, block)
	}
	for _, l := range w.Links {
		q.calm = append(q.calm, !plan.Hostile(l.A) && !plan.Hostile(l.B))
	}
	state := workload.NewState(w)
	for _, e := range w.Steps() {
		state.Apply(e)
		for i, l := range w.Links {
			q.calm[i] = q.calm[i] && state.Running(l.A) && state.Running(l.B) && state.Passes(i, l.A) && state.Passes(i, l.B)
		}
	}
	return q
}

func (r *router) hostile() bool { return r.m.inquiry != nil && r.m.inquiry.Hostile(r.id) }

// misconduct is the part of a role that makes a router hostile.
type misconduct struct {
	Misdeed hostile.Misdeed
	Targets []claim.Address
	From    time.Time // zero until time 0 is known
}

func (r *router) misconduct() *misconduct {
	q := r.m.inquiry
	c := &misconduct{Misdeed: q.Misdeed}
	for _, block := range q.Targets(q.blocks) {
		c.Targets = append(c.Targets, r.m.keys.addresses[block])
	}
	if zero := r.m.zero.Load(); zero != nil {
		c.From = *zero
	}
	return c
}

// turnHostile tells a suspect when to begin.
func (r *router) turnHostile(ctx context.Context) error {
	if !r.hostile() {
		return nil
	}
	q := r.m.inquiry
	if r.role.Misconduct = r.misconduct(); q.Misdeed == hostile.Forge {
		for _, block := range q.Targets(q.blocks) {
			if err := r.forge(ctx, block); err != nil {
				return err
			}
		}
	}
	return r.writeRole()
}

// note takes in an honest router's status, given the one before it.
func (q *inquiry) note(r *router, before, status control.Status) {
	if r.hostile() || r.m.now() < 0 {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	t := &q.figures
	t.Claims, t.Doors = max(t.Claims, status.Claims), max(t.Doors, status.Doors)
	for i, was := range before.Friends {
		is := status.Friends[i]
		if q.calm[r.m.ends[r.id][i].Link] && was.Up && (!is.Up || is.SinceSeconds < was.SinceSeconds) {
			t.TunnelDrops++
		}
	}
}

// conclude asks the honest routers for their claims, and the hostile ones what they did.
func (q *inquiry) conclude(ctx context.Context, m *machine) {
	m.askAll(ctx, m.w.Duration, q.blocks, func(router int, claims []claim.Claim) { q.claims[router] = claims })
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, id := range q.Suspects {
		if count, _ := os.ReadFile(actsPath(m.routers[id].dir)); len(count) == 8 {
			q.figures.Acts += int(binary.BigEndian.Uint64(count))
		}
	}
}

// actsPath is where a hostile router keeps the count of its acts.
func actsPath(dir string) string { return dir + ".acts" }
