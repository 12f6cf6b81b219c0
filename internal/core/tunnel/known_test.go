package tunnel

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

// swamp has all friends send into a line with a shallow buffer, and returns an error if a tunnel goes down.
func swamp(t *testing.T, mbit float64, friends int, seeds uint64) (breach error) {
	for seed := uint64(0); seed < seeds && breach == nil; seed++ {
		n, _, allUp := seededStar(t, seed, line{mbit: mbit, delay: 40 * ms, jitter: 2 * ms, queue: 100 * ms}, friends)
		n.expect("up", 15*time.Second, allUp)
		n.run(30 * time.Second)
		for _, friend := range n.routers[1:] {
			friend.send(1 << 30)
		}
		if after := n.runUntil(time.Minute, func() bool { return !allUp() }); after < time.Minute {
			breach = fmt.Errorf("with seed %d, a tunnel went down after %v", seed, after)
		}
	}
	return breach
}

func TestFriendsWhoSendIntoASlowLineStayUpWhateverTheDraws(t *testing.T) {
	long.Test(t)
	if err := errors.Join(swamp(t, 1, 16, 16), swamp(t, 0.064, 3, 16)); err != nil {
		t.Error(err)
	}
}

func TestFriendsStayUpBehindABufferOfOnePacket(t *testing.T) {
	knownbug.Expect(t, "friends-swamp-a-slow-line", swamp(t, 0.064, 2, 32))
}

// One seed in 400 shows it, and another processor may round its way past that.
func TestSpikesThatHaveEndedLeaveNoQueue(t *testing.T) {
	n, a, b := connect(t, 60, line{mbit: 5, delay: 15 * ms, queue: time.Second}, 0)
	starved := func(r *rand.Rand) (hold, calm time.Duration) {
		return 10*ms + scaled(90*ms, r.Float64()), scaled(80*ms, r.ExpFloat64())
	}
	n.spike(starved, true, &a.line, &b.line)
	saturate(n, a, b, 4*time.Second)
	a.line.spikes, b.line.spikes = nil, nil
	saturate(n, a, b, 4*time.Second)
	saturate(n, a, b, 8*time.Second)
	var breach error
	if median := quantile(a.line.waits, 0.5); median > 40*ms {
		breach = fmt.Errorf("packets wait %v on a calm line", median.Round(ms))
	}
	knownbug.Unsteady(t, "stalls-leave-a-standing-queue", breach)
}

// If one draw in 200 loses a tunnel, one change to the draws in 13 fails the test of 16 draws above.
func TestFriendsWhoSendIntoASlowLineStayUpInManyMoreDraws(t *testing.T) {
	long.Heavy(t)
	knownbug.Unsteady(t, "seeded-tests-tip", swamp(t, 0.064, 3, 200))
}
