package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/tunnel"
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
