package tunnel

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/tunnel/locate"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAStrangerDoesNotHearOfAMove(t *testing.T) {
	n, a, b, others := chain(t, 1, 3)
	n.expect("up", 15*time.Second, bothUp(a, b))
	n.run(time.Minute)
	notes := n.controlsTo(others[1], locate.Pass, locate.Relay)
	a.renumber(1)
	n.run(20 * time.Second)
	var breach error
	if len(*notes) > 0 {
		breach = fmt.Errorf("a router that is no friend of the mover saw %d notes", len(*notes))
	}
	knownbug.Expect(t, "strangers-hear-of-a-move", breach)
}

// replayAfterRestart plays back all that was sent while record ran, to a router that has since restarted with
// the hellos that it had stored, and whose friend is off. It returns an error if that draws an answer.
func replayAfterRestart(n *network, a, b *router, record func() (stored []LastHello)) (breach error) {
	var recorded []datagram
	n.tap = func(d datagram) {
		if d.data[0] == typeHello {
			recorded = append(recorded, d)
		}
	}
	stored := record()
	dates := a.Dates(a.now(), 0)
	stranger := netip.MustParseAddrPort("203.0.113.1:1")
	n.tap = func(d datagram) {
		if d.to == stranger {
			breach = errors.New("whoever sent a recorded hello got an answer")
		}
	}
	b.dead = true
	a.restart()
	a.await(0, b)
	a.RecallHellos(0, stored)
	a.RecallDates(a.now(), 0, dates)
	for _, d := range recorded {
		n.inject(datagram{from: stranger, to: a.address, data: d.data})
		n.run(100 * ms)
	}
	return breach
}

func TestARestartedRouterAnswersNoHelloThatItHadSeen(t *testing.T) {
	for _, swapped := range []bool{false, true} {
		n, a, b := twoRouters(t, 1)
		if swapped {
			a, b = b, a
		}
		n.check(replayAfterRestart(n, a, b, func() []LastHello {
			a.dial(0, b)
			for range 20 {
				b.restart()
				b.dial(0, a)
				n.run(2 * time.Second)
			}
			stored := a.LastHellos(0)
			b.SetUplink(5000) // these two bring new handshakes, which are not stored
			n.run(2 * rekeyAfter)
			return stored
		}))
	}
}

func TestARestartedRouterAnswersNoHelloFromWhileItWasOff(t *testing.T) {
	n, a, b := twoRouters(t, 1)
	n.check(replayAfterRestart(n, a, b, func() []LastHello {
		a.dial(0, b)
		b.dial(0, a)
		n.run(2 * time.Second)
		a.dead = true
		n.run(5 * time.Second)
		return a.LastHellos(0)
	}))
}
