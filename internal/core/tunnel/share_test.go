package tunnel

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

// swamp has all friends send without end, and returns an error if a tunnel goes down within a minute.
func swamp(n *network, allUp func() bool) error {
	n.expect("up", 15*time.Second, allUp)
	n.run(30 * time.Second)
	for _, friend := range n.routers[1:] {
		friend.send(1 << 30)
	}
	if after := n.runUntil(time.Minute, func() bool { return !allUp() }); after < time.Minute {
		return fmt.Errorf("a tunnel went down after %v", after)
	}
	return nil
}

func TestFriendsWhoAllSendIntoASlowLineStayUp(t *testing.T) {
	for _, c := range []struct {
		kbit    float64
		friends int
	}{{64, 3}, {64, 8}, {256, 8}, {256, 16}, {1000, 16}} {
		for _, queue := range []time.Duration{100 * ms, 500 * ms, 3 * time.Second} {
			t.Run(fmt.Sprint(c, queue), func(t *testing.T) {
				t.Parallel()
				n, home, allUp := star(t, line{mbit: c.kbit / 1000, delay: 40 * ms, queue: queue}, c.friends)
				if err := swamp(n, allUp); err != nil {
					t.Fatal(err)
				}
				even := c.kbit * 1000 / 8 * 60 / float64(c.friends)
				for id, f := range home.friends[:c.friends] {
					if part := float64(f.received) / even; part < 0.1 {
						t.Errorf("friend %d delivered %.2f of an even part of the line", id, part)
					}
				}
			})
		}
	}
}

func TestSharesEndWithTheLoad(t *testing.T) {
	n, home, allUp := star(t, line{mbit: 0.256, delay: 40 * ms, queue: 500 * ms}, 8)
	n.check(swamp(n, allUp))
	for _, friend := range n.routers[2:] {
		friend.friends[0].backlog = 0
	}
	n.run(40 * time.Second)
	before := home.friends[0].received
	n.run(20 * time.Second)
	if kbit := (home.friends[0].received - before) * 8 / 20 / 1000; kbit < 200 {
		t.Errorf("the last busy friend delivers %d kbit/s of 256", kbit)
	}
}

func TestSharesEndWhenASlowLineRecovers(t *testing.T) {
	n, home, allUp := star(t, line{mbit: 0.064, delay: 40 * ms, queue: 500 * ms}, 8)
	n.check(swamp(n, allUp))
	home.line.mbit, home.downlink.mbit = 4, 4
	before := home.friends[0].received
	n.run(15 * time.Second)
	var breach error
	if got := home.friends[0].received - before; got < 50<<10 {
		breach = fmt.Errorf("a friend has delivered %d bytes in 15 s, though its part of the line carries a page in one", got)
	}
	knownbug.Expect(t, "shares-outlast-a-slow-spell", breach)
}

func TestALineThatIsNotFullGivesNoShares(t *testing.T) {
	for name, trouble := range map[string]func(n *network){
		"it loses a third":  func(n *network) { n.drop = func(datagram) bool { return n.rand.IntN(3) == 0 } },
		"it keeps stalling": func(n *network) { n.drop = func(datagram) bool { return n.now%(2*time.Second) < 500*ms } },
		"three friends die": func(n *network) {
			for _, r := range n.routers[5:] {
				r.dead = true
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, home, allUp := star(t, line{mbit: 20, delay: 20 * ms, queue: 100 * ms}, 7)
			n.expect("up", 15*time.Second, allUp)
			for _, friend := range n.routers[1:4] {
				friend.SetRateLimit(minRate)
				friend.send(1 << 30)
			}
			n.run(10 * time.Second)
			trouble(n)
			if after := n.runUntil(2*time.Minute, func() bool { return home.intake.share > 0 }); after < 2*time.Minute {
				t.Errorf("friends were held to %.0f bytes a second after %v", home.intake.share, after)
			}
		})
	}
}

func TestLightTrafficSeldomExcusesFriendsWhoHaveDied(t *testing.T) {
	const trials = 40
	late := 0
	for trial := range trials {
		n, home, allUp := star(t, line{mbit: 20, delay: 20 * ms, queue: 100 * ms}, 5)
		n.expect("up", 15*time.Second, allUp)
		chat := func(length time.Duration) {
			for end := n.now + length; n.now < end; n.run(scaled(time.Second/time.Duration(2+trial), n.rand.ExpFloat64()) % (end - n.now + ms)) {
				n.routers[1+n.rand.IntN(3)].send(600)
			}
		}
		chat(3 * time.Second)
		n.routers[4].dead, n.routers[5].dead = true, true
		if chat(2 * downAfter); home.friends[3].up || home.friends[4].up {
			late++
		}
	}
	if t.Log(late); late > trials/20 {
		t.Errorf("in %d of %d trials a dead friend's tunnel stayed up", late, trials)
	}
}

func TestThePayloadThatHoldsUpTheRestIsSentAgainFirst(t *testing.T) {
	var q resendQueue
	for _, sequence := range []uint64{7, 8, 9, 2, 3} {
		q.push(sequence)
	}
	var order []uint64
	for ; len(q) > 0; q.pop() {
		order = append(order, q[0])
	}
	if !slices.Equal(order, []uint64{2, 3, 7, 8, 9}) {
		t.Errorf("they go in the order %v", order)
	}
}
