package hide

import (
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// A door keeps an absent guest's tethers for a long, random time, so that
	// their end does not tell the heralds when the owner left.
	minGuestMemory = 24 * time.Hour
	maxGuestMemory = 72 * time.Hour
)

// guest is the door's side of a line.
type guest struct {
	d       *door
	name    id
	arrival uint64
	via     route.Friend // that its latest leg came by
	run     [8]byte
	count   uint32
	tethers map[id]*tether
	digest  digest

	leg        *leg // nil while absent
	left       time.Duration
	forgetAt   time.Duration
	answeredAt time.Duration // when the guest last answered a session
	slowness   slowness      // of its echoes
	parked     []*splice     // includes all sessions that await a leg
	pruning    sched.Task
}

// tether is one hand-over that a door keeps for a guest.
type tether struct {
	guest   *guest
	id      id
	arrival uint64
	marked  bool

	sessions int           // that are being passed through
	failedAt time.Duration // when one last went unanswered

	guarded *guarded // nil when heralding

	// When heralding:
	block     claim.Address
	flags     byte
	seal      [8]byte // the same for all copies of one sealed hand-over
	withdraws *withdrawal
}

// visit serves one leg of a guest.
type visit struct {
	d     *door
	hello legHello
	leg   leg
	via   route.Friend
	guest *guest // nil until the leg is known to be no replay
	next  *order // waits for its turn
	since time.Duration
	task  sched.Task
}

func (d *door) welcome(c *channel.Channel, hello *legHello) bool {
	g := d.guests[hello.Guest]
	v := &visit{d: d, hello: *hello, leg: leg{channel: c, mask: hello.Mask}, since: d.h.now()}
	v.via, _, _ = c.End.Link()
	v.task.Run = v.run
	v.answer()
	if g != nil && g.run == hello.Run {
		if hello.Count <= g.count {
			return false
		}
		v.attach()
	}
	c.End.Watch(&v.task)
	return true
}

func (v *visit) answer() {
	answer := legAnswer{RadiusMs: uint16(v.d.h.survey.radius().Milliseconds())}
	if g := v.d.guests[v.hello.Guest]; g != nil {
		answer.Tethers = g.digest
	}
	sendPadded(v.leg.channel, &answer)
}

// attach makes this the guest's only leg.
func (v *visit) attach() {
	d, h := v.d, v.d.h
	g := d.guests[v.hello.Guest]
	if g == nil {
		d.makeRoomForGuest()
		g = &guest{d: d, name: v.hello.Guest, arrival: d.nextArrival(), tethers: map[id]*tether{}}
		d.guests[g.name], g.pruning.Run = g, g.pruneParked
		h.Loop.By(&d.sweeping, h.now()+sweepEvery)
	}
	if g.leg != nil {
		g.leg.channel.End.Close()
	}
	v.guest, g.leg, g.via, g.run, g.count = g, &v.leg, v.via, v.hello.Run, v.hello.Count
	v.leg.channel.End.OnBranch = v.relay
	for _, s := range g.parked {
		h.Loop.Wake(&s.task)
	}
	for _, name := range sortedIDs(g.tethers) {
		g.tethers[name].report()
		h.herald.offerAgain(g.tethers[name].block)
	}
}

// relay passes a guest's branch on to another door: an owner tests its block that way.
func (v *visit) relay(end *flow.End) {
	h := v.d.h
	h.acceptBranch(&v.leg, end, func(door id, record []byte) {
		far := h.openDoor(claim.Address(door[:]), flow.Options{})
		far.WriteRecord(record)
		h.join(end, far)
	})
}

