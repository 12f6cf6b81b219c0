package node_test

import (
	"testing"
	"time"
)

func TestAFriendPastItsCapIsSeenToOfferNoRoute(t *testing.T) {
	m, others := withOutsiders(t, 8, 1, 1)
	member, friend := others[0], m.Routers[0]
	join(member, friend)
	m.Start()
	if m.Run(10 * time.Second); member.Node.Routeless(0) {
		t.Fatal("a friend with transit offers no route")
	}
	reachCap(friend)
	m.Must("the member sees it", 30*time.Second, func() bool { return member.Node.Routeless(0) })
	friend.Node.SetTransit(m.Loop.Now(), true)
	friend.Flush()
	m.Must("the routes are back", 30*time.Second, func() bool { return !member.Node.Routeless(0) })
}
