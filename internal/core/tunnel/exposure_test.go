package tunnel

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAStrangerDoesNotHearOfAMove(t *testing.T) {
	n, a, b, others := chain(t, 1, 3)
	n.expect("up", 15*time.Second, bothUp(a, b))
	n.run(time.Minute)
	notes := n.controlsTo(others[1], controlNote, controlRelay)
	a.renumber(1)
	n.run(20 * time.Second)
	var breach error
	if len(*notes) > 0 {
		breach = fmt.Errorf("a router that is no friend of the mover saw %d notes", len(*notes))
	}
	knownbug.Expect(t, "strangers-hear-of-a-move", breach)
}

func TestARestartedRouterAnswersNoRecordedHello(t *testing.T) {
	n, a, b := twoRouters(t, 1)
	var recorded []datagram
	n.tap = func(d datagram) { recorded = append(recorded, d) }
	b.dial(0, a)
	a.dial(0, b)
	n.run(2 * time.Second)
	var breach error
	stranger := netip.MustParseAddrPort("203.0.113.1:1")
	n.tap = func(d datagram) {
		if d.to == stranger {
			breach = errors.New("whoever sent a recorded hello got an answer")
		}
	}
	b.dead = true
	a.restart()
	a.await(0, b)
	for _, d := range recorded {
		n.inject(datagram{from: stranger, to: a.address, data: d.data})
		n.run(100 * ms)
	}
	knownbug.Expect(t, "replayed-hello-draws-an-answer", breach)
}
