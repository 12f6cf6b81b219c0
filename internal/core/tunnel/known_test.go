package tunnel

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestFriendsWhoAllSendIntoASlowLineStayUp(t *testing.T) {
	n, home, allUp := star(t, line{mbit: 0.064, delay: 40 * ms, queue: 3 * time.Second}, 8)
	n.expect("up", 15*time.Second, allUp)
	n.run(30 * time.Second)
	for _, friend := range n.routers[1:] {
		friend.send(200_000)
	}
	var breach error
	if after := n.runUntil(time.Minute, func() bool { return !allUp() }); after < time.Minute {
		breach = fmt.Errorf("a tunnel went down after %v, when the first friend had delivered %d bytes", after, home.friends[0].received)
	}
	knownbug.Expect(t, "friends-swamp-a-slow-line", breach)
}
