package door

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/harness/solo"
)

// traveller is a guest that can lose all its routes.
type traveller struct {
	guest
	dialer *leg.Dialer
}

func (r *rig) traveller(at *Door, role leg.Role) *traveller {
	g := &traveller{dialer: r.Dialer()}
	g.Guest = g.dialer.Guest(at.Address(), leg.ID{0xff}, leg.Options{
		Role: role, Unpadded: true, Keepalive: time.Hour, Visit: func(end *flow.End, _ *leg.Leg, _ []byte) { g.visits = append(g.visits, end) },
	})
	return g
}

func (r *rig) leave(g *traveller) {
	r.Pass(5 * time.Second)
	g.dialer.Table = route.New(route.Config{Network: solo.Network, Rand: r.Source})
	g.HangUp()
}

func (r *rig) comeBack(g *traveller) {
	g.dialer.Table = r.Table
	g.Wake()
}

func TestAHelloForADeadOwnerGoesByNoMoreHeraldsThanAnother(t *testing.T) {
	r := newRig(t)
	owner, call := r.traveller(r.guard, leg.Guard), r.call("hello")
	owner.Put(r.tether(0).ID(), r.tether(0))
	for i := range call.Heralds {
		call.Heralds[i] = r.herald.Address() // the rig's entry reaches no other
	}
	r.leave(owner)
	r.Pass(awayAfter + time.Second)
	reader := r.reader.Call(call, []byte("hello"))
	r.Pass(time.Second)
	asked := r.herald.herald.live
	if notice, _ := reader.ReadRecord(); asked != 2 || len(notice) != leg.AwaySize || reader.Buffered() > 0 {
		t.Errorf("%d heralds have the hello, and the reader has %q and %d bytes more", asked, notice, reader.Buffered())
	}
}

func TestAHeldHelloGoesOnAsSoonAsThereIsALeg(t *testing.T) {
	for role, name := range map[leg.Role]string{leg.Guard: "guard", leg.Herald: "herald"} {
		r := newRig(t)
		at := map[leg.Role]*Door{leg.Guard: r.guard, leg.Herald: r.herald}[role]
		g := r.traveller(at, role)
		g.Put(r.tether(0).ID(), r.tether(0))
		r.leave(g)
		r.knock("the first")
		r.Pass(waitFor - time.Second)
		r.knock("the second")
		r.Pass(waitFor / 2)
		r.comeBack(g)
		if r.Pass(time.Millisecond); len(g.visits) != 1 {
			t.Errorf("the %s's guest has had %d visits", name, len(g.visits))
		}
		r.leave(g)
		r.knock("the third")
		if r.Pass(time.Minute); len(r.guard.held)+len(r.herald.held) > 0 {
			t.Errorf("the %s remembers a hello that has given up", name)
		}
	}
}

// In a split, a herald has lost the guard itself.
func TestAReaderIsToldWhenEveryHeraldWaits(t *testing.T) {
	r := newRig(t)
	guard := r.traveller(r.herald, leg.Herald)
	guard.Put(r.tether(0).ID(), r.tether(0))
	r.leave(guard)
	reader := r.knock("hello")
	if r.Pass(awayAfter / 2); reader.Buffered() > 0 {
		t.Error("a leg that is being opened again is taken for an outage")
	}
	r.Pass(awayAfter / 2)
	if notice, _ := reader.ReadRecord(); len(notice) != leg.AwaySize {
		t.Errorf("the reader has %q", notice)
	}
}

// After a cut, few of a block's heralds have their legs back, and the entry must find those.
func TestAnUnlistedBlocksHeraldWithNoLegSendsTheEntryOnAtOnce(t *testing.T) {
	r := newRig(t)
	r.secret = claim.Secret{3}
	guard := r.traveller(r.herald, leg.Herald)
	guard.Put(r.tether(0).ID(), r.tether(0))
	r.leave(guard)
	entry := r.herald.entry.knock(way{door: r.herald.Address()}, r.call("hello"), []byte("hello"))
	r.Pass(time.Millisecond)
	if record, ok := entry.ReadRecord(); !ok || len(record) != leg.WaitingSize {
		t.Errorf("the entry has %q, %v", record, ok)
	}
}
