package directory

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/sched"
)

// change is what a record does to the directory. Each kind has its own ration,
// so that a flood of one delays no other.
type change uint8

const (
	newBlock change = iota
	newClaim
	newBeacon
	// paidClaim is a second ration for new claims, by the work that was done for each. A flooder's blocks
	// can be older than a member's, but it must pay for every claim of its flood, and the member for one.
	paidClaim
	acknowledgement // only a kind of news: a claim has become durable
)

func changeFrom(e *entry, known bool, to *Name) change {
	switch {
	case !known:
		return newBlock
	case to.compareClaim(&e.name) != 0:
		return newClaim
	default:
		return newBeacon
	}
}

// ration limits how fast one kind of change is installed, and in a flood takes
// the records of most merit first. Merit decides only when a record gets in and
// never whether, so routers that judge differently still agree in the end.
type ration struct {
	budget  sched.Budget
	waiting []candidate // best first
	// The latest that were installed, from which prices are estimated.
	sales [32]sale
	sold  int
}

type candidate struct {
	*offer
	merit int
}

type rations struct {
	of [acknowledgement]ration
	// common is how many blocks most friends have said that they know. Their own rations let those in.
	common int
}

type sale struct {
	at    time.Duration
	merit int
}

// stamp is a coarse time that wraps after six days. Zero is before the start.
type stamp uint16

const stampTick = 8 * time.Second

func stampAt(now time.Duration) stamp { return max(stamp(now/stampTick), 1) }

func (s stamp) age(now time.Duration) int {
	if s == 0 {
		return math.MaxUint16
	}
	return int(stampAt(now) - s)
}

// A block saves up its age, to longestRest, and a new claim spends claimCost of that. So a block that
// is seldom rekeyed keeps its place before those of a minter, however lately its last claim came.
const (
	longestRest = int(24 * time.Hour / stampTick)
	claimCost   = longestRest / 4
)

// spend returns the stamp that a block has after a new claim.
func (s stamp) spend(now time.Duration) stamp {
	return max(stampAt(now)-stamp(max(min(s.age(now), longestRest)-claimCost, 0)), 1)
}

// weigh returns the kind of change that a name would be, and its merit. A new
// block has the merit of its work. A known one has that of the time for which
// it has been left alone, which a flooder's blocks have not.
func (d *Directory) weigh(name *Name) (kind change, merit int) {
	e, known := d.index.find(name.Block())
	switch kind = changeFrom(&e, known, name); kind {
	case newClaim:
		return kind, e.claimed.age(d.loop.Now())
	case newBeacon:
		return kind, e.announced.age(d.loop.Now())
	default:
		return kind, name.work()
	}
}

func (d *Directory) rateOf(kind change) rate {
	if kind == newBlock {
		return rate{blockRate.gap * time.Duration(d.Len()) / freeBlocks, blockRate.burst}
	}
	return changeRate
}

// rationed reports whether a change from f has to take its turn. A router that
// is catching up needs every better claim, and every block too, as any may be a notice,
// until it has all those of one friend that has caught up, and as many as most have.
func (d *Directory) rationed(f *friend, kind change) bool {
	if kind == newBlock {
		return d.Len() >= freeBlocks && (f == &d.door || d.catchUp.informed && d.Len() >= d.rations.common)
	}
	return f == &d.door || d.catchUp.done()
}

func (d *Directory) countCommon() {
	var counts []int
	for f := range d.each {
		counts = append(counts, f.standing.blocks)
	}
	counts = append(counts, 0) // so that half of them are too few
	slices.Sort(counts)
	d.rations.common = counts[len(counts)/2]
}

// lanes yields the rations in which a change may wait, with its merit in each.
func (d *Directory) lanes(name *Name) iter.Seq2[*ration, int] {
	return func(yield func(*ration, int) bool) {
		kind, merit := d.weigh(name)
		if yield(&d.rations.of[kind], merit) && kind == newClaim && name.dedicated() {
			yield(&d.rations.of[paidClaim], name.work())
		}
	}
}

