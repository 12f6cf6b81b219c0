package tunnel

import (
	"net/netip"
	"time"
)

// Carrier is a means of getting datagrams to an address.
type Carrier uint8

// The carriers, best first.
const (
	MainPort  Carrier = iota // the Wire
	SparePort                // UDP from another port, for which gateways make a new entry
	Dialled                  // a TCP connection that we make when there is something to send
	Accepted                 // one that the friend has made
)

// Stream reports whether the carrier is TCP.
func (c Carrier) Stream() bool { return c >= Dialled }

// Way says where a datagram goes or came from, and by what.
type Way struct {
	Address netip.AddrPort
	Carrier Carrier
}

// Host is a machine on a real network. Its methods must not wait, or call the Endpoint.
type Host interface {
	// Send transmits a datagram by another carrier than MainPort, or drops it. The datagram is only lent.
	Send(p PeerID, to Way, datagram []byte)
	// OpenSpare replaces a friend's spare port, and returns its number, or 0 on failure.
	OpenSpare(p PeerID) uint16
	CloseSpare(p PeerID)
	// Moved says that OwnAddresses, or some friend's Told or Dates, has changed, or that
	// friends contradict the gateway.
	Moved()
}

// SetHost turns on all that goes beyond dialling known addresses from the main port.
// Call it before SetPeer.
func (e *Endpoint) SetHost(host Host) {
	e.host = host
	e.locator.Start(func(purpose string) [32]byte { return derive(e.config.Key.secret[:], purpose) })
}

// ReceiveBy is Receive for the Host's carriers.
func (e *Endpoint) ReceiveBy(now time.Duration, from Way, datagram []byte) {
	e.advance(now)
	if !e.receive(now, Way{unmap(from.Address), from.Carrier}, datagram) {
		e.stats.Dropped++
	}
}

func (p *peer) transmit(to Way, datagram []byte) {
	if to.Carrier == MainPort {
		p.endpoint.wire.Send(to.Address, datagram)
	} else {
		p.endpoint.host.Send(p.id, to, datagram)
	}
}

// follow takes the source of the friend's newest genuine packet.
func (p *peer) follow(now time.Duration, from Way) {
	if from == p.way {
		return
	}
	// Packets are still under way on the carrier that we have just left. If each
	// side followed the other's, the two would swap for ever. So the leader also
	// keeps to a carrier that it has followed to, until the follower must have seen that.
	switch {
	case from.Carrier == MainPort && p.way.Carrier == MainPort:
		p.moveTo(now, from)
	case now-p.chosenAt < settleTime+2*p.rtt.smoothed:
	case p.leader:
		p.choose(now, from)
	default:
		p.moveTo(now, from)
	}
}

// choose moves to a way that has just passed a hello in each direction.
func (p *peer) choose(now time.Duration, way Way) {
	p.chosenAt = now
	if way != p.way {
		p.moveTo(now, way)
	}
}

func (p *peer) moveTo(now time.Duration, to Way) {
	from := p.way
	p.way = to
	p.place.ReportSoon()
	p.changeCarrier(now, from.Carrier, to.Carrier)
	if to.Address.Addr() != from.Address.Addr() {
		p.stalls.forget(now)
	}
	if to.Address.Addr() != from.Address.Addr() || to.Carrier.Stream() != from.Carrier.Stream() {
		p.forgetPath(now)
	}
}
