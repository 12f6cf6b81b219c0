package hide

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/session"
)

const (
	// orphanedAfter is how long all heralds must be out of reach before new
	// ones are drawn. It outlasts an ordinary repair. In turmoil a herald that
	// is still under repair gets desertedAfter.
	orphanedAfter = 4 * time.Second
	// While another herald works, a lost one is replaced after a random delay.
	// It has usually come back by then, and the new beacon is tied to no event.
	minReplaceDelay = 5 * time.Minute
	maxReplaceDelay = time.Hour
	// silentAfter is how long heralds that can be reached may fail to advertise
	// a beacon. It doubles each time.
	silentAfter = 30 * time.Second
	// desertedAfter is the same once a failure has left only such heralds. It
	// outlasts a herald's restart, and leaves time to repair within 30 s.
	desertedAfter = 12 * time.Second
	// overlap is how long a retired beacon's tethers stay, for routes that still follow it.
	overlap = 30 * time.Second
)

// block is one held claim, and the choice of its heralds.
type block struct {
	Holding
	h      *Hider
	holder session.Holder

	stale      bool // the table has news
	known      bool // the table has this claim
	superseded bool
	stopped    bool
	leaveAt    time.Duration // set once the block is given up

	beacon    *claim.Beacon // the best seen or signed
	plan      claim.Plan
	spread    bool // the table has that beacon
	signedOne bool // in this run
	tethers   []*ownTether

	redraw        func(claim.Address) bool // set when a beacon is due: which heralds to replace
	suspect       claim.Address            // a herald that loses sessions
	replaceAt     time.Duration
	orphanedSince time.Duration
	desertedSince time.Duration
	silentSince   time.Duration
	silentRounds  int
	task          sched.Task
}

// refresh reads the block's best claim and beacon from the table.
func (b *block) refresh() {
	if !b.stale || b.stopped {
		return
	}
	b.stale = false
	best, ok := b.h.Table.Claim(b.holder.Block)
	b.known = ok && best == b.Claim
	if ok && best.Beats(&b.Claim) {
		b.superseded = true
		b.stop()
	}
	if beacon, ok := b.h.Table.Beacon(b.holder.Block); ok && b.known {
		if b.beacon == nil || beacon.Beats(b.beacon) {
			b.adopt(beacon)
		}
		b.spread = beacon == *b.beacon
	}
	b.h.Changed()
}

func (b *block) stop() {
	b.stopped = true
	for _, t := range b.tethers {
		t.cut()
	}
	b.tethers = nil
	b.h.Sessions.Drop(b.holder.Block)
	b.h.Loop.At(&b.task, sched.Never)
}

// signer is this router's mark on the beacons that it signs for the block.
func (b *block) signer() [8]byte {
	mark := claim.Derive(b.h.Secret, "wick signer 1", b.Claim[:])
	return [8]byte(mark[:])
}

func (b *block) adopt(beacon claim.Beacon) {
	b.beacon, b.plan, b.spread = &beacon, b.Key.Plan(&beacon), false
	b.redraw, b.replaceAt, b.orphanedSince, b.desertedSince, b.silentSince = nil, 0, 0, 0, 0
	b.holder.Signed = claim.Hash{}
	if b.plan.Signer == b.signer() {
		b.holder.Signed = beacon.Hash()
	}
	b.retether()
}

// retether starts tethers for the current beacon, and lets the others run out.
func (b *block) retether() {
	for _, t := range b.tethers {
		if t.expires == 0 {
			t.expires = b.h.now() + overlap
		}
	}
	heralds := b.plan.Heralds
	// Another holder's heralds advertise even while it is away, so they need a tether too.
	if own := b.h.door.address; b.Legs == 0 && b.beacon != nil && !slices.Contains(heralds, own) {
		heralds = append(slices.Clone(heralds), own)
	}
	for _, herald := range heralds {
		b.tethers = append(b.tethers, b.newTether(herald))
	}
	b.h.Loop.Wake(&b.task)
	b.h.survey.poke()
}

func (b *block) tethered() bool {
	return slices.ContainsFunc(b.tethers, func(t *ownTether) bool {
		return slices.ContainsFunc(t.lines, func(l *line) bool { return l.ready && l.held[t.id] })
	})
}

func (b *block) run() {
	h := b.h
	b.refresh()
	if b.stopped {
		return
	}
	if b.leaveAt != 0 && h.now() >= b.leaveAt {
		h.owner.remove(b)
		return
	}
	alarm := sched.Never
	b.tethers = slices.DeleteFunc(b.tethers, func(t *ownTether) bool {
		if t.expires != 0 && h.now() >= t.expires {
			t.cut()
			return true
		}
		if t.expires != 0 {
			alarm = min(alarm, t.expires)
		}
		return false
	})
	if b.review() {
		h.survey.poke()
	}
	if b.redraw != nil && b.maySign() && h.ownWork.Pass(&b.task) {
		b.sign()
	}
	for _, at := range []time.Duration{b.leaveAt, b.replaceAt} {
		if at > h.now() {
			alarm = min(alarm, at)
		}
	}
	h.Loop.At(&b.task, alarm)
}

func (b *block) maySign() bool {
	h := b.h
	return h.Table.CaughtUp() && (b.Legs == 0 || h.survey.settled() && (b.Legs == 1 || h.guards.working() != nil))
}

func every(claim.Address) bool { return true }

func (b *block) lost(herald claim.Address) bool {
	routed, _ := b.h.routed(herald)
	return !routed
}

