package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

// After a lone failure, outages are measured twice. Surveys of the routes see
// every router, but end at the heralds. Probes go all the way to the holder.
const (
	surveyGap workload.Millis = 100
	probeGap  workload.Millis = 3000
	// Every block is probed just before the failure too. A probe shows an outage
	// if it takes this much longer than that one did.
	probeMargin workload.Millis = 500
)

type outages struct {
	since map[int]workload.Millis // of the blocks that lack routes now
}

func (p *player) watchOutages() {
	p.outages.since = map[int]workload.Millis{}
	history := workload.NewHistory(p.Workload)
	for _, failure := range p.Workload.LoneFailures() {
		end := failure.At + workload.RepairLimit
		for at := failure.At; at <= end; at += surveyGap {
			p.At(p.Time(at), func() { p.outages.update(p, at) })
		}
		// What is still out by then has broken the promise, however long it lasts.
		p.At(p.Time(end+surveyGap), func() { p.outages.close(p) })
		p.At(p.Time(failure.At-probeGap), func() { p.probe(history, failure) })
	}
}

func (o *outages) update(p *player, at workload.Millis) {
	broken := p.survey()
	for _, block := range slices.Sorted(maps.Keys(o.since)) {
		if _, still := slices.BinarySearch(broken, block); !still {
			o.end(p, block)
		}
	}
	for _, block := range broken {
		if _, known := o.since[block]; !known {
			o.since[block] = at
		}
	}
}

func (o *outages) end(p *player, block int) {
	p.journal.Add(record.Outage{Block: block, Router: -1, From: o.since[block], To: p.millis(p.Now())})
	delete(o.since, block)
}

func (o *outages) close(p *player) {
	for _, block := range slices.Sorted(maps.Keys(o.since)) {
		o.end(p, block)
	}
}

// probe has one reader of each block fetch a byte, again and again, while the mesh heals.
func (p *player) probe(history *workload.History, failure workload.Event) {
	random := rand.New(rand.NewChaCha8(p.secret("probes", int(failure.At))))
	from, to := failure.At-probeGap, failure.At+workload.RepairLimit
	for _, block := range p.routes.blocks {
		client := random.IntN(len(p.routers))
		if !history.Reachable(block, client, max(from, 0), to) {
			continue
		}
		var usual, worst workload.Millis
		outage := record.Outage{Block: block, Router: client}
		// The first is spread out, so that a big owner is not asked for all blocks at once.
		times := []workload.Millis{from + workload.Millis(random.IntN(1000))}
		for at := failure.At; at < to; at += probeGap {
			times = append(times, at)
		}
		for i, at := range times {
			const deadline = workload.RepairLimit + 1
			p.Fetch(workload.Fetch{ID: probeID, At: at, Client: client, Block: block, Bytes: 1}, deadline.Duration(), func(result record.Fetch) {
				if wait := result.Stall; i == 0 {
					usual = wait
				} else if wait > max(worst, usual+probeMargin) {
					worst, outage.From, outage.To = wait, at, at+wait
				}
			})
		}
		p.At(min(p.Time(to+workload.RepairLimit)+time.Millisecond, p.Time(p.Workload.Duration)), func() {
			if worst > 0 {
				p.journal.Add(outage)
			}
		})
	}
}
