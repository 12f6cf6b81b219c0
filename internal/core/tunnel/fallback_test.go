package tunnel

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

// machine is a router's Host. Its TCP is only another kind of datagram, which gateways let back in.
type machine struct {
	*router
	spares   map[PeerID]netip.AddrPort
	written  map[[2]netip.AddrPort]bool // from a spare port, and to where
	lastPort uint16
	noTCP    bool
}

const dialledFrom = 50000

func (r *router) onMachine() *router {
	r.machine = &machine{router: r, spares: map[PeerID]netip.AddrPort{}, written: map[[2]netip.AddrPort]bool{}, lastPort: 40000}
	r.SetHost(r.machine)
	r.SetPort(r.now(), r.address.Port(), netip.AddrPort{})
	return r
}

func (m *machine) at(port uint16) netip.AddrPort { return netip.AddrPortFrom(m.address.Addr(), port) }

func (m *machine) Send(p PeerID, to Way, data []byte) {
	d := datagram{to: to.Address, data: slices.Clone(data)}
	switch to.Carrier {
	case SparePort:
		d.from = m.at(m.spares[p].Port())
		m.written[[2]netip.AddrPort{d.from, d.to}] = true
	case Dialled:
		d.from, d.carrier = m.at(dialledFrom), Accepted
	default:
		d.from, d.carrier = m.address, Dialled
	}
	if !m.noTCP || !d.carrier.Stream() {
		m.transmit(d)
	}
}

func (m *machine) takes(d *datagram) bool {
	if d.carrier.Stream() {
		return d.carrier == Dialled && d.to == m.at(dialledFrom) || d.carrier == Accepted && d.to == m.address && m.nat == nil
	}
	for _, spare := range m.spares {
		if d.to == m.at(spare.Port()) && m.written[[2]netip.AddrPort{d.to, d.from}] {
			d.carrier = SparePort
			return true
		}
	}
	return false
}

func (m *machine) OpenSpare(p PeerID) uint16 {
	m.lastPort++
	m.spares[p] = m.at(m.lastPort)
	return m.lastPort
}

func (m *machine) CloseSpare(p PeerID) { delete(m.spares, p) }
func (m *machine) Moved()              {}

// oneDials returns two friends, of whom only the first has the other's address.
func oneDials(t *testing.T, seed uint64) (n *network, a, b *router) {
	n = newNetwork(t, seed)
	a, b = n.addRouter(homeLine, 10).onMachine(), n.addRouter(homeLine, 10).onMachine()
	a.dial(0, b)
	b.await(0, a)
	return n, a, b
}

func upBy(a, b *router, stream bool) func() bool {
	return func() bool {
		return bothUp(a, b)() && a.info().Carrier.Stream() == stream && b.info().Carrier.Stream() == stream
	}
}

func TestTakesTCPWhereUDPIsBlockedAndGoesBack(t *testing.T) {
	long.Test(t)
	eachSeed(t, 48, func(t *testing.T, seed uint64) {
		n, a, b := oneDials(t, seed)
		if seed&1 != 0 {
			b.dial(0, a)
		}
		if seed&2 != 0 {
			n.run(5 * time.Second)
			a.send(1 << 30)
			b.send(1 << 30)
		}
		// The filter works one way, the other, or both.
		n.drop = func(d datagram) bool {
			return !d.carrier.Stream() && d.from.Addr() != []netip.Addr{a.address.Addr(), b.address.Addr(), {}}[seed%3]
		}
		n.expect("up by TCP", 5*time.Second, upBy(a, b, true))
		n.run(time.Second)
		downs := a.friends[0].downs + b.friends[0].downs
		if n.runUntil(10*time.Second, func() bool { return !upBy(a, b, true)() }) < 10*time.Second {
			t.Fatal("did not stay on TCP")
		}
		n.drop = nil
		n.expect("back on UDP", probeInterval+time.Second, upBy(a, b, false))
		n.run(time.Second)
		n.drop = func(d datagram) bool { return d.carrier.Stream() }
		n.run(3 * time.Second)
		a.friends[0].backlog, b.friends[0].backlog = 0, 0
		exchange(n, a, b)
		if a.friends[0].downs+b.friends[0].downs != downs || a.friends[0].fresh != 1 || len(a.machine.spares)+len(b.machine.spares) != 0 {
			t.Errorf("going back was not clean: %+v, spare ports %v", a.friends[0], a.machine.spares)
		}
	})
}

func TestStaysOnTheMainPortAfterAnOutage(t *testing.T) {
	eachSeed(t, 16, func(t *testing.T, seed uint64) {
		n, a, b := oneDials(t, seed)
		n.run(time.Second)
		a.line.cut = true
		n.run(time.Duration(3+20*seed)*time.Second + time.Duration(seed)*77*ms)
		a.line.cut = false
		n.expect("up", 3*time.Second, bothUp(a, b))
		n.run(3 * time.Second)
		if a.info().Carrier != MainPort || b.info().Address != a.address || len(a.machine.spares) != 0 {
			t.Errorf("%+v\n%+v", a.info(), b.info())
		}
	})
}

func TestUDPThatPassesOnlyHellosCostsLittle(t *testing.T) {
	long.Test(t)
	eachSeed(t, 16, func(t *testing.T, seed uint64) {
		n, a, b := oneDials(t, seed)
		n.drop = func(d datagram) bool { return !d.carrier.Stream() && isPacket(d.data) }
		n.expect("up by TCP", 10*time.Second, upBy(a, b, true))
		down := 0
		for range 6000 {
			if n.run(100 * ms); !bothUp(a, b)() {
				down++
			}
		}
		if down > 120 {
			t.Errorf("down for %d ms of ten minutes", 100*down)
		}
	})
}

func TestADeadGatewayEntryIsLeftAloneUntilItEnds(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		n, a, b := oneDials(t, seed)
		a.machine.noTCP = true
		n.run(time.Second)
		used := n.now
		n.drop = func(d datagram) bool {
			dead := n.now-used < 2*time.Minute
			if dead && d.from == a.address {
				used = n.now
			}
			return dead && (d.from == a.address || d.to == a.address)
		}
		n.expect("down", 2*time.Second, bothDown(a, b))
		n.expect("up", 3*time.Second, bothUp(a, b))
		exchange(n, a, b)
		n.expect("main port", 10*time.Minute, func() bool { return a.info().Carrier == MainPort && b.info().Address == a.address })
		if a.friends[0].downs != 1 {
			t.Errorf("went down %d times", a.friends[0].downs)
		}
	})
}

func TestASparePortThatIsDeadTooIsReplaced(t *testing.T) {
	n, a, b := oneDials(t, 1)
	n.drop = func(d datagram) bool { return d.carrier.Stream() || d.from == a.address || d.from.Port() == 40001 }
	n.expect("up", 30*time.Second, bothUp(a, b))
}
