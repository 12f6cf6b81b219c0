package tunnel

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func twoRouters(t *testing.T, seed uint64) (n *network, a, b *router) {
	n = newNetwork(t, seed)
	return n, n.addRouter(homeLine, 10), n.addRouter(homeLine, 25)
}

func exchange(n *network, a, b *router) {
	n.tb.Helper()
	n.transfer(a, b, 20000, 2*time.Second)
	n.transfer(b, a, 20000, 2*time.Second)
}

func TestEitherSideMayDial(t *testing.T) {
	eachSeed(t, 16, func(t *testing.T, seed uint64) {
		n, a, b := twoRouters(t, seed)
		b.await(0, a)
		if problem := b.info().Problem; problem != NoAddress {
			t.Errorf("problem %d", problem)
		}
		a.nat = map[netip.AddrPort]bool{}
		a.dial(0, b)
		n.expect("up", 150*ms, bothUp(a, b))
		exchange(n, a, b)
		if info := a.info(); info.PeerUplinkKbit != 25000 || info.Datagram != 1472 || info.Address != b.address {
			t.Errorf("%+v", info)
		}
	})
}

func TestANewUplinkReachesTheFriend(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, homeLine, 10)
		since := a.info().Since
		for _, kbit := range []int{5000, 0, 40000} {
			a.SetUplink(kbit)
			n.expect("the new uplink", 2*time.Second, func() bool { return b.info().PeerUplinkKbit == kbit })
			exchange(n, a, b)
		}
		if a.info().Since != since {
			t.Error("the tunnel went down")
		}
	})
}

func TestDiallingAtOnceOpensTwoNATs(t *testing.T) {
	eachSeed(t, 32, func(t *testing.T, seed uint64) {
		n, a, b := twoRouters(t, seed)
		a.nat, b.nat = map[netip.AddrPort]bool{}, map[netip.AddrPort]bool{}
		a.dial(0, b)
		n.run(time.Duration(seed) * 3 * ms)
		b.dial(0, a)
		n.expect("up", 400*ms, bothUp(a, b))
		n.run(5 * time.Second)
		if a.friends[0].ups != 1 || b.friends[0].ups != 1 {
			t.Error("came up more than once")
		}
	})
}

func TestConnectsThroughHeavyLoss(t *testing.T) {
	eachSeed(t, 32, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, line{mbit: 10, delay: 15 * ms, loss: 0.3, reorder: 0.2, duplicate: 0.2}, 10)
		n.transfer(a, b, 20000, 10*time.Second)
	})
}

func TestFindsTheAddressThatWorks(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		n, a, b := twoRouters(t, seed)
		a.address, b.address = netip.MustParseAddrPort("[2001:db8::1]:1"), netip.MustParseAddrPort("[2001:db8::2]:2")
		b.aliases = []netip.AddrPort{netip.MustParseAddrPort("[2001:db8::3]:3")}
		b.await(0, a)
		a.SetPeer(a.now(), 0, b.config.Key.Public(), []netip.AddrPort{{}, netip.MustParseAddrPort("192.0.2.99:1"), b.aliases[0], b.address})
		n.expect("up", 150*ms, bothUp(a, b))
		exchange(n, a, b)
		if size := a.info().Datagram; size != 1452 {
			t.Errorf("datagrams of %d bytes over IPv6", size)
		}
	})
}

func TestRoamingInMidTransfer(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, homeLine, 10)
		a.send(2 << 20)
		for i, mover := range []*router{a, b, b} {
			n.run(500 * ms)
			mover.address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(i)}), 9)
		}
		n.drain(a, b, 2*time.Second)
		if a.friends[0].downs+b.friends[0].downs != 0 || a.info().Datagram != 1472 {
			t.Errorf("disturbed: %+v", a.info())
		}
	})
}

func TestRekeyingGoesUnnoticed(t *testing.T) {
	long.Test(t)
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, line{mbit: 10, delay: 15 * ms, loss: 0.05, reorder: 0.05}, 10)
		a.drift = 100e-6
		sessions := map[*session]bool{}
		for end := n.now + 3*rekeyAfter + time.Minute; n.now < end; n.run(100 * ms) {
			a.send(500)
			b.send(500)
			sessions[a.byID[0].current] = true
		}
		exchange(n, a, b)
		if len(sessions) != 4 || a.friends[0].downs+b.friends[0].downs != 0 {
			t.Errorf("%d sessions, down %d times", len(sessions), a.friends[0].downs)
		}
	})
}

func TestSilentToStrangers(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, homeLine, 10)
		stranger := n.addRouter(homeLine, 10)
		stranger.dial(0, a) // it even knows a's key
		n.tap = func(d datagram) {
			if d.to == stranger.address {
				t.Fatal("answered a stranger")
			}
		}
		n.run(5 * time.Second)
		exchange(n, a, b)
		if a.Stats().Dropped == 0 || stranger.info().Problem != NoAnswer {
			t.Errorf("dropped %d; the stranger sees %+v", a.Stats().Dropped, stranger.info())
		}
	})
}

