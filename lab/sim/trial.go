package sim

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"lanternwick.org/wick/internal/claim"
	"lanternwick.org/wick/lab/hostile"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

// trialTargets is how many of the most fetched blocks are forged or flooded.
const trialTargets = 20

// Trial is how the honest members fared beside hostile routers. It counts only
// fetches that would be scored if the hostile routers were dead.
type Trial struct {
	Misdeed hostile.Misdeed
	Hostile int // routers
	Acts    int // things that they forged, changed, dropped or added

	Fetches, Failed int
	Waits           []workload.Millis // of those that succeeded, ascending
	// Misdelivered counts requests that reached a router without a genuine claim,
	// and wrong bytes. Replayed counts requests beyond those that readers sent.
	Misdelivered, Replayed int
	// Dispossessed counts pairs of an honest router and a block for which, at the
	// end, it named a claim that the owner never made, or none.
	Dispossessed int
	LongestLoop  time.Duration // among honest routers
	Updates      int64         // sent by honest routers
	Verified     uint64        // records checked by the honest router that checked the most
	Largest                    // among honest routers, at any second
}

// Wait returns the wait that this share of fetches kept within, or record.Never.
func (t *Trial) Wait(share float64) workload.Millis {
	if i := int(math.Ceil(share*float64(t.Fetches))) - 1; i >= 0 && i < len(t.Waits) {
		return t.Waits[i]
	}
	return record.Never
}

// Suspects chooses routers to be hostile. One alone is the best connected.
func Suspects(w *workload.Workload, count int, seed uint64) []int {
	order, ends := rand.New(rand.NewPCG(seed, 1)).Perm(len(w.Routers)), w.Ends()
	if count == 1 {
		slices.SortStableFunc(order, func(a, b int) int {
			return cmp.Or(len(ends[b])-len(ends[a]), workload.UplinkKbit(ends[b])-workload.UplinkKbit(ends[a]))
		})
	}
	return order[:count]
}

// Try plays the workload on a new Sim, with the suspects misbehaving from time
// 0. Only documents of the given size are fetched. It needs Options.WatchRoutes.
func (s *Sim) Try(ctx context.Context, misdeed hostile.Misdeed, suspects []int, size int) (Trial, error) {
	w, t := s.Workload, Trial{Misdeed: misdeed, Hostile: len(suspects)}
	without := *w
	var targets []claim.Address
	for _, block := range s.Followed() {
		if holders := w.Blocks[block].Holders; len(targets) < trialTargets && len(holders) > 0 && !slices.Contains(suspects, holders[0]) {
			targets = append(targets, s.Address(block))
		}
	}
	without.Events = slices.DeleteFunc(slices.Clone(w.Events), func(e workload.Event) bool {
		return e.Do == workload.Restart && slices.Contains(suspects, e.Router)
	})
	for _, r := range s.routers {
		r.requests = map[int]int{}
	}
	for _, number := range suspects {
		s.routers[number].Corrupt(misdeed, s.Warmup, targets)
		without.Events = slices.Insert(without.Events, 0, workload.Event{Do: workload.Kill, Router: number})
	}

	fetches := slices.DeleteFunc(w.Fetches(), func(f workload.Fetch) bool { return s.blocks[f.Block] == nil || f.Bytes != size })
	results, end := make([]record.Fetch, len(fetches)), w.Duration
	for i, f := range fetches {
		results[i].Router, end = -1, max(end, f.At+w.Loads[f.Load].Deadline)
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
	history := workload.NewHistory(&without)
	t.judgeFetches(s, history, fetches, results)
	t.judgeRouters(s, history)
	return t, ctx.Err()
}

func (s *Sim) honestUpdates() (total int64) {
	for _, r := range s.routers {
		if updates, _ := r.sent(); r.misconduct == nil {
			total += int64(updates)
		}
	}
	return total
}

func (t *Trial) judgeFetches(s *Sim, history *workload.History, fetches []workload.Fetch, results []record.Fetch) {
	for _, e := range s.Entries() {
		if d, ok := e.(record.Delivery); ok && !history.Genuine(d.Block, d.Router, d.At) {
			t.Misdelivered++
		}
	}
	for i, f := range fetches {
		result := results[i]
		if result.WrongBytes {
			t.Misdelivered++
		}
		if history.Scored(f) {
			t.Fetches++
			if result.Attempts > 0 && result.Wait != record.Never {
				t.Waits = append(t.Waits, result.Wait)
			}
		}
	}
	slices.Sort(t.Waits)
	t.Failed = t.Fetches - len(t.Waits)
	excess := map[int]int{}
	for _, r := range s.routers {
		for id, requests := range r.requests {
			excess[id] += requests
		}
	}
	for _, requests := range excess {
		t.Replayed += max(0, requests)
	}
}

func (t *Trial) judgeRouters(s *Sim, history *workload.History) {
	followed := s.Followed()
	genuine, end := map[claim.Claim]bool{}, s.millis(s.Now())
	for _, r := range s.running() {
		if r.misconduct != nil {
			t.Acts += r.hostile.Acts()
			continue
		}
		t.Verified = max(t.Verified, r.node.Table().Stats().Verified)
		for _, block := range followed {
			c, ok := r.node.Table().Claim(s.Address(block))
			genuine[c] = genuine[c] || ok && c.Verify(s.Network)
			if !genuine[c] && (ok || history.Reachable(block, r.Number, max(0, end-workload.AgreementLimit), end)) {
				t.Dispossessed++
			}
		}
	}
}
