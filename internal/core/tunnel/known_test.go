package tunnel

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestFriendsWhoSendIntoASlowLineStayUpWhateverTheDraws(t *testing.T) {
	var breach error
	for seed := uint64(0); seed < 16 && breach == nil; seed++ {
		n, _, allUp := seededStar(t, seed, line{mbit: 1, delay: 40 * ms, jitter: 2 * ms, queue: 100 * ms}, 16)
		n.expect("up", 15*time.Second, allUp)
		n.run(30 * time.Second)
		for _, friend := range n.routers[1:] {
			friend.send(1 << 30)
		}
		if after := n.runUntil(time.Minute, func() bool { return !allUp() }); after < time.Minute {
			breach = fmt.Errorf("with seed %d, a tunnel went down after %v", seed, after)
		}
	}
	knownbug.Expect(t, "friends-swamp-a-slow-line", breach)
}
