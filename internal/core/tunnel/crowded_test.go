package tunnel

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func TestFriendsWhoAllSendIntoASlowLineStayUp(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		kbit    float64
		friends int
		queue   time.Duration
	}{{64, 8, 3 * time.Second}, {128, 8, 500 * ms}, {256, 8, 100 * ms}, {256, 16, 500 * ms}, {256, 16, 3 * time.Second}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			n, home, allUp := star(t, line{mbit: c.kbit / 1000, delay: 40 * ms, queue: c.queue}, c.friends)
			n.expect("up", 15*time.Second, allUp)
			n.run(30 * time.Second)
			for _, friend := range n.routers[1:] {
				friend.send(200_000)
			}
			if after := n.runUntil(time.Minute, func() bool { return !allUp() }); after < time.Minute {
				t.Fatalf("a tunnel went down after %v", after)
			}
			for id, f := range home.friends[:c.friends] {
				if even := int(c.kbit*125*60) / c.friends; f.received < even/10 {
					t.Errorf("friend %d delivered %d bytes, where an even share is %d", id, f.received, even)
				}
			}
		})
	}
}

func TestALineThatHasJustBecomeSlowIsFloodedOnlyOnce(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, line{mbit: 20, delay: 10 * ms, queue: time.Hour}, 20)
		n.transfer(a, b, 1<<20, time.Second)
		a.line.mbit = 0.256
		a.send(300_000)
		n.expect("the line's rate is found", 3*time.Second, func() bool { return a.info().Rate < 48_000 })
		n.drain(a, b, 12*time.Second)
		for range 3 {
			n.run(time.Duration(seed) * 500 * ms)
			a.line.waits = nil
			n.transfer(a, b, 300_000, 15*time.Second)
			if longest := quantile(a.line.waits, 1); longest > 2*time.Second {
				t.Fatalf("a packet waited for %v", longest)
			}
		}
	})
}

// Acknowledgements wait behind seconds of what the friend sends, as in the buffers of a TCP connection.
func TestAQueueOnTheWayBackSlowsNoSender(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, line{mbit: 20, delay: 600 * ms}, 0)
		for i := range 400 {
			b.line.delay = 600*ms + min(time.Duration(min(i, 399-i))*100*ms, 5*time.Second)
			a.send(2000)
			n.run(100 * ms)
		}
		n.transfer(a, b, 300_000, 3*time.Second)
	})
}
