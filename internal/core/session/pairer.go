package session

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// One block's pairings get one part in pairingShare of a core, and bursts of pairingBurst. All together get twice that,
	// so a flood at one block does not hold up another, which would show that the two have one holder.
	pairingShare = 4
	pairingBurst = 200
	// A hello does without its pairing after pairingPatience, which is about a third of the round trip that it would save.
	pairingPatience = 200 * time.Millisecond
	mostPairings    = 64
)

// pairing is the sealing or opening of one capsule.
type pairing struct {
	from group
	run  func()         // beside the loop
	done func(ran bool) // once, in any case
	drop func()         // before that, if its block is no longer served

	since time.Duration
}

// pairer runs pairings one at a time. The block that has used least of its share goes first, and there the hellos whose herald, and then whose
// entry, have the fewest waiting. So a flood waits behind itself, and only its own hellos do without.
type pairer struct {
	loop    *sched.Loop
	work    sched.Work
	task    sched.Task
	waiting []*pairing // oldest first
	running *pairing
	spent   map[claim.Address]time.Duration // until when each block has had its share
	all     time.Duration                   // likewise
	cost    time.Duration                   // of one, on average
}

func (p *pairer) init(loop *sched.Loop, work sched.Work) {
	p.loop, p.work, p.task.Run, p.spent = loop, work, p.next, map[claim.Address]time.Duration{}
}

func (p *pairer) add(job *pairing) {
	job.since = p.loop.Now()
	p.waiting = append(p.waiting, job)
	if len(p.waiting) > mostPairings {
		p.take(slices.MaxFunc(p.waiting, p.byCrowd())).done(false)
	}
	p.next()
}

// byCrowd orders pairings by how many others like them wait.
func (p *pairer) byCrowd() func(a, b *pairing) int {
	count := map[group]int{}
	levels := func(from group) [3]group {
		return [3]group{{block: from.block}, {block: from.block, herald: from.herald}, from}
	}
	for _, job := range p.waiting {
		for _, level := range slices.Compact(new(levels(job.from))[:]) {
			count[level]++
		}
	}
	return func(a, b *pairing) int {
		x, y := levels(a.from), levels(b.from)
		return cmp.Or(count[x[0]]-count[y[0]], count[x[1]]-count[y[1]], count[x[2]]-count[y[2]])
	}
}

func (p *pairer) take(job *pairing) *pairing {
	p.waiting = slices.DeleteFunc(p.waiting, func(other *pairing) bool { return other == job })
	return job
}

func (p *pairer) next() {
	now := p.loop.Now()
	for len(p.waiting) > 0 && now >= p.waiting[0].since+pairingPatience {
		p.take(p.waiting[0]).done(false)
	}
	if len(p.waiting) == 0 {
		return
	}
	p.loop.By(&p.task, p.waiting[0].since+pairingPatience)
	if p.running != nil {
		return
	}
	gap := pairingShare * p.cost
	limit := now + pairingBurst*gap
	maps.DeleteFunc(p.spent, func(_ claim.Address, until time.Duration) bool { return until+pairingPatience <= now })
	due := slices.DeleteFunc(slices.Clone(p.waiting), func(job *pairing) bool { return p.spent[job.from.block] > limit })
	if len(due) == 0 || p.all > limit {
		p.loop.By(&p.task, now+max(p.cost, time.Millisecond))
		return
	}
	byCrowd := p.byCrowd()
	job := slices.MinFunc(due, func(a, b *pairing) int {
		return cmp.Or(cmp.Compare(p.spent[a.from.block], p.spent[b.from.block]), byCrowd(a, b))
	})
	p.spent[job.from.block], p.all = max(p.spent[job.from.block], now)+gap, max(p.all, now)+gap/2
	for _, later := range p.waiting { // the newest of one way goes first, so that some are in time
		if later.from == job.from {
			job = later
		}
	}
	p.take(job)
	p.running = job
	p.work(job.run, func() {
		took := p.loop.Now() - now
		p.running = nil
		job.done(true)
		p.cost += (took - p.cost) / 8
		if len(p.waiting) > 0 {
			p.loop.Wake(&p.task)
		}
	})
}

// drop gives up the hellos of some blocks.
func (p *pairer) drop(of func(claim.Address) bool) {
	for _, job := range append(slices.Clone(p.waiting), p.running) {
		if job != nil && of(job.from.block) {
			job.drop()
		}
	}
}
