package leg

import (
	"cmp"
	"time"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

// Absence is how long a guard keeps an absent guest's tethers, times a random one to three, so their
// second legs do not show when an owner is away. A herald keeps them for a FaultMemory.
const Absence = 24 * time.Hour

const confirmWithin = 2 * MaxSilence

// Client is a guest, as its door knows it.
type Client struct {
	// Data is for the door's own use.
	Data any

	h       *Host
	name    ID
	role    Role
	arrival uint64
	via     route.Friend
	ticket  ID     // of its last leg
	lastLeg uint64 // that one's number

	leg      *serverEnd
	rtt      sched.Estimator
	tethers  map[ID]*kept
	sum      ID
	lists    keyLists
	weight   int           // of its tethers and their lists
	put      *Tether       // read, and waiting for its turn
	askAt    time.Duration // when to ask again for the tethers that had no room
	asked    int
	leftAt   time.Duration // when its last leg ended
	forgetAt time.Duration
	task     sched.Task

	listCredit int // how many bytes of key lists short puts may still stand for

	// Marks and sweeps take no turn, so all that they cost must have been paid for by puts.
	marks, swept uint64
}

// serverEnd is a door's end of a leg.
type serverEnd struct {
	Leg
	number uint64 // in the order of the door's welcomes
	// confirmBy is when the leg is closed if its guest has not spoken; 0 once it has.
	confirmBy time.Duration
	firstTrip time.Duration
	// watched is a session that must have brought something by lateAt, or the leg is probed.
	watched *flow.End
	lateAt  time.Duration

	reporter   *reporter // nil before the first visit
	takesShort bool      // the guest has been told so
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

// Tethered reports whether the door keeps any tether for the guest.
func (c *Client) Tethered() bool { return len(c.tethers) > 0 }

// Link returns the friend and label by which the guest's leg arrives.
func (c *Client) Link() (route.Friend, flow.Label, bool) {
	if c.leg == nil {
		return 0, 0, false
	}
	return c.leg.channel.End.Link()
}

// Leg returns the guest's leg, or nil.
func (c *Client) Leg() *Leg {
	if c.leg == nil || c.leg.closed() {
		return nil
	}
	return &c.leg.Leg
}

// FirstTrip returns how long the guest took to answer the welcome on its Leg, or 0. No visit was ahead of that.
func (c *Client) FirstTrip() time.Duration { return c.leg.firstTrip }

// AwayFor reports whether the guest has had no leg for so long.
func (c *Client) AwayFor(d time.Duration) bool { return c.leg == nil && c.h.Loop.Now() >= c.leftAt+d }

// Visit starts a session on the guest's Leg. The guest gets the header first.
func (c *Client) Visit(header []byte) *flow.End {
	b := c.leg
	end := b.visit(header)
	if b.watched == nil {
		b.watched, b.lateAt = end, c.h.Loop.Now()+b.rtt.Timeout(0, 0)+leastTimeout
		c.h.Loop.By(&c.task, b.lateAt)
	}
	return end
}

// watch probes the leg if a session is late, and returns when to look again.
func (b *serverEnd) watch() time.Duration {
	if b.watched != nil && b.loop.Now() < b.lateAt {
		return b.lateAt
	}
	if b.watched != nil && !b.watched.Heard() {
		b.Probe()
	}
	b.watched = nil
	return sched.Never
}

func (c *Client) present() bool { return c.leg != nil }

func (c *Client) hangUp() {
	if c.leg != nil {
		c.leg.close()
		c.leg, c.leftAt = nil, c.h.Loop.Now()
	}
}

func (c *Client) tend() {
	h, now, next := c.h, c.h.Loop.Now(), sched.Never
	if h.clients[c.name] != c {
		return
	}
	if b := c.leg; b != nil {
		drained, lateAt := c.read(b), b.watch()
		_, due := b.judge()
		if b.failed {
			b.send(opFailed, nil)
		}
		if b.failed || drained && b.closed() || b.confirmBy != 0 && now >= b.confirmBy {
			c.hangUp()
		}
		next = min(lateAt, due, cmp.Or(b.confirmBy, sched.Never))
	}
	if c.askAt != 0 && now >= c.askAt {
		c.askAt = 0
		if c.leg != nil {
			c.leg.send(opRepeat, nil)
		}
	}
	next = min(next, cmp.Or(c.askAt, sched.Never))
	if !c.present() {
		if c.forgetAt == 0 && c.role == Guard {
			c.forgetAt = now + sched.Between(h.rand, Absence, 3*Absence)
		}
		c.forgetAt = cmp.Or(c.forgetAt, now+FaultMemory)
		next = c.forgetAt
		if now >= next || len(c.tethers) == 0 {
			c.forget()
			return
		}
	}
	h.Loop.At(&c.task, next)
}

// read obeys a leg's orders, and reports whether it got to the end of them.
func (c *Client) read(b *serverEnd) bool {
	for {
		if c.put != nil {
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
		if b.heard && b.confirmBy != 0 {
			b.firstTrip, b.confirmBy = max(c.h.Loop.Now()-(b.confirmBy-confirmWithin), 1), 0
		}
		if !ok {
			return true
		}
		c.obey(op, body)
	}
}

func (c *Client) obey(op byte, body []byte) {
	switch op {
	case opPut:
		c.put = c.readWhole(body)
	case opPutShort:
		c.put = c.readShort(body)
	case opDrop:
		if len(body) >= len(ID{}) {
			c.drop(ID(body))
		}
	case opReport:
		if c.leg != nil {
			c.leg.askedForReports()
		}
	case opLend:
		if b := c.leg; b != nil && b.pages.Take(c.h.Loop.Now(), pageEvery, 4) {
			Echo(c.h.Loop, b.branch(branchLent, nil))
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
	if c.weight >= h.Room()/2 {
		c.refuse(id)
		return
	}
	if drop := h.Put(c, id, t); drop != nil {
		if c.tethers == nil {
			c.tethers = map[ID]*kept{}
		}
		c.tethers[id] = &kept{tether: t, drop: drop, putAt: c.marks}
		c.sum.toggle(id)
		weight := c.lists.add(t)
		h.tethers, c.weight = h.tethers+weight, c.weight+weight
		if c.asked > 0 {
			c.tellRoom(opRoom, id)
		}
		if h.Noted != nil {
			h.Noted(c, t)
		}
	}
}

// refuse has the guest offer a tether again later. The room grows with the directory, which a big owner's tethers can outrun.
func (c *Client) refuse(id ID) {
	if c.askAt == 0 {
		c.askAt, c.asked = c.h.Loop.Now()+sched.Doubled(holdDown/3, c.asked, Absence), c.asked+1
	}
	c.tellRoom(opNoRoom, id)
}

// tellRoom says what has become of a put. A guest that does not read is told nothing more, or it could fill the door's memory.
func (c *Client) tellRoom(op byte, id ID) {
	if c.leg != nil && c.leg.channel.End.Room() > 0 {
		c.leg.send(op, id[:])
	}
}

// Forget drops a tether that the door has no more use for. The guest learns of that with its next leg.
func (c *Client) Forget(id ID) { c.drop(id) }

// AskAgain has a guest that is present repeat its tethers.
func (c *Client) AskAgain() {
	if c.leg != nil && c.askAt == 0 {
		c.askAt = c.h.Loop.Now()
		c.h.Loop.Wake(&c.task)
	}
}

func (c *Client) drop(id ID) {
	if k := c.tethers[id]; k != nil {
		delete(c.tethers, id)
		c.sum.toggle(id)
		weight := c.lists.remove(k.tether)
		c.h.tethers, c.weight = c.h.tethers-weight, c.weight-weight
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
	delete(c.h.tickets, c.ticket)
	c.h.Loop.At(&c.task, sched.Never)
}

func (c *Client) size() int { return 1 + c.weight }
