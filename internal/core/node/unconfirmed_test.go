package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestAnUnconfirmedFriendCarriesNoOwnSessionEvenAlone(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newTwoWays(t, 1)
	site := w.Routers[20]
	theirs, newcomer := site.Claim(2), w.carrier()
	direct := []claim.Address{w.owner.Claim(0), w.owner.Claim(1)}
	id := slices.IndexFunc(w.owner.Friends, func(i int) bool { return w.Routers[i] == newcomer })
	w.owner.Node.SetUnconfirmed([]tunnel.PeerID{tunnel.PeerID(id)})
	w.Run(20 * time.Second)
	confirmed := w.carrier()
	w.owner.Fetch(theirs, 50).From(site, promised)
	if confirmed == newcomer || w.sent[newcomer] > 0 {
		t.Fatalf("the unconfirmed friend was sent %d bytes", w.sent[newcomer])
	}

	confirmed.Kill()
	clear(w.legs)
	before, requests := w.owner.Node.Counts(), w.owner.Requests
	for i := range 4 {
		w.Routers[12].Fetch(direct[i%2], 1)
		w.owner.Fetch(theirs, 1)
		w.Routers[12].Fetch(w.block, 1)
		w.Run(15 * time.Second)
		if i == 0 {
			before = w.owner.Node.Counts() // the first hellos left by the friend who had died
		}
	}
	// The owner's door is open, so others' detours and controls may pass it.
	if after := w.owner.Node.Counts(); w.legs[newcomer] > 0 || after != before || w.owner.Requests > requests {
		t.Fatalf("once it was the last one up, it was sent %d legs and %d answers, and %+v became %+v", w.legs[newcomer], w.owner.Requests-requests, before, after)
	}

	w.owner.Node.SetUnconfirmed(nil)
	w.owner.Fetch(theirs, 1).From(site, promised)
	w.Routers[12].Fetch(w.block, 1).From(w.owner, promised)
}

func TestAnUnconfirmedFriendCarriesNoOwnSessionInATinyMesh(t *testing.T) {
	for name, size := range map[string]int{"of a first member": 2, "beside a confirmed one": 3} {
		t.Run(name, func(t *testing.T) {
			m := nodemesh.New(t, size, 1)
			inviter, newcomer := m.Routers[0], m.Routers[m.Routers[0].Friends[0]]
			for _, r := range m.Routers[1:] {
				r.Friends = []int{0}
			}
			m.Start()
			block := inviter.Claim(2)
			inviter.Node.SetUnconfirmed([]tunnel.PeerID{0})
			m.Run(30 * time.Second)
			newcomer.Fetch(block, 1)
			m.Run(30 * time.Second)
			if slices.Contains(slices.Concat(inviter.Node.Guards(), inviter.Node.Entries()), inviter.Node.Door().Dialer.Self) {
				t.Error("the inviter uses its own door, which traffic reaches by any friend")
			}
			if size == 2 && inviter.Requests > 0 { // or else the confirmed friend is the guard, and has brought them
				t.Errorf("the inviter has answered %d requests that it brought", inviter.Requests)
			}
			inviter.Node.SetUnconfirmed(nil)
			newcomer.Fetch(block, 1).From(inviter, promised)
		})
	}
}
