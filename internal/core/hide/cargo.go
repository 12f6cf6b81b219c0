package hide

import (
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
)

// cargo is a tether as a line sees it.
type cargo struct {
	id     id
	herald claim.Address
	// seal returns the hand-over for this guest name, unless the herald's key is unknown just now.
	seal func(guest id) (sealedHandOver, bool)
	// fresh, if set, says whether the mesh has yet to hear of the beacon.
	fresh func() bool
	// deliver takes a reader's session that came by this tether.
	deliver func(end *flow.End, hello []byte)
	// troubled is told that the way to the herald keeps swallowing legs or sessions.
	troubled func()
}

type pending struct {
	op     byte
	tether id
}

func (l *line) add(c *cargo) {
	if l.cargo[c.id] == nil {
		l.cargo[c.id] = c
		l.order(opPut, c.id)
	}
}

func (l *line) remove(tether id) {
	if l.cargo[tether] != nil {
		delete(l.cargo, tether)
		l.order(opDrop, tether)
	}
}

// order queues a record. Without a leg there is no need: the next one starts by comparing sets.
func (l *line) order(op byte, tether id) {
	if l.ready {
		l.orders = append(l.orders, pending{op, tether})
		l.h.Loop.Wake(&l.task)
	}
}

// retrySealing is called when doors may have appeared.
func (l *line) retrySealing() {
	l.stuck = slices.DeleteFunc(l.stuck, func(tether id) bool {
		c := l.cargo[tether]
		if c == nil {
			return true
		}
		routed, _ := l.h.routed(c.herald)
		if routed {
			l.order(opPut, tether)
		}
		return routed
	})
}

// compare sends all tethers again unless the door has them. An owner that
// comes back to its guard therefore says no more than any other router.
func (l *line) compare(theirs digest) {
	wanted, held := digestOf(l.cargo), digestOf(l.held)
	sweep := theirs != wanted && theirs != held
	if sweep {
		l.order(opMark, id{})
	}
	if theirs != held {
		clear(l.held)
	}
	for _, tether := range sortedIDs(l.held) {
		if l.cargo[tether] == nil {
			l.order(opDrop, tether)
		}
	}
	for _, tether := range sortedIDs(l.cargo) {
		if theirs == wanted {
			l.held[tether] = true
		} else {
			l.order(opPut, tether)
		}
	}
	if sweep {
		l.order(opSweep, id{})
	}
}

func (l *line) sendOrders() {
	h, c := l.h, l.leg.channel
	for ; len(l.orders) > 0 && c.End.Room() > flow.MaxRecord; l.orders = l.orders[1:] {
		o := order{Op: l.orders[0].op, Tether: l.orders[0].tether}
		switch cargo := l.cargo[o.Tether]; {
		case o.Op == opDrop && !l.held[o.Tether], o.Op == opPut && (cargo == nil || l.held[o.Tether]):
			continue
		case o.Op == opDrop:
			delete(l.held, o.Tether)
		case o.Op == opPut:
			if l.first && !h.ownWork.Pass(&l.task) {
				return
			}
			var ok bool
			if o.Sealed, ok = cargo.seal(l.guest); !ok {
				l.stuck = append(l.stuck, o.Tether)
				continue
			}
			o.Herald, o.Fresh, l.held[o.Tether] = cargo.herald, cargo.fresh != nil && cargo.fresh(), true
		}
		sendPadded(c, &o)
	}
	if len(l.orders) == 0 {
		l.orders = nil
	}
}
