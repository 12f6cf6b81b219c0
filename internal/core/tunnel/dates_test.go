package tunnel

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

// comeBack restarts a router with what it had stored, and its clock moved by so much.
func (r *router) comeBack(moved time.Duration, addresses ...netip.AddrPort) {
	key, hellos, dates := r.byID[0].key, r.LastHellos(0), r.Dates(r.now(), 0)
	r.wallError += moved
	r.restart()
	r.SetPeer(r.now(), 0, key, addresses)
	r.RecallHellos(0, hellos)
	r.RecallDates(r.now(), 0, dates)
}

// met returns a router that only waits to be dialled, and its friend, whose clock is three days slow. Both are off.
func met(t *testing.T, seed uint64) (n *network, waiter, dialler *router) {
	n, waiter, dialler = twoRouters(t, seed)
	dialler.wallError = -72 * time.Hour
	waiter.await(0, dialler)
	dialler.dial(0, waiter)
	n.expect("up", time.Second, bothUp(waiter, dialler))
	waiter.dead, dialler.dead = true, true
	return n, waiter, dialler
}

func TestAFriendWithAWrongClockGetsATunnel(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, c := range map[string]struct {
		waiters, diallers time.Duration // how far each clock has been moved
		moves             bool
		within            time.Duration
	}{
		"as wrong as before, at a new address": {0, 0, true, time.Second},
		"set back, at its old address":         {0, -30 * time.Minute, false, time.Second},
		"set ahead, at a new address":          {0, year, true, time.Second},
		"reset, at a new address":              {0, -20 * year, true, time.Second},
		"set back, at a new address":           {0, -5 * time.Minute, true, 5 * time.Minute},
		"ours is set ahead, at its old one":    {year / 2, 0, false, time.Second},
		"ours is set ahead, at a new one":      {5 * time.Minute, 0, true, 5 * time.Minute},
		"ours is decades ahead, at a new one":  {20 * year, 0, true, time.Second},
		"ours is reset, at a new one":          {-20 * year, 0, true, time.Second},
	} {
		for seed := range uint64(4) {
			n, waiter, dialler := met(t, seed)
			stored := dialler.Dates(dialler.now(), 0)
			n.run(time.Hour)
			waiter.comeBack(c.waiters)
			n.run(time.Minute)
			if c.moves {
				dialler.address = netip.MustParseAddrPort("198.51.100.9:7000")
			}
			dialler.comeBack(c.diallers, waiter.address)
			dialler.RecallDates(dialler.now(), 0, stored)
			n.expect(name, c.within, bothUp(waiter, dialler))
		}
	}
}

func TestAFriendAtANewAddressWaitsSecondsForARouterThatHasJustStarted(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		n, waiter, dialler := met(t, seed)
		n.run(time.Hour + time.Duration(seed)*125*ms)
		dialler.address = netip.MustParseAddrPort("198.51.100.9:7000")
		dialler.comeBack(0, waiter.address)
		waiter.comeBack(0)
		n.expect("up", 5*time.Second, bothUp(waiter, dialler))
	})
}

func TestAClockThatWasSetBackDelaysNoTunnel(t *testing.T) {
	n, waiter, dialler := met(t, 1)
	stored := dialler.Dates(dialler.now(), 0)
	waiter.comeBack(0)
	n.run(time.Hour)
	dialler.address = netip.MustParseAddrPort("198.51.100.9:7000")
	dialler.comeBack(-5*time.Minute, waiter.address)
	dialler.RecallDates(dialler.now(), 0, stored)
	var breach error
	if took := n.runUntil(time.Hour, bothUp(waiter, dialler)); took > 10*time.Second {
		breach = fmt.Errorf("the tunnel took %v", took)
	}
	knownbug.Expect(t, "set-back-clock-delays-a-moved-friend", breach)
}

// The friend dials in vain for an hour, over several restarts, while the router is off or runs at another address. Both reach the mesh by other friends.
func TestAPatientReplayAtTheRecordedPaceDrawsNoAnswer(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		n, waiter, dialler := met(t, seed)
		old, stranger, runs := waiter.address, netip.MustParseAddrPort("203.0.113.1:1"), seed%2 == 0
		waiter.address = netip.MustParseAddrPort("198.51.100.9:7000")
		if runs {
			waiter.comeBack(0)
		}
		var recorded []datagram
		n.tap = func(d datagram) {
			switch d.to {
			case stranger:
				t.Fatalf("at %v, a recorded hello got an answer", n.now)
			case old:
				recorded = append(recorded, datagram{at: n.now, from: stranger, to: waiter.address, data: d.data})
			}
		}
		for range 3 {
			dialler.comeBack(0, old)
			n.run(20 * time.Minute)
		}
		if dialler.dead = true; runs {
			n.run((staleAfter + leadError + 1) * time.Second)
		} else {
			waiter.comeBack(0)
		}
		later := n.now - recorded[0].at
		for _, d := range recorded {
			d.at += later
			n.inject(d)
		}
		if n.run(2 * time.Hour); len(recorded) < 1000 || waiter.Stats().Dropped != uint64(len(recorded)) {
			t.Errorf("it has dropped %d of %d", waiter.Stats().Dropped, len(recorded))
		}
	})
}

