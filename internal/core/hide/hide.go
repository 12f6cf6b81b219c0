// Package hide keeps routes from pointing at owners. An owner hands its signed
// route to strangers' doors, which originate it as heralds and pass its
// sessions back through a guard:
//
//	reader ──flow──▶ herald ◀──line── guard ◀──line── owner
//
// Both lines speak one protocol: a guest keeps a set of tethers at a door. A
// door heralds the tethers that name it, and guards the rest by becoming a
// guest of the door they name. So one leg is an owner that is a guest of its
// heralds, and no leg is an owner that is a guest of itself.
package hide

import (
	"cmp"
	"math/rand/v2"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/session"
)

// Key exchanges and signatures take up to half a millisecond. This keeps them
// to most of a core, in bursts that delay a heartbeat by 20 ms at most.
const (
	workGap   = 600 * time.Microsecond
	workBurst = 40
	// Second legs that keep failing get three quarters of that work at most.
	retryGap = workGap * 4 / 3
)

// Policy holds the choices that the lab compares. The zero value is the
// default, and members' routers use no other.
type Policy struct {
	Heralds    int           // for each block, up to claim.MaxHeralds
	DoorShare  float64       // of all routers, whatever their uplink
	ForceDoor  bool          // open a door in any case
	MinDoors   int           // more routers open doors until there are this many
	GuardPool  float64       // guards come from this nearest share of doors
	NoPad      bool          // do not pad the first leg to the guard's radius, nor hand-overs to one time
	Wait       time.Duration // bound of the owner's secret wait; negative for none
	BothGuards bool          // always share the load with the standby
	FirstGuard claim.Address // stands in for the first draw of a guard
	Decoys     int           // idle legs to further doors
	Keepalive  time.Duration // mean gap on first legs
	SelfTest   time.Duration // mean gap between an owner's tests; negative for none
	// Plan may change a beacon's plan before it is signed.
	Plan func(block claim.Address, plan *claim.Plan)
	// Duty is told what this router's door learns each time it gains a tether or a leg.
	Duty func(now time.Duration, duty Duty)
}

func (p Policy) withDefaults() Policy {
	p.MinDoors = cmp.Or(p.MinDoors, 32)
	p.GuardPool = cmp.Or(p.GuardPool, 0.05)
	p.Wait = cmp.Or(p.Wait, 64*time.Millisecond)
	p.Keepalive = cmp.Or(p.Keepalive, 20*time.Second)
	p.SelfTest = cmp.Or(p.SelfTest, time.Minute)
	return p
}

// Duty is all that a door knows about one tether.
type Duty struct {
	Guest  [16]byte      // the same for all tethers of one owner at its guard
	Friend route.Friend  // the leg arrives from this friend,
	Label  flow.Label    // under this label
	Herald claim.Address // this router's own door, if it is the herald
	Block  claim.Address // known to a herald only
}

// Config connects a Hider to the rest of a router.
type Config struct {
	Policy     Policy
	Network    claim.Network
	Secret     [32]byte
	UplinkKbit int
	Loop       *sched.Loop
	Source     *rand.ChaCha8
	Table      *route.Table
	Flows      *flow.Switch
	Sessions   *session.Manager
	State      []byte       // the last value given to Save
	Save       func([]byte) // stores guards and herald duties
	Changed    func()       // the status of a held block may have changed
}

// Hider plays all of a router's parts in hiding owners: door, herald, guard and owner.
type Hider struct {
	Config
	rand *rand.Rand
	// Anyone can fill the queue of work for others, so this router's own has another.
	work, ownWork *sched.Gate
	// A guest can name heralds that refuse every leg, so such legs queue here first.
	retries *sched.Gate

	haste    sched.Budget
	slowness slowness // of first legs

	survey   survey
	door     door
	herald   herald
	guards   guards
	owner    owner
	awaiting map[claim.Address]map[id]*line // by guest name: lines whose door has no route
	saving   sched.Task
}

