package directory

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// checker paces the checking of signatures by the host's own clock.
type checker struct {
	turn    int           // whose records go first
	began   time.Duration // the latest batch
	records int           // in it, until it has been timed
	nextAt  time.Duration
}

// rest times the latest batch. A host that is slow, or short of processor time,
// would give a flood all that it has, and lose its tunnels and its readers.
func (d *Directory) rest() {
	c, now := &d.checker, d.loop.Now()
	if c.records == 0 || now == c.began {
		return
	}
	if excess := now - c.began - checksPause - time.Duration(c.records)*briskCheck; excess > 0 && d.catchUp.done() {
		c.nextAt = now + min(restFactor*excess, maxRest)
	}
	c.records = 0
}

// verify checks a few records, and leaves the rest for a later run so that the
// host gets to its heartbeats.
func (d *Directory) verify() {
	d.rest()
	sources := slices.Collect(d.each)
	sources = slices.DeleteFunc(append(sources, &d.door), func(f *friend) bool { return len(f.arrived) == 0 })
	if len(sources) == 0 || !d.due(d.checker.nextAt) {
		return
	}
	offers := d.nextToVerify(sources)
	records := make([]*claim.Record, len(offers))
	for i, o := range offers {
		records[i] = o.record
	}
	for i, signed := range claim.Signed(d.config.Verifier, d.network, records) {
		d.stats.Verified++
		switch o := offers[i]; {
		case o.state == closed: // by a record earlier in the batch
		case signed && !o.record.Claim.Door():
			d.admit(o)
		default:
			d.reject(o)
		}
	}
	c := &d.checker
	c.began, c.records, c.nextAt = d.loop.Now(), len(offers), d.loop.Now()+checksPause
	d.due(c.nextAt)
}

// nextToVerify has the sources take turns.
func (d *Directory) nextToVerify(sources []*friend) (offers []*offer) {
	for len(sources) > 0 && len(offers) < checksAtOnce {
		d.checker.turn = (d.checker.turn + 1) % len(sources)
		if o := d.nextArrived(sources[d.checker.turn]); o != nil {
			offers = append(offers, o)
		} else {
			sources = slices.Delete(sources, d.checker.turn, d.checker.turn+1)
		}
	}
	return offers
}

func (d *Directory) nextArrived(f *friend) *offer {
	for len(f.arrived) > 0 && f.arrived[0].state != arrived {
		pop(&f.arrived)
	}
	if len(f.arrived) == 0 || !d.take(&f.checks, checkRate) && d.catchUp.done() {
		return nil
	}
	return pop(&f.arrived)
}

func (d *Directory) reject(o *offer) {
	d.stats.Rejected++
	d.close(o)
	if o.from == &d.door {
		return // all its guests would pay for one forger
	}
	for range forgeryCost {
		d.take(&o.from.checks, checkRate)
	}
}
