package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/sim/engine"
	"lanternwick.org/wick/lab/workload"
)

// After a lone failure, outages are measured in three ways. Surveys follow every
// router's routes to every door. Holders say which of their blocks have no
// tether. Probes of some blocks go all the way from a reader to the holder.
const (
	surveyGap workload.Millis = 100
	probeGap  workload.Millis = 3000
	// Every block is probed just before the failure too. A probe shows an outage
	// if it takes this much longer than that one did.
	probeMargin workload.Millis = 500
	// More probes would outweigh the workload's own fetches.
	maxProbed = 600
)

// outages holds when each one began.
type outages struct {
	doors  map[int]workload.Millis // by router
	blocks map[int]workload.Millis
}

func (p *player) watchOutages() {
	p.outages = outages{map[int]workload.Millis{}, map[int]workload.Millis{}}
	history := workload.NewHistory(p.Workload)
	for _, failure := range p.Workload.LoneFailures() {
		end := failure.At + workload.RepairLimit
		for at := failure.At; at <= end; at += surveyGap {
			p.At(p.Time(at), func() { p.noteOutages(p.survey(), p.untethered()) })
		}
		// What is still out by then has broken the promise, however long it lasts.
		p.At(p.Time(end+surveyGap), func() { p.noteOutages(nil, nil) })
		p.At(p.Time(failure.At-probeGap), func() { p.probe(history, failure) })
	}
}

// noteOutages is given all that is out now, in order.
func (p *player) noteOutages(doors, blocks []int) {
	now := p.millis(p.Now())
	track(p.outages.doors, doors, now, func(_ int, from workload.Millis) {
		p.journal.Add(record.Outage{Block: -1, Router: -1, From: from, To: now})
	})
	track(p.outages.blocks, blocks, now, func(block int, from workload.Millis) {
		p.journal.Add(record.Outage{Block: block, Router: -1, From: from, To: now})
	})
}

func track(since map[int]workload.Millis, out []int, now workload.Millis, ended func(int, workload.Millis)) {
	for _, n := range slices.Sorted(maps.Keys(since)) {
		if _, still := slices.BinarySearch(out, n); !still {
			ended(n, since[n])
			delete(since, n)
		}
	}
	for _, n := range out {
		if _, known := since[n]; !known {
			since[n] = now
		}
	}
}

// untethered returns the blocks that are served on the mainland, and that no holder there calls reachable.
func (s *Sim) untethered() (blocks []int) {
	islands := s.currentIslands()
	const served, reachable = 1, 2
	states := make([]atomic.Int32, len(s.blocks))
	engine.Each(s.Workers, len(s.routers), func(i int) {
		if r := s.routers[i]; r.node != nil && islands[i] == workload.Mainland {
			for _, h := range r.disk.holdings {
				if status := r.node.Block(h.block.address); status.Reachable {
					states[h.block.number].Or(reachable)
				} else if status.Held {
					states[h.block.number].Or(served)
				}
			}
		}
	})
	for number := range states {
		if states[number].Load() == served {
			blocks = append(blocks, number)
		}
	}
	return blocks
}

// probed returns an even share of the followed blocks.
func (s *Sim) probed() (blocks []int) {
	followed := s.Followed()
	for i := 0; i < len(followed); i += 1 + (len(followed)-1)/maxProbed {
		blocks = append(blocks, followed[i])
	}
	return blocks
}

// probe has one reader of each probed block fetch a byte, again and again, while the mesh heals.
func (p *player) probe(history *workload.History, failure workload.Event) {
	random := rand.New(rand.NewChaCha8(p.secret("probes", int(failure.At))))
	from, to := failure.At-probeGap, failure.At+workload.RepairLimit
	for _, block := range p.probed() {
		client := random.IntN(len(p.routers))
		if !history.Reachable(block, client, max(from, 0), to) {
			continue
		}
		// The first is spread out, so that a big owner is not asked for all blocks at once.
		times := []workload.Millis{from + workload.Millis(random.IntN(1000))}
		for at := failure.At; at < to; at += probeGap {
			times = append(times, at)
		}
		waits := make([]workload.Millis, len(times))
		for i, at := range times {
			const deadline = workload.RepairLimit + 1
			p.Fetch(workload.Fetch{ID: probeID, At: at, Client: client, Block: block, Bytes: pingBytes}, deadline.Duration(), func(result record.Fetch) {
				waits[i] = result.Stall
			})
		}
		p.At(min(p.Time(to+workload.RepairLimit)+time.Millisecond, p.Time(p.Workload.Duration)), func() {
			if from, to := longestOutage(times, waits); to > from {
				p.journal.Add(record.Outage{Block: block, Router: client, From: from, To: to})
			}
		})
	}
}

// longestOutage reads a block's probes, of which the first shows the usual wait and the second sets out at the
// failure. A late probe's outage may have begun just after the probe before it set out.
func longestOutage(times, waits []workload.Millis) (from, to workload.Millis) {
	since := times[1]
	for i, at := range times[1:] {
		if wait := waits[i+1]; wait > waits[0]+probeMargin && at+wait-since > to-from {
			from, to = since, at+wait
		}
		since = at
	}
	return from, to
}
