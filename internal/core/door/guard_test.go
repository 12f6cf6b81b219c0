package door

import (
	"bytes"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
)

// An entry and a herald have seen a reader's hello and its proof, but have no link.
func TestAReplayedHelloDoesNotReachAnUnlistedOwner(t *testing.T) {
	r := newRig(t)
	r.secret = claim.Secret{3}
	owner := r.owner()
	reader := r.knock("hello")
	site := r.answer(owner)
	r.knock("hello")
	site.Write([]byte("a page"))
	r.Pass(2 * holdFor)
	r.knock("hello")
	reader.Close()
	site.Close()
	r.Pass(time.Hour)
	r.knock("hello")
	if len(owner.visits) != 1 {
		t.Errorf("the owner had %d visits", len(owner.visits))
	}
	if r.knock("another"); len(owner.visits) != 2 {
		t.Error("a new hello does not reach it either")
	}
}

func TestAGuardChecksTheGateThatAHeraldHasNot(t *testing.T) {
	r := newRig(t)
	r.secret = claim.Secret{3}
	owner := r.owner()
	r.second().Branch(message(&leg.Visit{Proof: r.call("hello").Proof}, "altered"))
	if r.Pass(time.Second); len(owner.visits) != 0 {
		t.Error("a herald can cause traffic on the owner's leg")
	}
}

func TestEveryCopyOfAHelloGetsTheReplyAndThePageFollowsTheReader(t *testing.T) {
	for speaker := range 3 {
		r := newRig(t)
		owner := r.owner()
		copies := []*flow.End{r.knock("hello"), r.knock("hello")}
		site := r.answer(owner)
		site.Write([]byte("a page"))
		r.Pass(time.Second)
		copies = append(copies, r.knock("hello"))
		for i, end := range copies {
			if reply, _ := end.ReadRecord(); string(reply) != "a reply" || end.Buffered() != []int{len("a page"), 0, 0}[i] {
				t.Errorf("copy %d has %q and %d bytes more", i, reply, end.Buffered())
			}
		}
		copies[speaker].Write([]byte("ack"))
		r.Pass(time.Second)
		site.Write([]byte(" and more"))
		r.Pass(time.Second)
		page := make([]byte, copies[speaker].Buffered())
		if copies[speaker].Read(page); !bytes.Equal(page, []byte("a page and more")) || site.Buffered() != len("ack") {
			t.Errorf("copy %d has %q after it spoke, and the site has %d bytes", speaker, page, site.Buffered())
		}
		if !copies[(speaker+1)%3].Closed() {
			t.Error("another copy stays open")
		}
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
	if r.Pass(time.Second); r.guard.Stats() != (Stats{}) || r.guard.guard.guests != 0 {
		t.Errorf("%+v and %d guests are left", r.guard.Stats(), r.guard.guard.guests)
	}
}

func TestTheMemoryOfHellosIsSharedAmongAGuardsGuests(t *testing.T) {
	const guests = 1024
	g, w := &guard{guests: guests}, &guestState{}
	for n := range 3 * maxSeen {
		w.see(helloHash{byte(n), byte(n >> 8)}, g.seenLimit())
	}
	if all := guests * (len(w.seen) + len(w.seenBefore)); all > 2*maxSeenInAll {
		t.Errorf("they could have %d remembered", all)
	}
}

// Its herald would otherwise wait for this guard, although it has another.
func TestEveryCopyOfAHelloIsToldThatItHasNowhereToGo(t *testing.T) {
	r := newRig(t)
	owner := r.owner()
	r.Table.Withdraw(r.Loop.Now(), r.guard.Address())
	owner.HangUp()
	for i := range 2 {
		r.Pass(100 * time.Millisecond)
		end := r.second().Branch(message(&leg.Visit{}, "hello"))
		r.Pass(100 * time.Millisecond)
		if record, ok := end.ReadRecord(); !ok || len(record) != leg.WaitingSize {
			t.Errorf("copy %d has %q, %v", i, record, ok)
		}
	}
}
