package directory

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
)

// offer is a friend's word that it has a better record of a block than we do.
// Only a verified record is believed, so a lie holds up no other friend for long.
type offer struct {
	from   *friend
	name   Name
	record *claim.Record // from arrived on
	state  offerState
	serial uint64        // counts the friend's offers
	since  time.Duration // when it was deferred
}

// An offer goes through these states in order, but may skip any. Queues keep
// offers that have moved on, and pass over them.
type offerState uint8

const (
	queued   offerState = iota
	deferred            // another friend is sending the record
	pulled
	arrived
	waiting // verified, and in a ration
	closed
)

// inbox holds the offers of one friend.
type inbox struct {
	queued, deferred, arrived []*offer

	open   int // offers before the state waiting
	serial uint64
	pulled int // our Pulls that are unanswered
	checks sched.Budget
}

// Offer brings a record into the mesh. It takes the same steps as one from a
// friend. Whoever made it learns from Saved whether it got through.
func (d *Directory) Offer(r *claim.Record) {
	name := NameOf(d.network, r)
	if earlier := d.offerOf(&d.door, name.Block()); earlier != nil && name.compare(&earlier.name) <= 0 {
		return
	}
	if len(d.door.arrived) < pullWindow {
		d.hear(&d.door, name, new(*r))
		d.loop.Wake(&d.task)
	}
}

func (d *Directory) wanted(name *Name) bool {
	e, known := d.index.find(name.Block())
	return !known || name.compare(&e.name) > 0
}

func (d *Directory) offerOf(f *friend, block claim.Address) *offer {
	for _, o := range d.offers[block] {
		if o.from == f {
			return o
		}
	}
	return nil
}

// hear takes in a friend's latest word on a block, with or without the record.
func (d *Directory) hear(f *friend, name Name, r *claim.Record) {
	d.acknowledge(&name)
	o := d.offerOf(f, name.Block())
	if o != nil && o.state >= arrived && name.compare(&o.name) == 0 {
		o.name.setStored(name.Stored())
		return
	}
	if !d.wanted(&name) || !d.hasRoom(f, &name) {
		if o != nil {
			d.close(o)
		}
		return
	}
	if o != nil && o.state >= arrived {
		o = d.reopen(o)
	} else if o == nil {
		f.serial++
		o = d.open(&offer{from: f, name: name, serial: f.serial})
	}
	o.name = name
	if r != nil {
		o.record, o.state = r, arrived
		f.arrived = append(f.arrived, o)
	}
}

func (d *Directory) open(o *offer) *offer {
	f, block := o.from, o.name.Block()
	set(&d.offers, block, append(d.offers[block], o))
	f.count(o, 1)
	if len(f.queued) > 4*maxOffers {
		f.queued = slices.DeleteFunc(f.queued, func(o *offer) bool { return o.state != queued })
	}
	if f != &d.door {
		f.queued = append(f.queued, o)
	}
	return o
}

// reopen replaces an offer whose record has been overtaken. Catching up still waits for it.
func (d *Directory) reopen(o *offer) *offer {
	d.close(o)
	return d.open(&offer{from: o.from, name: o.name, serial: o.serial})
}

func (f *friend) count(o *offer, n int) {
	f.open += n
	if o.serial <= f.standing.barrier.serial {
		f.standing.barrier.open += n
	}
}

func (d *Directory) close(o *offer) {
	if o.state == waiting {
		d.rations.remove(o)
	} else {
		o.from.count(o, -1)
	}
	o.state, o.record = closed, nil
	block := o.name.Block()
	if others := slices.DeleteFunc(d.offers[block], func(other *offer) bool { return other == o }); len(others) > 0 {
		d.offers[block] = others
	} else {
		unset(&d.offers, block)
	}
}

func (d *Directory) dropOffers(f *friend) {
	for block := range d.offers {
		if o := d.offerOf(f, block); o != nil {
			d.close(o)
		}
	}
}

// pull asks f for the records that it has offered, unless another friend is sending them.
func (d *Directory) pull(f *friend) {
	for f.up && f.pulled+len(f.arrived) < pullWindow {
		o := d.nextToPull(f)
		switch {
		case o == nil:
			return
		case !d.hasRoom(f, &o.name):
			d.close(o)
		case d.comingElsewhere(o):
			o.state, o.since = deferred, d.loop.Now()
			f.deferred = append(f.deferred, o)
		default:
			o.state = pulled
			f.pulled++
			f.send(Message{Kind: KindPull, Block: o.name.Block()})
		}
	}
}

func (d *Directory) nextToPull(f *friend) *offer {
	for len(f.deferred) > 0 && (f.deferred[0].state != deferred || d.due(f.deferred[0].since+pullPatience)) {
		if o := pop(&f.deferred); o.state == deferred {
			return o
		}
	}
	for len(f.queued) > 0 && len(f.deferred) < 2*maxOffers {
		if o := pop(&f.queued); o.state == queued {
			return o
		}
	}
	return nil
}

// comingElsewhere reports whether o should wait for another friend's record. It
// waits only once for one that is not verified, which may be withheld or forged.
func (d *Directory) comingElsewhere(o *offer) bool {
	return slices.ContainsFunc(d.offers[o.name.Block()], func(other *offer) bool {
		if other.state == waiting {
			return other.name.compare(&o.name) >= 0
		}
		return o.state == queued && other.state >= pulled && other.from.up && other.name.compare(&o.name) >= 0
	})
}

func (d *Directory) hearAnswer(f *friend, m *Message) error {
	if f.pulled == 0 {
		return ErrMalformed
	}
	f.pulled--
	if m.Kind == KindAnswer {
		d.hear(f, d.received(m), m.Record)
	} else if o := d.offerOf(f, m.Block); o != nil {
		d.close(o)
	}
	return nil
}

// install makes a verified record ours, and settles the offers that it is as good as.
func (d *Directory) install(o *offer) {
	block, r := o.name.Block(), o.record
	e, known := d.index.find(block)
	kind, stored := changeFrom(&e, known, &o.name), e.name.Stored()
	e.name, e.announced = o.name, stampAt(d.loop.Now())
	e.name.setStored(stored && kind == newBeacon)
	if kind != newBeacon {
		if kind == newClaim {
			e.claimed = e.claimed.spend(d.loop.Now())
		} else {
			e.claimed = e.announced
		}
		set(&d.saving.unsaved, block, struct{}{})
	}
	d.index.put(e)
	d.write(block, r, e.place)
	d.stats.Installed++
	d.credit(&o.from.standing)

	news := item{block: block, record: r}
	for _, other := range slices.Clone(d.offers[block]) {
		d.acknowledge(&other.name)
		order := other.name.compare(&e.name)
		if order == 0 {
			news.holders |= other.from.bit()
		}
		if order <= 0 {
			d.close(other)
		}
	}
	d.tell(news, kind)
	if kind == newClaim {
		d.replaced = append(d.replaced, block)
	}
	d.changed = append(d.changed, block)
}