// review decides whether a new beacon is due, and reports whether it wants another look soon.
func (b *block) review() (again bool) {
	if b.stopped || b.leaveAt != 0 || !b.h.survey.online {
		return false
	}
	switch hasHeralds := len(b.plan.Heralds) > 0; {
	case b.beacon == nil, b.Legs > 0 && !hasHeralds, b.Legs == 0 && hasHeralds && !b.signedOne:
		b.redraw = every
	case b.Legs > 0:
		again = b.reviewHeralds()
	}
	return again || b.redraw != nil
}

func (b *block) reviewHeralds() (again bool) {
	h, now := b.h, b.h.now()
	lost, orphanWait := 0, orphanedAfter
	for _, herald := range b.plan.Heralds {
		if routed, repairing := h.routed(herald); !routed {
			lost++
			if repairing && h.inTurmoil() {
				orphanWait = desertedAfter
			}
		}
	}
	routed, _ := h.routed(b.holder.Block)
	if routed && b.spread {
		b.silentRounds = 0
	}
	orphaned := lost == len(b.plan.Heralds)
	silent := !orphaned && (!routed || !b.spread) && b.tethered()
	// Heralds drawn in an island or a young mesh would mark where the owner was.
	outgrown := h.survey.doors > b.plan.Pool*3/2+2
	inIsland := h.survey.doors < b.plan.Pool*3/4

	b.redraw = nil
	switch {
	case b.StayDark && inIsland:
		b.orphanedSince, b.replaceAt = 0, 0
		return false
	case due(&b.orphanedSince, orphaned, now, orphanWait) && h.survey.onlineFor(orphanedAfter):
		b.redraw = every
	case due(&b.desertedSince, silent && b.spread && lost > 0, now, desertedAfter) && h.survey.onlineFor(desertedAfter):
		b.redraw = every
	case due(&b.silentSince, silent && !h.inTurmoil(), now, silentAfter<<min(b.silentRounds, 8)):
		b.redraw = every
	case lost == 0 && !outgrown && !b.blamed():
		b.replaceAt = 0
	case b.replaceAt == 0:
		b.replaceAt = now + h.between(minReplaceDelay, maxReplaceDelay)
		h.Loop.By(&b.task, b.replaceAt)
	case now >= b.replaceAt && outgrown:
		b.redraw = every
	case now >= b.replaceAt:
		b.redraw = func(herald claim.Address) bool { return b.lost(herald) || herald == b.suspect }
	}
	return orphaned || silent
}

// due reports whether a condition has held for wait. It keeps the start in since.
func due(since *time.Duration, holds bool, now, wait time.Duration) bool {
	if !holds {
		*since = 0
	} else if *since == 0 {
		*since = max(now, 1)
	}
	return holds && now >= *since+wait
}

func (b *block) blamed() bool { return slices.Contains(b.plan.Heralds, b.suspect) }

// blame has a herald that loses sessions replaced soon.
func (b *block) blame(herald claim.Address) {
	b.suspect, b.replaceAt = herald, b.h.now()+b.h.between(0, 5*time.Second)
	b.h.Loop.Wake(&b.task)
}

// sign starts the next beacon, with new heralds in place of those that redraw names.
func (b *block) sign() {
	h := b.h
	plan := claim.Plan{Pool: h.survey.doors, Signer: b.signer()}
	if b.Legs > 0 {
		plan.Heralds = b.drawHeralds()
		if len(plan.Heralds) == 0 {
			return
		}
	}
	if h.Policy.Plan != nil {
		h.Policy.Plan(b.holder.Block, &plan)
	}
	sequence := uint32(1)
	if b.beacon != nil {
		sequence = b.beacon.Sequence() + 1
	}
	if b.silentSince != 0 {
		// Two draws of heralds that all keep silent have probably been told nothing.
		if b.silentRounds++; b.silentRounds > 1 && b.Legs == 2 && h.owner.suspicions.Take(h.now(), silentAfter, 1) {
			h.guards.distrust(h.guards.working())
		}
	}
	// The salt covers the plan, so no two plans are ever sealed with one key.
	salt := claim.Derive(b.Key, "wick salt 1", fixed.Append(nil, [2]uint32{sequence, uint32(plan.Pool)}), plan.Signer[:], fixed.Append(nil, plan.Heralds))
	b.signedOne, b.suspect = true, claim.Address{}
	b.adopt(b.Key.Beacon(&b.Claim, sequence, [claim.SaltSize]byte(salt[:]), plan))
}

// drawHeralds draws evenly from all doors, so that the heralds say nothing about
// where the owner is. Our own would be the one herald that is never replaced, so
// it is left out, unless doors are so few that this would show instead.
func (b *block) drawHeralds() []claim.Address {
	h, pool := b.h, b.h.survey.pool()
	count := h.Policy.Heralds
	if count == 0 {
		// More heralds shorten paths, which a small mesh has no need of.
		count = min(max(len(pool)/16, 2), claim.MaxHeralds)
	}
	heralds := slices.DeleteFunc(slices.Clone(b.plan.Heralds), b.redraw)
	var retired []claim.Address
	for _, i := range h.rand.Perm(len(pool)) {
		switch door := pool[i].Address; {
		case len(heralds) >= count:
			return heralds
		case door == h.door.address && len(pool) > minPool:
		case !slices.Contains(b.plan.Heralds, door):
			heralds = append(heralds, door)
		case !slices.Contains(heralds, door):
			retired = append(retired, door)
		}
	}
	return append(heralds, retired[:min(len(retired), max(0, count-len(heralds)))]...)
}
