package leg

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

// A guard keeps an absent guest's tethers for a random one to three times this
// long, so their second legs do not show when an owner is away. A herald keeps them for a memory.
const absence = 24 * time.Hour

// Client is a guest, as its door knows it.
type Client struct {
	// Data is for the door's own use.
	Data any

	h       *Host
	name    ID
	role    Role
	arrival uint64
	via     route.Friend
	run     [8]byte
	count   uint32

	legs     [maxWidth]*berth
	rtt      sched.Estimator
	tethers  map[ID]*kept
	sum      ID
	put      *Tether       // read, and waiting for its turn
	askAt    time.Duration // when to ask again for the tethers that had no room
	asked    int
	forgetAt time.Duration
	task     sched.Task

	// Marks and sweeps take no turn, so all that they cost must have been paid for by puts.
	marks, swept uint64
}

// berth is a door's end of a leg.
type berth struct {
	Leg
	// confirmBy is when the leg is closed if its guest has not spoken; 0 once it has.
	confirmBy time.Duration
}

type kept struct {
	tether *Tether
	drop   func()
	putAt  uint64 // the guest's marks when it was last put
}

// Name returns the name that the guest gave.
func (c *Client) Name() ID { return c.name }

// Role returns what the guest wants of the door.
func (c *Client) Role() Role { return c.role }

// Link returns the friend and label by which the guest's first leg arrives.
func (c *Client) Link() (route.Friend, flow.Label, bool) {
	if c.legs[0] == nil {
		return 0, 0, false
	}
	return c.legs[0].channel.End.Link()
}

// Leg returns the leg for a new session, leaving out those already tried, or nil.
func (c *Client) Leg(tried []*Leg) *Leg {
	var legs []*Leg
	for _, b := range c.legs {
		if b != nil && !b.closed() && !slices.Contains(tried, &b.Leg) {
			legs = append(legs, &b.Leg)
		}
	}
	return lightest(legs)
}

// Has reports whether l is one of the guest's open legs.
func (c *Client) Has(l *Leg) bool {
	return slices.ContainsFunc(c.legs[:], func(b *berth) bool { return b != nil && &b.Leg == l && !b.closed() })
}

func (c *Client) present() bool { return c.legs != [maxWidth]*berth{} }

func (c *Client) hangUp() {
	for slot, b := range c.legs {
		if b != nil {
			b.close()
			c.legs[slot] = nil
		}
	}
}

func (c *Client) tend() {
	h, now, next := c.h, c.h.Loop.Now(), sched.Never
	if h.clients[c.name] != c {
		return
	}
	for slot, b := range c.legs {
		if b == nil {
			continue
		}
		drained := c.read(b, slot == 0)
		_, due := b.judge()
		if b.verdict == spoiled {
			b.send(opSpoiled, nil)
		}
		if b.verdict == spoiled || drained && b.closed() || b.confirmBy != 0 && now >= b.confirmBy {
			b.close()
			c.legs[slot] = nil
			continue
		}
		next = min(next, due, cmp.Or(b.confirmBy, sched.Never))
	}
	if c.askAt != 0 && now >= c.askAt {
		c.askAt = 0
		if c.legs[0] != nil {
			c.legs[0].send(opRepeat, nil)
		}
	}
	next = min(next, cmp.Or(c.askAt, sched.Never))
	if !c.present() {
		if c.forgetAt == 0 && c.role == Guard {
			c.forgetAt = now + sched.Between(h.rand, absence, 3*absence)
		}
		c.forgetAt = cmp.Or(c.forgetAt, now+memory)
		next = c.forgetAt
		if now >= next || len(c.tethers) == 0 {
			c.forget()
			return
		}
	}
	h.Loop.At(&c.task, next)
}

// read obeys a leg's orders, and reports whether it got to the end of them.
func (c *Client) read(b *berth, orders bool) bool {
	for {
		if orders && c.put != nil {
			// Only a herald checks a signature. A guard takes a turn now and then, to let others run.
			if c.role == Herald || len(c.tethers)%32 == 0 {
				if turn := c.h.Work.Pass(&c.task); !turn {
					return false
				}
			}
			c.keep(c.put)
			c.put = nil
		}
		op, body, ok := b.receive()
		if b.heard {
			b.confirmBy = 0
		}
		switch {
		case !ok:
			return true
		case orders:
			c.obey(op, body)
		}
	}
}

func (c *Client) obey(op byte, body []byte) {
	switch op {
	case opPut:
		t := new(Tether)
		if _, ok := fixed.Cut(body, t); ok {
			c.put = t
		}
	case opDrop:
		if len(body) >= len(ID{}) {
			c.drop(ID(body))
		}
	case opMark:
		c.marks++
	case opSweep:
		if c.swept < c.marks {
			c.swept = c.marks
			c.dropAll(func(k *kept) bool { return k.putAt < c.marks })
		}
	}
}

func (c *Client) keep(t *Tether) {
	h, id := c.h, t.ID()
	if k := c.tethers[id]; k != nil {
		k.putAt = c.marks
		return
	}
	h.makeRoom()
	if h.clients[c.name] != c {
		return
	}
	if len(c.tethers) >= h.Room()/2 {
		// The room grows with the directory, which a big owner's tethers can outrun.
		if c.askAt == 0 {
			c.askAt, c.asked = h.Loop.Now()+sched.Doubled(holdDown/3, c.asked, absence), c.asked+1
		}
		return
	}
	if drop := h.Put(c, id, t); drop != nil {
		if c.tethers == nil {
			c.tethers = map[ID]*kept{}
		}
		c.tethers[id] = &kept{tether: t, drop: drop, putAt: c.marks}
		c.sum.toggle(id)
		h.tethers++
		if h.Seated != nil {
			h.Seated(c, t)
		}
	}
}

func (c *Client) drop(id ID) {
	if k := c.tethers[id]; k != nil {
		delete(c.tethers, id)
		c.sum.toggle(id)
		c.h.tethers--
		k.drop()
	}
}

func (c *Client) dropAll(doomed func(*kept) bool) {
	for _, id := range sortedIDs(c.tethers) {
		if doomed(c.tethers[id]) {
			c.drop(id)
		}
	}
}

func (c *Client) forget() {
	c.hangUp()
	c.dropAll(func(*kept) bool { return true })
	delete(c.h.clients, c.name)
	c.h.Loop.At(&c.task, sched.Never)
}

func (c *Client) size() int { return 1 + len(c.tethers) }
