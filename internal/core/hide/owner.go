package hide

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/session"
)

// farewell is how long a block that was given up keeps telling its heralds so.
const farewell = time.Hour

// Holding is a claim that this router serves.
type Holding struct {
	Claim claim.Claim
	Key   claim.ServingKey
	// Legs is 2 to hide behind a guard, 1 to reach the heralds directly, and 0
	// to originate the block openly.
	Legs int
	// StayDark leaves the block unreachable in a small island, rather than show
	// the island that its owner is there.
	StayDark bool
	// Secret is what the block's secret links share, and zero for a public block.
	Secret claim.Secret
	// Admits says which links open the block; nil admits all. Holding the
	// claim again ends the streams of those that it no longer admits.
	Admits func(claim.Link) bool
}

// BlockStatus is the state of a held block.
type BlockStatus struct {
	Held      bool
	Saved     bool // a friend has acknowledged that the claim is on its disk
	Reachable bool // the block is routed, and a leg leads here
	// Superseded says that a better claim exists, and serving has stopped.
	Superseded bool
	Heralds    []claim.Address
}

// owner serves this router's own blocks.
type owner struct {
	h          *Hider
	blocks     map[claim.Address]*block
	order      []*block
	firstHops  []route.Friend
	secretWait time.Duration
	suspicions sched.Budget // of the guard; many blocks fall silent together
	tester     tester
}

func (o *owner) init(h *Hider) {
	o.h, o.blocks = h, map[claim.Address]*block{}
	o.secretWait = time.Duration(h.fraction("wick wait 1") * float64(max(h.Policy.Wait, 0)))
	o.tester.init(h)
}

// Hold starts to serve a claim, in place of any other on its block. The
// routing table is not told: it hears of the claim from a herald, like any other.
func (h *Hider) Hold(holding Holding) {
	o, address := &h.owner, holding.Claim.Address(h.Network)
	h.Sessions.Review(address, holding.Admits)
	if old := o.blocks[address]; old != nil {
		if old.Claim == holding.Claim && old.Legs == holding.Legs && old.leaveAt == 0 {
			old.Holding, old.holder.Admits = holding, holding.Admits
			return
		}
		o.remove(old)
	}
	key, err := channel.NewKey(&holding.Claim, holding.Key)
	if err != nil {
		return
	}
	holder := session.Holder{Block: address, Key: key, Secret: claim.Derive(h.Secret, "wick holder 1", holding.Claim[:])}
	holder.Admits, holder.Probe = holding.Admits, session.ProbePass(holding.Key)
	b := &block{Holding: holding, h: h, holder: holder, stale: true}
	b.task.Run = b.run
	o.blocks[address], o.order = b, append(o.order, b)
	// Tethers must be known before a leg comes up, or the guard would be told to drop them.
	b.refresh()
	h.Loop.Wake(&b.task)
	o.tester.plan()
}

// Release stops serving a block. Its heralds go on advertising it, as for an
// owner that is offline, unless it is given up.
func (h *Hider) Release(address claim.Address, giveUp bool) {
	switch b := h.owner.blocks[address]; {
	case b == nil || b.leaveAt != 0:
	case giveUp && !b.superseded:
		b.leaveAt = h.now() + farewell
		h.Sessions.Drop(address)
		b.retether()
		h.Loop.Wake(&b.task)
	default:
		h.owner.remove(b)
	}
}

func (o *owner) remove(b *block) {
	b.stop()
	delete(o.blocks, b.holder.Block)
	o.order = slices.DeleteFunc(o.order, func(other *block) bool { return other == b })
}

// Block returns the state of a held block.
func (h *Hider) Block(address claim.Address) BlockStatus {
	b := h.owner.blocks[address]
	if b == nil || b.leaveAt != 0 {
		return BlockStatus{}
	}
	b.refresh()
	routed, _ := h.routed(address)
	return BlockStatus{
		Held: true, Superseded: b.superseded, Heralds: b.plan.Heralds,
		Saved:     b.known && h.Table.Saved(address),
		Reachable: b.known && routed && b.tethered(),
	}
}

// Guards returns the doors that this router keeps first legs to, best first.
func (h *Hider) Guards() []claim.Address {
	var doors []claim.Address
	for _, g := range h.guards.list {
		doors = append(doors, g.line.door)
	}
	return doors
}

// SetFirstHops limits the friends that may carry first legs. None means any.
func (h *Hider) SetFirstHops(friends []route.Friend) {
	if slices.Equal(friends, h.owner.firstHops) {
		return
	}
	h.owner.firstHops = slices.Clone(friends)
	var lines []*line
	for _, g := range h.guards.list {
		lines = append(lines, g.line)
	}
	for _, b := range h.owner.order {
		for _, t := range b.tethers {
			lines = append(lines, t.lines...)
		}
	}
	for _, l := range lines {
		l.hangUp()
		h.Loop.Wake(&l.task)
	}
}

func (o *owner) routeChanged(a claim.Address) {
	if b := o.blocks[a]; b != nil {
		b.stale = true
		o.h.Loop.Wake(&b.task)
	}
}

// review looks at every block's heralds, and reports whether it wants another look soon.
func (o *owner) review() (again bool) {
	for _, b := range o.order {
		again = b.review() || again
		if b.Legs < 2 {
			for _, t := range b.tethers {
				t.lines[0].retrySealing()
			}
		}
		if b.redraw != nil {
			o.h.Loop.Wake(&b.task)
		}
	}
	return again
}

// reload moves the tethers after a change of guards.
func (o *owner) reload() {
	for _, b := range o.order {
		for _, t := range b.tethers {
			t.load()
		}
	}
}
