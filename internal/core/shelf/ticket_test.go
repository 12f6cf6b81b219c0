package shelf

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/harness/virtual"
)

// copied returns a spent order, whose door has copied the piece from another.
func (r *rig) copied(t *testing.T, after time.Duration) Order {
	r.lend("an essay")
	virtual.Pass(&r.loop, after)
	order := r.lend("an essay").Order
	if got := r.get(order); got != "an essay" || order.From == (claim.Address{}) {
		t.Fatalf("a reader got %q by %+v", got, order)
	}
	return order
}

// A shelf hears of no revocation, so an order must end with its request.
func TestAnOrderOpensNothingOnceItsRequestIsOver(t *testing.T) {
	for name, change := range map[string]func(*Order){
		"as it was":           func(*Order) {},
		"with another serial": func(o *Order) { o.Ticket.Serial[0]++ },
		"with another tag":    func(o *Order) { o.Ticket.Tag[0]++ },
		"at its source":       func(o *Order) { o.Door.Address, o.From = o.From, o.Door.Address },
		"at a third door":     func(o *Order) { o.Door, o.From = numbered(0), o.Door.Address },
	} {
		r := newRig(200)
		order := r.copied(t, time.Second)
		change(&order)
		for range 4 {
			if r.get(order) != "" {
				t.Errorf("%s, the order draws the piece again after %v", name, r.loop.Now())
			}
			virtual.Pass(&r.loop, Life/2)
		}
	}
}

func TestAReaderThatAsksForACopyGetsNoByteOfIt(t *testing.T) {
	r := newRig(200)
	r.copied(t, time.Second)
	for _, own := range []bool{false, true} {
		order := r.lend("an essay").Order
		asking := request{Kind: kindCopy, Place: order.Place, To: order.Door.Address}
		if own {
			asking.To = numbered(0).Address
		}
		c := r.call(channel.Peer{Address: order.From}, fixed.Append(nil, &asking))
		if virtual.Pass(&r.loop, time.Second); c.End.Heard() || r.stores[0].Bytes() > 0 {
			t.Errorf("it has got bytes; to its own door: %v", own)
		}
	}
}

func TestCopyingDoesNotProlongAPiece(t *testing.T) {
	r := newRig(200)
	r.copied(t, Life/2)
	virtual.Pass(&r.loop, Life/2+time.Second)
	if slices.ContainsFunc(r.stores, func(s *Store) bool { return s.Bytes() > 0 }) {
		t.Error("a door still has it")
	}
}