func TestAHelloThatIsPassedOnAtOnceDrawsNoAnswer(t *testing.T) {
	n, waiter, dialler := met(t, 1)
	nowhere, stranger := netip.MustParseAddrPort("198.51.100.9:7000"), netip.MustParseAddrPort("203.0.113.1:1")
	waiter.comeBack(0)
	dialler.comeBack(0, nowhere)
	var breach error
	n.tap = func(d datagram) {
		switch d.to {
		case stranger:
			breach = errors.New("whoever passed a hello on got an answer")
		case nowhere:
			n.inject(datagram{from: stranger, to: waiter.address, data: d.data})
		}
	}
	n.run(10 * time.Second)
	knownbug.Expect(t, "undated-hello-draws-an-answer", breach)
}

func TestNoClockKeepsARouterOutOfTheMesh(t *testing.T) {
	const week = 7 * 24 * time.Hour
	for name, c := range map[string]struct{ waiters, diallers time.Duration }{
		"the dialler's stood while it was off": {0, -week},
		"the dialler's is an hour slow":        {0, -time.Hour},
		"the waiter's has been set right":      {week, 0},
	} {
		for seed := range uint64(4) {
			n, waiter, dialler := met(t, seed)
			stored := dialler.Dates(dialler.now(), 0)
			n.run(week + time.Minute)
			waiter.cutOff, dialler.cutOff = seed < 2, seed >= 2
			waiter.comeBack(c.waiters)
			dialler.address = netip.MustParseAddrPort("198.51.100.9:7000")
			dialler.comeBack(c.diallers, waiter.address)
			dialler.RecallDates(dialler.now(), 0, stored)
			if n.run(longestWait); waiter.info().Heard {
				t.Errorf("%s: a shorter recording would do", name)
			}
			n.expect(name, 5*time.Second, bothUp(waiter, dialler))
		}
	}
}

func TestAClockThatWasSetRightCostsNothingAtTheNextStart(t *testing.T) {
	eachSeed(t, 2, func(t *testing.T, seed uint64) {
		n, waiter, dialler := met(t, seed)
		waiter.comeBack(0)
		dialler.comeBack(9*time.Hour, waiter.address)
		n.expect("up", 5*time.Second, bothUp(waiter, dialler))
		dialler.wallError -= 9 * time.Hour
		n.run(time.Minute)
		stored := dialler.Dates(dialler.now(), 0)
		dialler.dead = true
		n.run(12 * time.Hour)
		dialler.address = netip.MustParseAddrPort("198.51.100.9:7000")
		dialler.comeBack(0, waiter.address)
		dialler.RecallDates(dialler.now(), 0, stored)
		n.expect("up again", 5*time.Second, bothUp(waiter, dialler))
	})
}

func TestSettingTheWaitersClockRightEndsTheWait(t *testing.T) {
	eachSeed(t, 2, func(t *testing.T, seed uint64) {
		n, waiter, dialler := met(t, seed)
		waiter.comeBack(time.Hour)
		dialler.address = netip.MustParseAddrPort("198.51.100.9:7000")
		dialler.comeBack(0, waiter.address)
		n.run(time.Minute)
		waiter.wallError -= time.Hour
		n.expect("up", 10*time.Second, bothUp(waiter, dialler))
	})
}

func TestALongRecordingOfAFriendWhoWasCutOffDrawsNoAnswer(t *testing.T) {
	n, waiter, dialler := met(t, 1)
	nowhere, stranger := netip.MustParseAddrPort("198.51.100.9:7000"), netip.MustParseAddrPort("203.0.113.1:1")
	waiter.comeBack(0)
	dialler.cutOff = true
	dialler.comeBack(0, nowhere)
	var breach error
	n.tap = func(d datagram) {
		switch d.to {
		case stranger:
			breach = errors.New("whoever played the dialling back got an answer")
		case nowhere:
			n.inject(datagram{at: n.now + time.Hour, from: stranger, to: waiter.address, data: d.data})
		}
	}
	n.run(2 * longestWait)
	dialler.dead = true
	n.run(time.Hour)
	knownbug.Expect(t, "undated-hello-draws-an-answer", breach)
}
