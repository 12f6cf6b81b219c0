package node_test

import (
	"testing"
	"time"
)

func TestAFriendPastItsCapIsSeenToOfferNoRoute(t *testing.T) {
	m, others := withOutsiders(t, 8, 1, 1)
	member, friend := others[0], m.routers[0]
	member.join(friend)
	m.start()
	if m.run(10 * time.Second); member.node.Routeless(0) {
		t.Fatal("a friend with transit offers no route")
	}
	friend.reachCap()
	m.must("the member sees it", 30*time.Second, func() bool { return member.node.Routeless(0) })
	friend.node.SetTransit(m.loop.Now(), true)
	friend.flush()
	m.must("the routes are back", 30*time.Second, func() bool { return !member.node.Routeless(0) })
}
