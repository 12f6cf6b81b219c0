package sim

import (
	"context"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/trial"
)

// Trial is the verdict on a plan, and what only a simulator can see.
type Trial struct {
	trial.Verdict
	Acts        int           // things that hostile routers forged, changed, dropped or added
	LongestLoop time.Duration // among honest routers
	Updates     int64         // sent by honest routers
	Verified    uint64        // records checked by the honest router that checked the most
	Largest                   // among honest routers, at any second
}

// Try plays the plan on a new Sim of its workload. It needs Options.WatchRoutes.
func (s *Sim) Try(ctx context.Context, plan *trial.Plan) (t Trial, err error) {
	w, blocks := s.Workload, s.Followed()
	var targets []claim.Address
	for _, block := range plan.Targets(blocks) {
		targets = append(targets, s.Address(block))
	}
	for _, r := range s.routers {
		r.requests = map[int]int{}
	}
	for _, number := range plan.Suspects {
		s.routers[number].Corrupt(plan.Misdeed, s.Warmup, targets)
	}

	fetches := plan.Fetches(blocks)
	results, end := make([]record.Fetch, len(fetches)), w.Duration
	for i, f := range fetches {
		results[i].ID, end = f.ID, max(end, f.At+w.Loads[f.Load].Deadline)
		s.Fetch(f, w.Loads[f.Load].Deadline.Duration(), func(result record.Fetch) { results[i] = result })
	}
	s.Schedule(w.Steps())
	s.RunUntil(s.Warmup)
	t.Updates = -s.honestUpdates()
	for s.Now() <= s.Time(end) && ctx.Err() == nil {
		s.RunUntil(s.Now() + time.Second)
		t.Largest = s.Largest().or(t.Largest)
	}
	t.Updates += s.honestUpdates()
	_, t.LongestLoop = s.Loops()
	for _, r := range s.running() {
		if r.misconduct != nil {
			t.Acts += r.hostile.Acts()
		} else {
			t.Verified = max(t.Verified, r.node.Table().Stats().Verified+r.node.Directory().Stats().Verified)
		}
	}
	t.Verdict = plan.Judge(s.evidence(blocks, results))
	return t, ctx.Err()
}

func (s *Sim) honestUpdates() (total int64) {
	for _, r := range s.routers {
		if r.misconduct == nil {
			total += r.sent().updates
		}
	}
	return total
}

func (s *Sim) evidence(blocks []int, results []record.Fetch) trial.Evidence {
	e := trial.Evidence{Blocks: blocks, Fetches: results, Sent: map[int]int{}, End: s.millis(s.Now()), Network: s.Network}
	for _, entry := range s.Entries() {
		if d, ok := entry.(record.Delivery); ok {
			e.Deliveries = append(e.Deliveries, d)
		}
	}
	for _, r := range s.routers {
		for id, requests := range r.requests {
			e.Sent[id] += requests
		}
	}
	e.Claims = func(yield func(int, []claim.Claim) bool) {
		for _, r := range s.running() {
			claims := make([]claim.Claim, len(blocks))
			for i, block := range blocks {
				claims[i] = r.claimOn(s.Address(block))
			}
			if !yield(r.Number, claims) {
				return
			}
		}
	}
	return e
}