// New returns a hider that holds no blocks. It fails if State is unreadable.
func New(config Config) (*Hider, error) {
	config.Policy = config.Policy.withDefaults()
	h := &Hider{
		Config: config, rand: rand.New(config.Source),
		work: sched.NewGate(config.Loop, workGap, workBurst), ownWork: sched.NewGate(config.Loop, workGap, workBurst),
		retries:  sched.NewGate(config.Loop, retryGap, workBurst*3/4),
		awaiting: map[claim.Address]map[id]*line{},
	}
	h.survey.init(h)
	h.herald.init(h)
	h.guards.h = h
	h.owner.init(h)
	h.saving.Run = func() { h.Save(h.encodeState()) }
	if err := h.door.init(h); err != nil {
		return nil, err
	}
	return h, h.decodeState(config.State)
}

// RouteChanged tells the hider that the table's entry for a has changed.
func (h *Hider) RouteChanged(a claim.Address) {
	h.survey.poke()
	h.owner.routeChanged(a)
	h.herald.routeChanged(a)
	if lines, ok := h.awaiting[a]; ok {
		delete(h.awaiting, a)
		for _, name := range sortedIDs(lines) {
			h.Loop.Wake(&lines[name].task)
		}
	}
}

// SetUplink changes the configured uplink, on which the chance of a door depends.
func (h *Hider) SetUplink(kbit int) {
	h.UplinkKbit = kbit
	h.survey.poke()
}

// LinksChanged tells the hider that a tunnel went up or down, or that the table caught up.
func (h *Hider) LinksChanged() { h.survey.poke() }

// Accept takes a flow that has reached an address that this router originates.
func (h *Hider) Accept(a claim.Address, end *flow.End) {
	if a == h.door.address {
		h.door.accept(end)
	} else {
		h.herald.accept(a, end)
	}
}

// Door returns the address of this router's door, and whether it is open.
func (h *Hider) Door() (claim.Address, bool) { return h.door.address, h.door.open }

// Stats counts what this router does for others.
type Stats struct{ Guests, Guarded, Heralded int }

// Stats returns the current counts.
func (h *Hider) Stats() Stats {
	return Stats{Guests: len(h.door.guests), Guarded: h.door.guarded, Heralded: len(h.herald.duties)}
}

func (h *Hider) now() time.Duration { return h.Loop.Now() }

func (h *Hider) fill(secret []byte) { _, _ = h.Source.Read(secret) }

// between draws a duration from low up to high.
func (h *Hider) between(low, high time.Duration) time.Duration {
	return low + time.Duration(h.rand.Int64N(int64(high-low)))
}

// around draws a gap of a Poisson process, so the last event says nothing of the next.
func (h *Hider) around(mean time.Duration) time.Duration {
	return time.Duration(h.rand.ExpFloat64() * float64(mean))
}

// fraction returns a secret number below 1 that is the same in every run.
func (h *Hider) fraction(label string) float64 {
	return rand.New(rand.NewChaCha8(claim.Derive(h.Secret, label))).Float64()
}

// routed reports whether a flow to a has somewhere to go, now or after a repair.
func (h *Hider) routed(a claim.Address) (now, soon bool) {
	var hops [8]route.Hop
	r := h.Table.Route(a, hops[:0])
	return r.Local || len(r.Hops) > 0, r.Repairing
}

// doorClaim returns the claim to encrypt to, for a door that is routed or is our own.
func (h *Hider) doorClaim(a claim.Address) (claim.Claim, bool) {
	if a == h.door.address {
		return h.door.origin.Claim, true
	}
	if now, soon := h.routed(a); !now && !soon {
		return claim.Claim{}, false
	}
	c, ok := h.Table.Claim(a)
	return c, ok && c.Door()
}

// openDoor starts a flow to a door. Our own need not be open to others.
func (h *Hider) openDoor(a claim.Address, options flow.Options) *flow.End {
	if a != h.door.address {
		return h.Flows.Open(a, options)
	}
	near, far := h.Flows.Pipe()
	h.door.accept(far)
	return near
}