// hasRoom reports whether a record is worth fetching now. If not, we come back for it.
func (d *Directory) hasRoom(f *friend, name *Name) bool {
	if kind, _ := d.weigh(name); !d.rationed(f, kind) {
		return true
	}
	for r, merit := range d.lanes(name) {
		if len(r.waiting) < maxWaiting || merit > r.waiting[maxWaiting-1].merit {
			return true
		}
	}
	d.revisit(f)
	return false
}

// admit installs a verified record, or has it wait.
func (d *Directory) admit(o *offer) {
	if kind, _ := d.weigh(&o.name); !d.rationed(o.from, kind) {
		d.install(o)
		return
	}
	o.from.count(o, -1)
	o.state = waiting
	for r, merit := range d.lanes(&o.name) {
		i, _ := slices.BinarySearchFunc(r.waiting, merit, func(c candidate, merit int) int {
			return cmp.Or(cmp.Compare(merit, c.merit), -1) // after its equals
		})
		r.waiting = slices.Insert(r.waiting, i, candidate{o, merit})
	}
	for i := range d.rations.of {
		d.trim(&d.rations.of[i])
	}
}

// trim takes the worst out of a ration that is too full, and turns it away unless it waits in another.
func (d *Directory) trim(r *ration) {
	if len(r.waiting) <= maxWaiting {
		return
	}
	last := r.waiting[maxWaiting].offer
	r.waiting = slices.Delete(r.waiting, maxWaiting, maxWaiting+1)
	for i := range d.rations.of {
		if slices.ContainsFunc(d.rations.of[i].waiting, func(c candidate) bool { return c.offer == last }) {
			return
		}
	}
	d.revisit(last.from)
	d.close(last)
}

func (rs *rations) remove(o *offer) {
	for i := range rs.of {
		r := &rs.of[i]
		r.waiting = slices.DeleteFunc(r.waiting, func(c candidate) bool { return c.offer == o })
	}
}

func (d *Directory) serveRations() {
	for kind := range change(len(d.rations.of)) {
		r := &d.rations.of[kind]
		for len(r.waiting) > 0 {
			best := r.waiting[0]
			if d.rationed(best.from, kind) && !d.take(&r.budget, d.rateOf(kind)) {
				d.due(d.loop.Now() + d.rateOf(kind).gap/2)
				break
			}
			r.sales[r.sold%len(r.sales)] = sale{d.loop.Now(), best.merit}
			r.sold++
			d.install(best.offer)
		}
	}
}

// brisk reports whether changes of one kind come about as fast as their ration allows.
func (d *Directory) brisk(kind change) bool {
	r := &d.rations.of[kind]
	oldest := r.sales[r.sold%len(r.sales)]
	return r.sold >= len(r.sales) && d.loop.Now()-oldest.at <= 2*time.Duration(len(r.sales))*d.rateOf(kind).gap
}

// outbid returns one more bit of work than the cheaper of a brisk ration's records have, or else 0.
func (d *Directory) outbid(kind change) int {
	if !d.brisk(kind) {
		return 0
	}
	sales := d.rations.of[kind].sales
	slices.SortFunc(sales[:], func(a, b sale) int { return cmp.Compare(a.merit, b.merit) })
	return sales[len(sales)/4].merit + 1
}

// Price returns the bits of work that get a new block in promptly.
func (d *Directory) Price() int {
	if d.Len() < freeBlocks-blockRate.burst { // a little early, as other routers may know more blocks
		return 0
	}
	return max(d.outbid(newBlock), leastPrice)
}

// ClaimPrice is the Price of a known block's new claim, whose salt must be dedicated to it. It is 0 except in a flood.
func (d *Directory) ClaimPrice() int {
	if !d.brisk(newClaim) {
		return 0
	}
	return max(d.outbid(paidClaim), leastClaimPrice)
}
