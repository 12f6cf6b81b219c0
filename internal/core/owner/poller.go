package owner

import (
	"bytes"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// Up to this many blocks are each polled once in Policy.SelfTest. More take longer.
	pollsARound = 4
	// A poll that does not find its tether is repeated after pollAgain, by another door and at
	// another herald. So neither a repair nor one hostile helper brings about a test.
	pollAgain     = 2 * time.Second
	missesAllowed = 1
)

// poller decides when a block needs a test. A test shows the block to a standby
// guard, and when its owner is up to a herald. So the owner only polls a herald
// for its bulletin, which names no block, until that shows that readers are failing.
type poller struct {
	o     *Owner
	turn  int
	dueAt time.Duration
	task  sched.Task

	// The last poll.
	channel *channel.Channel // nil once it is over
	poll    leg.Poll
	tether  *tether
	misses  int
}

// plan makes sure that a poll is due.
func (p *poller) plan() {
	if o := p.o; p.dueAt == 0 && o.SelfTest > 0 && len(o.order) > 0 {
		gap := o.SelfTest / time.Duration(min(len(o.order), pollsARound))
		p.dueAt = o.loop.Now() + sched.Between(o.rand, gap*2/3, gap*4/3)
		o.loop.At(&p.task, p.dueAt)
	}
}

func (p *poller) run() {
	now := p.o.loop.Now()
	if p.channel != nil {
		if bulletin, answered := p.channel.Next(); answered || now >= p.dueAt {
			if !answered {
				p.probe()
			}
			p.conclude(leg.ReadBulletin(bulletin))
		}
	}
	if p.dueAt != 0 && now >= p.dueAt {
		p.dueAt = 0
		p.start()
	}
	p.plan()
	if p.dueAt != 0 {
		p.o.loop.At(&p.task, p.dueAt)
	}
}

// probe looks for a dropper on the owner's legs, which a poll's silence may be due to.
func (p *poller) probe() {
	for _, m := range p.o.DoorSets.Guards.Members() {
		m.Probe()
	}
}

// conclude reads a bulletin. Unless the poll is to be repeated, the next has yet to be planned.
func (p *poller) conclude(bulletin leg.Bulletin) {
	t := p.tether
	p.channel.End.Close()
	p.channel = nil
	switch {
	case p.o.tethers[t.id] != t:
	case bulletin.Lists(p.poll.Mark(t.id)):
		if t.block.believes(bulletin) {
			p.o.tester.test(t.block)
		}
	case !bulletin.Present.Lacks(&p.poll, t.id):
	case p.misses >= missesAllowed:
		p.o.tester.test(t.block)
	default:
		p.misses++
		return
	}
	p.misses, p.dueAt = 0, 0
}

// start polls a herald of the next block. A first poll goes by a standby, since it would warn the guard of a test.
func (p *poller) start() {
	o := p.o
	usable := o.DoorSets.Guards.Usable()
	blocks := slices.DeleteFunc(slices.Clone(o.order), func(b *block) bool { return !b.testable() })
	if len(blocks) == 0 || len(usable) == 0 {
		return
	}
	if p.misses == 0 {
		p.turn++
	}
	b := blocks[p.turn%len(blocks)]
	heralds := b.testHeralds()
	herald := heralds[p.misses%len(heralds)]
	i := slices.IndexFunc(b.tethers, func(t *tether) bool { return t.herald == herald && t.guard == usable[0] })
	door, known := o.Dialer.Claim(herald)
	if i < 0 || !known {
		return
	}
	p.poll.Wanted = true
	call := &leg.Call{Heralds: [claim.MaxHeralds]claim.Address{herald}}
	if p.misses > 0 {
		call.Plan = leg.Plan{Detours: 4, Path: flow.Vary} // or a standby that also lies on the guard's way could drop both
	}
	for _, noise := range [][]byte{p.poll.Salt[:], call.Name[:], call.Proof[:]} {
		_, _ = o.Dialer.Source.Read(noise)
	}
	if c, hello, err := channel.Begin(o.Dialer.Source, &door, 0, fixed.Append(nil, &p.poll)); err == nil {
		via := usable[min(missesAllowed-p.misses, len(usable)-1)]
		c.End, p.dueAt = via.Call(call, hello), o.loop.Now()+max(pollAgain, legsInATest*via.RoundTrip())
		c.End.Watch(&p.task)
		p.channel, p.tether = c, b.tethers[i]
	}
}

// believes reports whether the trouble that a bulletin tells of is that of a reader with a good link.
func (b *block) believes(bulletin leg.Bulletin) bool {
	const mostOpened = 64 // more than an honest herald has room for
	hellos := bulletin.Hellos[:min(len(bulletin.Hellos), mostOpened)]
	return b.Secret == claim.Secret{} || slices.ContainsFunc(hellos, func(hello []byte) bool { return b.o.Sessions.WouldAdmit(&b.holder, hello) })
}

// testable takes no account of a guard's word that it is full, with which it could otherwise escape every test.
func (b *block) testable() bool {
	return b.legs() == 2 && b.spread && !b.hides() && slices.ContainsFunc(b.tethers, (*tether).offered) && len(b.servingHeralds()) > 0
}

func (b *block) servingHeralds() []claim.Address {
	return slices.DeleteFunc(slices.Clone(b.heralds), func(herald claim.Address) bool { return !b.o.DoorSets.Serves(herald) })
}

// testHeralds returns the block's heralds that can be reached. The
// order is secret, or a stranger could mint the door that comes first.
func (b *block) testHeralds() []claim.Address {
	return slices.SortedFunc(slices.Values(b.servingHeralds()), func(one, other claim.Address) int {
		x, y := claim.Derive(b.o.Secret, "wick test herald 1", one[:]), claim.Derive(b.o.Secret, "wick test herald 1", other[:])
		return bytes.Compare(x[:], y[:])
	})
}