func (v *visit) run() {
	h, c := v.d.h, v.leg.channel
	for v.guest == nil || v.guest.leg == &v.leg {
		if v.next == nil {
			record, ok := c.Next()
			if !ok {
				break
			}
			v.next = new(order)
			if _, ok := fixed.Cut(record, v.next); !ok || c.End.Room() == 0 {
				v.next = nil
				c.End.Close()
				break
			}
		}
		if v.guest == nil {
			v.attach()
		}
		// Nothing bounds what closed legs hold. The guest's next one puts the rest again.
		if v.next.Op == opPut && c.End.Closed() {
			break
		}
		if v.next.Op == opPut && !h.work.Pass(&v.task) {
			return
		}
		v.obey(v.next)
		v.next = nil
	}

	giveUp := sched.Never
	if v.guest == nil {
		giveUp = v.since + h.patience(greetingWait)
	}
	if c.End.Closed() || h.now() >= giveUp {
		giveUp = sched.Never
		c.End.Close()
		if v.guest != nil && v.guest.leg == &v.leg {
			v.guest.leave()
		}
	}
	h.Loop.At(&v.task, giveUp)
}

func (v *visit) obey(o *order) {
	g := v.guest
	switch o.Op {
	case opKeepalive:
		v.answer()
	case opDoubt:
		g.doubtReturned()
	case opPut:
		g.put(o)
	case opDrop:
		if t := g.tethers[o.Tether]; t != nil {
			t.drop()
		}
	case opMark:
		for _, t := range g.tethers {
			t.marked = true
		}
	case opSweep:
		for _, name := range sortedIDs(g.tethers) {
			if t := g.tethers[name]; t.marked {
				t.drop()
			}
		}
	}
}

func (g *guest) leave() {
	h := g.d.h
	g.leg, g.left = nil, h.now()
	g.forgetAt = h.now() + h.between(minGuestMemory, maxGuestMemory)
	if len(g.tethers) == 0 {
		g.forget()
	}
}

func (g *guest) forget() {
	if g.leg != nil {
		g.leg.channel.End.Close()
		g.leg = nil
	}
	for _, name := range sortedIDs(g.tethers) {
		g.tethers[name].drop()
	}
	delete(g.d.guests, g.name)
}

func (g *guest) put(o *order) {
	d, h := g.d, g.d.h
	if t := g.tethers[o.Tether]; t != nil {
		t.marked = false
		return
	}
	// One guest gets half the room at most, or it would push out its own tethers without end.
	if !d.holds(2 * (len(g.tethers) + 1)) {
		return
	}
	d.makeRoomForTether()
	t := &tether{guest: g, id: o.Tether, arrival: d.nextArrival()}
	g.tethers[t.id] = t
	g.digest.toggle(t.id)
	d.tethers++
	switch {
	case o.Herald != d.address:
		t.guard(o.Herald, o.Sealed, o.Fresh)
	case o.Fresh:
		t.heraldWithTheOthers(o.Sealed)
		return
	default:
		h.herald.take(t, o.Sealed[:])
	}
	t.report()
}

// heraldWithTheOthers takes a new beacon's hand-over when those that this door
// passes on will land. The one herald that began early would be the guard.
func (t *tether) heraldWithTheOthers(sealed sealedHandOver) {
	g, h, task := t.guest, t.guest.d.h, &sched.Task{}
	task.Run = func() {
		if g.tethers[t.id] != t || !h.work.Pass(task) {
			return
		}
		if h.herald.take(t, sealed[:]); g.leg != nil {
			t.report()
		}
	}
	h.Loop.At(task, h.now()+h.survey.handOverTime())
}

func (t *tether) drop() {
	g := t.guest
	delete(g.tethers, t.id)
	g.digest.toggle(t.id)
	g.d.tethers--
	if t.guarded != nil {
		t.guarded.close()
		g.d.guarded--
	} else {
		g.d.h.herald.release(t)
	}
}

func (t *tether) report() {
	h := t.guest.d.h
	if h.Policy.Duty == nil {
		return
	}
	duty := Duty{Guest: t.guest.name, Herald: h.door.address, Block: t.block}
	if t.guarded != nil {
		duty.Herald = t.guarded.cargo.herald
	}
	var remote bool
	if duty.Friend, duty.Label, remote = t.guest.leg.channel.End.Link(); remote {
		h.Policy.Duty(h.now(), duty)
	}
}
