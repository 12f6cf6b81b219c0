package leg

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

// A guard keeps an absent guest's tethers for a random one to three times this
// long, so their second legs do not show when an owner is away. A herald keeps them for a memory.
const absence = 24 * time.Hour

// HostConfig connects a Host to its door.
type HostConfig struct {
	Loop   *sched.Loop
	Source *rand.ChaCha8
	Work   *sched.Gate
	// Room is how many guests and tethers there may be in all.
	Room func() int
	// Radius is the round trip within which most guests of a role should be.
	Radius func(Role) time.Duration
	// Put takes a new tether, and returns how to drop it. It returns nil for one that is invalid.
	Put func(c *Client, id ID, t *Tether) (drop func())
	// Seated, if not nil, is told of each tether when it comes, and when its guest has a new leg.
	Seated func(c *Client, t *Tether)
	// Call takes each session that a guest starts.
	Call func(c *Client, end *flow.End, header []byte)
}

// Host is a door's end of all its guests' legs.
type Host struct {
	HostConfig
	rand     *rand.Rand
	clients  map[ID]*Client
	tethers  int
	arrivals uint64
}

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

// NewHost returns a host with no guests.
func NewHost(config HostConfig) *Host {
	return &Host{HostConfig: config, rand: rand.New(config.Source), clients: map[ID]*Client{}}
}

// Guests returns the number of guests, present or not.
func (h *Host) Guests() int { return len(h.clients) }

// Announce tells the guests of one role the door's new radius.
func (h *Host) Announce(role Role, radius time.Duration) {
	for _, name := range slices.SortedFunc(maps.Keys(h.clients), compareIDs) {
		for _, b := range h.clients[name].legs {
			if b != nil && h.clients[name].role == role {
				b.send(opRadius, binary.BigEndian.AppendUint16(nil, uint16(radius/time.Millisecond)))
			}
		}
	}
}

// Welcome answers the hello of a leg, and reports whether it was well formed.
func (h *Host) Welcome(over *channel.Channel, message []byte) bool {
	var m hello
	if _, ok := fixed.Cut(message, &m); !ok || m.Slot >= maxWidth {
		return false
	}
	w, c := welcome{RadiusMS: uint16(h.Radius(m.Role) / time.Millisecond)}, h.clients[m.Guest]
	if c != nil {
		w.Tethers = c.sum
	}
	over.Send(fixed.Append(nil, &w))

	b := &berth{Leg: Leg{loop: h.Loop, source: h.Source, channel: over, secret: m.Secret}}
	if c == nil || c.run == m.Run && m.Count > c.count {
		b.confirmBy = h.Loop.Now() + 2*Patience
		h.seat(b, &m)
		return true
	}
	// This may be a replay, which must not take a leg's place. Only the guest can go on from here.
	waiting, expires := &sched.Task{}, h.Loop.Now()+2*Patience
	over.End.OnBranch = func(end *flow.End) {
		if waiting.Run(); b.task == nil {
			end.Close()
		} else if over.End.OnBranch != nil {
			over.End.OnBranch(end)
		}
	}
	waiting.Run = func() {
		if _, spoke := over.Next(); spoke {
			waiting.Run = func() {}
			h.Loop.At(waiting, sched.Never)
			h.seat(b, &m)
		} else if over.End.Closed() || h.Loop.Now() >= expires {
			over.End.Close()
			h.Loop.At(waiting, sched.Never)
		}
	}
	over.End.Watch(waiting)
	h.Loop.At(waiting, expires)
	return true
}

func (h *Host) seat(b *berth, m *hello) {
	c := h.clients[m.Guest]
	if c == nil {
		h.makeRoom()
		h.arrivals++
		c = &Client{h: h, name: m.Guest, role: m.Role, arrival: h.arrivals}
		c.task.Run = c.tend
		h.clients[m.Guest] = c
	}
	if c.run != m.Run {
		c.hangUp()
	}
	if old := c.legs[m.Slot]; old != nil {
		old.close()
	}
	if m.Slot == 0 {
		c.put = nil // the welcome did not count it
	}
	c.run, c.count, c.legs[m.Slot], c.forgetAt = m.Run, m.Count, b, 0
	c.via, _, _ = b.channel.End.Link()
	b.task, b.rtt = &c.task, &c.rtt
	b.listen(func(end *flow.End, header []byte) { h.Call(c, end, header) })
	b.channel.End.Watch(&c.task)
	if h.Seated != nil && m.Slot == 0 {
		for _, id := range slices.SortedFunc(maps.Keys(c.tethers), compareIDs) {
			h.Seated(c, c.tethers[id].tether)
		}
	}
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
		if c.askAt = 0; c.legs[0] != nil {
			c.legs[0].send(opRepeat, nil)
		}
	}
	next = min(next, cmp.Or(c.askAt, sched.Never))
	if !c.present() {
		if c.forgetAt == 0 && c.role == Guard {
			c.forgetAt = now + sched.Between(h.rand, absence, 3*absence)
		}
		c.forgetAt = cmp.Or(c.forgetAt, now+memory)
		if next = c.forgetAt; now >= next || len(c.tethers) == 0 {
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
	if h.makeRoom(); h.clients[c.name] != c {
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
	for _, id := range slices.SortedFunc(maps.Keys(c.tethers), compareIDs) {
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

// makeRoom frees a sixteenth of a full door, since choosing takes a sort. Guests
// cost nothing to invent, so only what a stranger cannot choose counts: who came
// first, and by which friend. The first quarter of the room stays. The rest go
// from the friends with the most, the absent first and then the oldest, so that
// a newcomer always gets in.
func (h *Host) makeRoom() {
	room := h.Room()
	if len(h.clients)+h.tethers < room {
		return
	}
	clients := slices.SortedFunc(maps.Values(h.clients), func(a, b *Client) int { return cmp.Compare(a.arrival, b.arrival) })
	for seniors := 0; seniors+clients[0].size() <= room/4; clients = clients[1:] {
		seniors += clients[0].size()
	}
	// A client's place is how much its friend has here, counting only those that would go after it.
	place, taken := make(map[*Client]int, len(clients)), map[route.Friend]int{}
	for _, present := range []bool{true, false} {
		for _, c := range slices.Backward(clients) {
			if c.present() == present {
				taken[c.via] += c.size()
				place[c] = taken[c.via]
			}
		}
	}
	slices.SortStableFunc(clients, func(a, b *Client) int { return cmp.Compare(place[b], place[a]) })
	for _, c := range clients {
		if len(h.clients)+h.tethers > room-room/16 {
			c.forget()
		}
	}
}

func (c *Client) size() int { return 1 + len(c.tethers) }
