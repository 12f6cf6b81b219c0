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
	// maxGreetings bounds the flows from one friend whose hello waits its turn.
	maxGreetings = 1024
	// sweepEvery is how often a door looks for guests and duties that have lapsed.
	sweepEvery = 5 * time.Minute
)

// door is this router's throwaway address, at which it heralds and guards for strangers.
type door struct {
	h       *Hider
	origin  claim.Origin
	address claim.Address
	key     channel.Key
	luck    float64 // decides whether and how soon the door opens

	open     bool
	wasOpen  bool          // before the restart, and owners rely on it
	closeAt  time.Duration // for a door that only a small mesh needed
	guests   map[id]*guest
	arrivals uint64 // of guests and tethers
	tethers  int
	guarded  int
	greeting map[route.Friend]int
	sweeping sched.Task
}

func deriveDoor(n claim.Network, secret [32]byte) (claim.Origin, claim.ServingKey) {
	return claim.NewDoor(n, claim.Derive(secret, "wick door 1"))
}

// DoorAddress returns the address of the door of the router with this secret.
func DoorAddress(n claim.Network, secret [32]byte) claim.Address {
	origin, _ := deriveDoor(n, secret)
	return origin.Claim.Address(n)
}

func (d *door) init(h *Hider) (err error) {
	origin, serving := deriveDoor(h.Network, h.Secret)
	*d = door{
		h: h, origin: origin, address: origin.Claim.Address(h.Network), luck: h.fraction("wick door luck 1"),
		guests: map[id]*guest{}, greeting: map[route.Friend]int{},
	}
	d.sweeping.Run = d.sweep
	d.key, err = channel.NewKey(&origin.Claim, serving)
	return err
}

// share returns the part of routers like this one that open a door. It comes
// to about a tenth in all. Owning blocks plays no part.
func (d *door) share() float64 {
	switch mbit := d.h.UplinkKbit / 1000; {
	case d.h.Policy.ForceDoor:
		return 1
	case d.h.Policy.DoorShare != 0:
		return d.h.Policy.DoorShare
	case d.h.UplinkKbit == 0:
		return 0.1
	case mbit < 20:
		return 0.005
	case mbit < 50:
		return 0.1
	}
	return 0.3
}

// review opens or closes the door, and reports whether it wants another look soon.
func (d *door) review() (again bool) {
	h := d.h
	regular := d.luck < d.share()
	if !d.open {
		// In a mesh with too few doors, the others open one by one until there
		// are enough. A large mesh has shown its own by then.
		scarce := h.survey.doors < h.Policy.MinDoors
		turn := time.Duration(d.luck * float64(2*time.Second))
		if regular || d.wasOpen || scarce && h.survey.onlineFor(turn) {
			d.open = h.Table.Originate(h.now(), d.origin) == nil
			h.saveSoon()
			h.herald.resumeSoon()
			h.Loop.By(&d.sweeping, h.now()+sweepEvery)
		}
		return scarce
	}
	if regular || h.survey.doors < 8*h.Policy.MinDoors {
		d.closeAt = 0
	} else if d.closeAt == 0 {
		d.closeAt = h.now() + h.between(time.Hour, 24*time.Hour)
	}
	return false
}

func (d *door) sweep() {
	h := d.h
	if d.closeAt != 0 && h.now() >= d.closeAt {
		h.Table.Withdraw(h.now(), d.address)
		d.open, d.wasOpen, d.closeAt = false, false, 0
		h.saveSoon()
	}
	for _, name := range sortedIDs(d.guests) {
		if g := d.guests[name]; g.leg == nil && h.now() >= g.forgetAt {
			g.forget()
		}
	}
	h.herald.sweep()
	if d.open || len(d.guests) > 0 || len(h.herald.duties) > 0 {
		h.Loop.By(&d.sweeping, h.now()+sweepEvery)
	}
}

// accept reads the first record of a flow to the door, when its turn comes.
func (d *door) accept(end *flow.End) {
	h := d.h
	h.await(end, func(record []byte) {
		friend, _, _ := end.Link()
		if d.greeting[friend] >= maxGreetings {
			end.Close()
			return
		}
		d.greeting[friend]++
		turn := &sched.Task{}
		turn.Run = func() {
			if end.Closed() || h.work.Pass(turn) {
				d.greeting[friend]--
				if end.Closed() || !d.greet(end, record) {
					end.Close()
				}
			}
		}
		h.Loop.Wake(turn)
	})
}

func (d *door) greet(end *flow.End, record []byte) bool {
	c, message, err := channel.Answer(end, d.h.Source, d.key, record)
	if err != nil {
		return false
	}
	switch record[0] {
	case tagLeg:
		var hello legHello
		_, ok := fixed.Cut(message, &hello)
		return ok && d.welcome(c, &hello)
	case tagDetour:
		var request detour
		_, ok := fixed.Cut(message, &request)
		// A detour to a door could be chained, to load the mesh many times over.
		if _, door := d.h.doorClaim(request.Block); ok && !door {
			end.Mask(request.Mask)
			d.h.join(end, d.h.Flows.Open(request.Block, flow.Options{}))
			return true
		}
	}
	return false
}