func TestReplaysAreIgnored(t *testing.T) {
	long.Test(t)
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		n, a, b := twoRouters(t, seed)
		var recorded []datagram
		n.tap = func(d datagram) { recorded = append(recorded, d) }
		a.dial(0, b)
		for range 3 {
			b.restart()
			b.dial(0, a)
			n.run(2 * time.Second)
			exchange(n, a, b)
		}
		eve := netip.MustParseAddrPort("203.0.113.1:1")
		answers := map[netip.AddrPort]int{}
		n.tap = func(d datagram) {
			if d.to == eve {
				answers[d.from]++
			}
		}
		replay := func() {
			for _, d := range recorded {
				n.inject(datagram{from: eve, to: a.address, data: d.data}) // half of these are reflections
				n.inject(datagram{from: eve, to: b.address, data: d.data})
				n.run(ms)
			}
		}
		replay()
		if answers[a.address] != 0 {
			t.Errorf("a answered %d hellos that it had seen", answers[a.address])
		}

		// A restarted router cannot know an old hello from a new one, but only once.
		a.restart()
		a.dial(0, b)
		n.run(time.Second)
		downs := b.friends[0].downs
		replay()
		clear(answers)
		for end := n.now + rekeyAfter + 5*time.Second; n.now < end; n.run(time.Second) {
			replay()
		}
		exchange(n, a, b)
		if len(answers) != 0 || a.friends[0].downs != 0 || b.friends[0].downs != downs || a.info().Duplicate {
			t.Errorf("answers: %v; a: %+v", answers, a.info())
		}
	})
}

func TestTamperedPacketsAreDropped(t *testing.T) {
	n, a, b := connect(t, 1, homeLine, 10)
	n.run(time.Second)
	forged := uint64(0)
	n.tap = func(d datagram) {
		if d.to == b.address {
			d.data = slices.Clone(d.data)
			d.data[n.rand.IntN(min(len(d.data), 40))] ^= 1 << n.rand.IntN(8)
			n.inject(d) // ahead of the real one
			forged++
		}
	}
	before := b.Stats().Dropped
	n.transfer(a, b, 1<<20, 2*time.Second)
	if dropped := b.Stats().Dropped - before; dropped != forged {
		t.Errorf("dropped %d of %d", dropped, forged)
	}
}

func TestMismatchIsDiagnosedOnBothSides(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		n, a, b := twoRouters(t, seed)
		want, version := OtherVersion, Version+1
		if seed&1 != 0 {
			b.config.Network, want, version = "other", OtherNetwork, Version
			b.restart()
		}
		b.version = uint8(version)
		a.dial(0, b)
		b.await(0, a)
		n.run(5 * time.Minute)
		if a.friends[0].ups != 0 || a.info().Problem != want || b.info().Problem != want || a.info().PeerVersion != version {
			t.Errorf("%+v\n%+v", a.info(), b.info())
		}
	})
}

func TestCopiedIdentityIsReportedAndHarmless(t *testing.T) {
	long.Test(t)
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, line{mbit: 10, delay: 15 * ms, loss: 0.02}, 10)
		twin := n.addRouter(homeLine, 10)
		twin.config.Key = b.config.Key
		twin.restart()
		twin.dial(0, a)
		n.run(10 * time.Minute)
		if !a.info().Duplicate || !b.info().Copied || !twin.info().Copied {
			t.Errorf("%+v\n%+v\n%+v", a.info(), b.info(), twin.info())
		}
		if a.friends[0].ups != 2 {
			t.Errorf("came up %d times", a.friends[0].ups)
		}
		exchange(n, a, twin)

		twin.dead = true
		due := n.now + 3*time.Second
		if s := b.byID[0].current; s != nil { // a refused session gets a second to work, or more if its hellos were lost
			due += max(s.settledAt-b.now(), 0)
		}
		a.line.loss, b.line.loss = 0, 0
		n.drop = func(d datagram) bool { // the same loss, but each lost hello may cost one more dialling
			lost := n.rand.Float64() < 0.02
			if lost && d.data[0] == typeHello {
				due += slowDialInterval
			}
			return lost
		}
		if n.expect("the original takes over", time.Minute, bothUp(a, b)); n.now > due {
			t.Errorf("it took over %v late", n.now-due)
		}
		n.run(duplicateMemory*2 + time.Second)
		exchange(n, a, b)
		if a.info().Duplicate || b.info().Copied {
			t.Error("still reported")
		}
	})
}

func TestRemovingAndReplacingFriends(t *testing.T) {
	n, a, b := connect(t, 1, homeLine, 10)
	a.RemovePeer(a.now(), 0)
	if a.friends[0].up || a.Deadline() != Never || a.info() != (Info{}) {
		t.Fatal("not removed")
	}
	n.expect("down", time.Second, bothDown(a, b))
	for _, unusable := range []PublicKey{{}, a.config.Key.Public()} {
		sent := a.line.packets
		a.SetPeer(a.now(), 0, unusable, []netip.AddrPort{b.address})
		if n.run(time.Second); a.line.packets != sent {
			t.Error("dialled an unusable key")
		}
	}
	a.dial(0, b)
	n.expect("up", 200*ms, bothUp(a, b))
	exchange(n, a, b)
}
