package door

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
)

func TestAJunctionEndsWhenBothSidesCloseWithBytesUnread(t *testing.T) {
	r := newRig(t)
	owner := r.owner()
	reader := r.knock("hello")
	site := r.answer(owner)
	for _, end := range []*flow.End{reader, site} {
		for range 20 {
			end.Write(make([]byte, 32<<10))
			r.Pass(time.Millisecond)
		}
	}
	reader.Close()
	site.Close()
	if r.Pass(time.Hour); r.junctions() != 0 {
		t.Errorf("%d junctions are left", r.junctions())
	}
}

// A herald has the whole tether, so it can put that at every door of the mesh.
func TestAHeraldCannotTryDoorsToFindTheGuard(t *testing.T) {
	newcomers := func(atTheGuard bool) int {
		r := newRig(t)
		r.owner()
		tried, before := r.door(), r.herald.Stats().Guests
		if atTheGuard {
			tried = r.guard
		}
		r.guest(tried, leg.Guard, r.tether(0))
		r.Pass(time.Second)
		return r.herald.Stats().Guests - before
	}
	if right, wrong := newcomers(true), newcomers(false); right != wrong {
		t.Errorf("the guard comes as %d new guests, and another door as %d", right, wrong)
	}
}

func TestManyGuestsOfOneFriendCannotQueueSecondsOfWork(t *testing.T) {
	r := newRig(t)
	owner := r.owner()
	var crowd []*guest
	for range 40 {
		crowd = append(crowd, r.guest(r.herald, leg.Entry))
	}
	r.Pass(time.Second)
	for _, g := range crowd {
		for range maxQueued {
			g.Call(&leg.Call{}, nil)
		}
	}
	r.Pass(500 * time.Millisecond)
	if r.knock("hello"); len(owner.visits) != 1 {
		t.Error("a hello still waits behind the flood")
	}
}

func TestOneGuestsFloodLeavesRoomForAnotherBehindTheSameFriend(t *testing.T) {
	r := newRig(t)
	owner, flooder := r.owner(), r.guest(r.herald, leg.Entry)
	r.Pass(time.Second)
	for range 20 * maxQueued {
		flooder.Call(&leg.Call{}, nil)
	}
	r.knock("hello")
	if r.Pass(200 * time.Millisecond); len(owner.visits) != 1 {
		t.Error("the hello was refused")
	}
}

func TestAGuardKeepsBoundedTethersForOneBlock(t *testing.T) {
	r := newRig(t)
	g := r.guest(r.guard, leg.Guard)
	for n := range 2 * maxSeconds {
		tether := &leg.Tether{Claim: r.claim, Seat: [8]byte{byte(n), byte(n >> 8)}}
		g.Put(tether.ID(), tether)
	}
	if r.Pass(time.Second); r.guard.Stats().Guarded != maxSeconds {
		t.Errorf("%d are kept", r.guard.Stats().Guarded)
	}
	g.Close()
	if r.Pass(time.Second); r.guard.Stats() != (Stats{}) || r.guard.guard.wards != 0 {
		t.Errorf("%+v and %d wards are left", r.guard.Stats(), r.guard.guard.wards)
	}
}

func TestTheMemoryOfHellosIsSharedAmongAGuardsGuests(t *testing.T) {
	const wards = 1024
	g, w := &guard{wards: wards}, &ward{}
	for n := range 3 * maxSeen {
		w.see(helloHash{byte(n), byte(n >> 8)}, g.seenLimit())
	}
	if all := wards * (len(w.seen) + len(w.seenBefore)); all > 2*maxSeenInAll {
		t.Errorf("they could have %d remembered", all)
	}
}
