package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAnUnconfirmedFriendCarriesNoOwnSessionEvenAlone(t *testing.T) {
	t.Parallel()
	w := newTwoWays(t, 1)
	site := w.routers[20]
	theirs, newcomer := site.claim(2), w.carrier()
	direct := []claim.Address{w.owner.claim(0), w.owner.claim(1)}
	id := slices.IndexFunc(w.owner.friends, func(i int) bool { return w.routers[i] == newcomer })
	w.owner.node.SetUnconfirmed([]tunnel.PeerID{tunnel.PeerID(id)}, false)
	w.run(20 * time.Second)
	confirmed := w.carrier()
	w.owner.fetch(theirs, 50).from(site, promised)
	if confirmed == newcomer || w.sent[newcomer] > 0 {
		t.Fatalf("the unconfirmed friend was sent %d bytes", w.sent[newcomer])
	}

	confirmed.kill()
	clear(w.legs)
	before, requests := w.owner.node.Counts(), w.owner.requests
	for i := range 4 {
		w.routers[12].fetch(direct[i%2], 1)
		w.owner.fetch(theirs, 1)
		w.routers[12].fetch(w.block, 1)
		w.run(15 * time.Second)
		if i == 0 {
			before = w.owner.node.Counts() // the first hellos left by the friend who had died
		}
	}
	// The owner's door is open, so others' detours and controls may pass it.
	if after := w.owner.node.Counts(); w.legs[newcomer] > 0 || after != before || w.owner.requests > requests {
		t.Fatalf("once it was the last one up, it was sent %d legs and %d answers, and %+v became %+v", w.legs[newcomer], w.owner.requests-requests, before, after)
	}

	w.owner.node.SetUnconfirmed(nil, false)
	w.owner.fetch(theirs, 1).from(site, promised)
	w.routers[12].fetch(w.block, 1).from(w.owner, promised)
}

func TestAnUnconfirmedFriendCarriesNoOwnSessionInATinyMesh(t *testing.T) {
	for name, size := range map[string]int{"of a first member": 2, "beside a confirmed one": 3} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, size, 1)
			inviter, newcomer := m.routers[0], m.routers[m.routers[0].friends[0]]
			for _, r := range m.routers[1:] {
				r.friends = []int{0}
			}
			m.start()
			block := inviter.claim(2)
			inviter.node.SetUnconfirmed([]tunnel.PeerID{0}, size == 2)
			m.run(30 * time.Second)
			newcomer.fetch(block, 1)
			m.run(30 * time.Second)
			var breach error
			if inviter.requests > 0 {
				breach = fmt.Errorf("the inviter has answered %d requests that it brought", inviter.requests)
			}
			knownbug.Expect(t, "tiny-mesh-trusts-an-unconfirmed-friend", breach)
		})
	}
}
