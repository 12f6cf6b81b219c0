package depot

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// MaxCopy is how much of a depot a guard leaves with each herald. The pieces that came first go there.
	MaxCopy = 16 << 20
	// copyPuts is how many pieces may be on their way to one herald. With all accounts and heralds, they take 65 MiB of memory.
	copyPuts = 4
	// Copies follow a change of their depot or of its heralds after this long, so that many changes cost one round.
	copyAfter = time.Second
)

// Herald is a door at which a guard has tethered a block. The leg is nil while there is none.
type Herald struct {
	Door claim.Address
	Leg  Leg
}

// Heralds returns those of one of a guest's blocks, each once.
type Heralds func(block Block) []Herald

// copies are what a guard leaves of one account with the block's heralds. They are filled in the account's own order, and no answer has a part in that.
type copies struct {
	heralds Heralds // nil for an account that is itself a copy
	block   Block
	kept    []*copied
	task    sched.Task
}

type copied struct {
	herald claim.Address
	consignment
}

// Review says that the heralds of a guest's blocks, or the legs to them, may have changed.
func (s *Store) Review(guest [16]byte) {
	for _, t := range s.accounts {
		if t.guest == guest {
			t.changed()
		}
	}
}

func (c *copies) wanted() []Herald {
	if c.heralds == nil {
		return nil
	}
	all := c.heralds(c.block)
	return all[:min(len(all), claim.MaxHeralds)]
}

// changed has an account's copies follow it.
func (t *tenant) changed() {
	if loop := t.store.loop; t.copies.heralds != nil {
		t.copies.task.Run = t.renewCopies
		loop.By(&t.copies.task, loop.Now()+copyAfter)
	}
}

func (t *tenant) renewCopies() {
	c, wanted := &t.copies, t.copies.wanted()
	c.kept = slices.DeleteFunc(c.kept, func(k *copied) bool {
		i := slices.IndexFunc(wanted, func(h Herald) bool { return h.Door == k.herald })
		if i < 0 {
			k.Close()
			return true
		}
		wanted = slices.Delete(wanted, i, i+1)
		k.Renew()
		return false
	})
	for _, h := range wanted {
		c.kept = append(c.kept, t.copyTo(h.Door))
	}
}

func (t *tenant) copyTo(herald claim.Address) *copied {
	k := &copied{herald, consignment{
		loop: t.store.loop, name: claim.Derive(t.store.secret, "wick depot copy 1", t.name[:]), mostRoom: MaxCopy, mostPuts: copyPuts,
	}}
	k.begin = func() parcels { return &copier{to: &k.consignment, pieces: t.inOrder()} }
	k.target = func() (claim.Address, Leg) {
		for _, h := range t.copies.wanted() {
			if h.Door == herald {
				return herald, h.Leg
			}
		}
		return herald, nil
	}
	k.start()
	return k
}

// endCopies has the heralds drop all.
func (t *tenant) endCopies() {
	t.copies.heralds = nil
	t.renewCopies()
}

// copyAt returns a piece's slot at a herald, if that has said that it has the piece and has not hung up since.
func (p *stored) copyAt(herald claim.Address) (at slot, found bool) {
	for _, k := range p.tenant.copies.kept {
		if k.herald == herald && k.line != nil && !k.line.Closed() && k.listing == nil {
			return k.find(p.first)
		}
	}
	return slot{}, false
}

// copier makes parcels of an account's pieces. It reads those that the herald lacks from the disk, one at a time.
type copier struct {
	to      *consignment
	pieces  []*stored // that are left
	reading bool
	read    *parcel
}

func (r *copier) next() (_ *parcel, ended bool) {
	for r.read == nil && !r.reading && len(r.pieces) > 0 {
		p := r.pieces[0]
		if r.pieces = r.pieces[1:]; r.to.holds(p.first) {
			return &parcel{first: p.first, cost: p.cost}, false
		}
		r.reading = true
		p.tenant.store.read(p, func(sealed []byte) {
			if r.reading = false; sealed != nil {
				r.read = &parcel{first: p.first, cost: p.cost, sealed: sealed}
			}
			r.to.Review()
		})
	}
	p := r.read
	r.read = nil
	return p, p == nil && !r.reading
}

func (*copier) end(bool) {}
