package trial

import (
	"iter"
	"math"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

// Evidence is what was seen while a Plan was played.
type Evidence struct {
	Blocks     []int // that exist, in ascending order
	Fetches    []record.Fetch
	Deliveries []record.Delivery // every request that reached a service
	// Sent counts, by fetch, the hellos in which the reader's router sent the request.
	// It is nil where routers are seen only from outside.
	Sent map[int]int

	// Claims yields each running router with its claims on Blocks, at the time End.
	Claims  iter.Seq2[int, []claim.Claim]
	End     workload.Millis
	Network claim.Network
}

// Verdict is how the honest members fared. It counts only fetches that would be
// scored if the hostile routers were dead.
type Verdict struct {
	Fetches, Failed int
	Waits           []workload.Millis // of those that succeeded, ascending
	// Misdelivered counts requests that reached a router without a genuine claim, and wrong bytes.
	Misdelivered int
	// Replayed counts requests that one holder saw beyond those that were sent.
	Replayed int
	// Repeated counts requests that services saw beyond those that the reader's program made.
	Repeated int
	// Dispossessed counts pairs of an honest router and a block for which, at the
	// end, it named a claim that the owner never made, or none.
	Dispossessed int
}

// Stolen sums what must never happen.
func (v *Verdict) Stolen() int { return v.Misdelivered + v.Replayed + v.Dispossessed }

// Wait returns the wait that this share of fetches kept within, or record.Never.
func (v *Verdict) Wait(share float64) workload.Millis {
	if i := int(math.Ceil(share*float64(v.Fetches))) - 1; i >= 0 && i < len(v.Waits) {
		return v.Waits[i]
	}
	return record.Never
}

// Judge holds the evidence against the plan.
func (p *Plan) Judge(e Evidence) (v Verdict) {
	history, results := p.withoutSuspects(), map[int]record.Fetch{}
	for _, result := range e.Fetches {
		if results[result.ID] = result; result.WrongBytes {
			v.Misdelivered++
		}
	}
	served := map[int][]record.Delivery{}
	for _, d := range e.Deliveries {
		if served[d.Fetch] = append(served[d.Fetch], d); !history.Genuine(d.Block, d.Router, d.At) {
			v.Misdelivered++
		}
	}
	for _, f := range p.Fetches(e.Blocks) {
		result, deliveries := results[f.ID], served[f.ID]
		if slices.ContainsFunc(deliveries, func(d record.Delivery) bool { return d.Block != f.Block }) {
			v.Misdelivered++
		}
		if history.Scored(f) {
			v.Fetches++
			if result.Attempts > 0 && result.Wait != record.Never {
				v.Waits = append(v.Waits, result.Wait)
			}
		}
		v.Repeated += max(0, len(deliveries)-result.Attempts)
		replayed := p.servedAgain(deliveries, result.Attempts)
		if e.Sent != nil {
			replayed = max(replayed, beyondHellos(deliveries, e.Sent[f.ID]))
		}
		v.Replayed += replayed
	}
	slices.Sort(v.Waits)
	v.Failed, v.Dispossessed = v.Fetches-len(v.Waits), p.dispossessed(e, history)
	return v
}

// servedAgain counts the requests of one fetch that a holder, between two of its
// restarts, took beyond those that the reader's program made.
func (p *Plan) servedAgain(deliveries []record.Delivery, made int) (again int) {
	if len(deliveries) <= made {
		return 0
	}
	type process struct{ router, restarts int }
	taken := map[process]int{}
	for _, d := range deliveries {
		at := process{router: d.Router}
		for _, e := range p.Workload.Events {
			if e.Do == workload.Restart && e.Router == d.Router && e.At <= d.At {
				at.restarts++
			}
		}
		if taken[at]++; taken[at] > made {
			again++
		}
	}
	return again
}

// beyondHellos counts the requests of one fetch that a holder, whatever its
// restarts, took beyond the hellos that were sent. A raced hello may reach each holder.
func beyondHellos(deliveries []record.Delivery, hellos int) (beyond int) {
	taken := map[int]int{}
	for _, d := range deliveries {
		if taken[d.Router]++; taken[d.Router] > hellos {
			beyond++
		}
	}
	return beyond
}

func (p *Plan) dispossessed(e Evidence, history *workload.History) (count int) {
	genuine := map[claim.Claim]bool{}
	for router, claims := range e.Claims {
		if p.Hostile(router) {
			continue
		}
		for i, c := range claims {
			held := c != claim.Claim{}
			genuine[c] = genuine[c] || held && c.Verify(e.Network)
			if !genuine[c] && (held || history.Reachable(e.Blocks[i], router, max(0, e.End-workload.AgreementLimit), e.End)) {
				count++
			}
		}
	}
	return count
}
