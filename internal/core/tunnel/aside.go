package tunnel

import (
	"encoding/binary"
	"net/netip"
	"time"
)

// An aside is a short message between the two Endpoints, in place of a packet's
// padding. It may be lost, so it is repeated. Unknown kinds are skipped.
const (
	asideReport   = 1 // where the sender sees the receiver, and where it is itself
	asideNote     = 2
	asideDelivery = 3 // a note, for the receiver itself

	addressSize = 16 + 2
)

func (p *peer) sendAside(now time.Duration, kind byte, body []byte) {
	b, ackFlag := p.startPacket(now)
	p.finishPacket(now, append(append(b, kind), body...), ackFlag, sentPacket{})
}

func (p *peer) receiveAside(now time.Duration, aside []byte, newest bool) {
	switch kind, body := aside[0], aside[1:]; {
	case p.endpoint.host == nil:
	case kind == asideReport && newest && len(body) == reportSize:
		p.receiveReport(now, body)
	case (kind == asideNote || kind == asideDelivery) && len(body) == noteSize:
		p.receiveNote(now, note(body), kind == asideDelivery)
	}
}

// appendAddresses appends count addresses, with zeros for those that the list lacks.
func appendAddresses(b []byte, count int, list ...netip.AddrPort) []byte {
	for i := range count {
		var address netip.AddrPort
		if i < len(list) {
			address = list[i]
		}
		ip := address.Addr().As16()
		b = binary.BigEndian.AppendUint16(append(b, ip[:]...), address.Port())
	}
	return b
}

// parseAddresses keeps only public addresses. Another would mean some machine near the reader.
func parseAddresses(b []byte) (list []netip.AddrPort) {
	for ; len(b) >= addressSize; b = b[addressSize:] {
		ip, port := netip.AddrFrom16([16]byte(b)).Unmap(), binary.BigEndian.Uint16(b[16:])
		if Public(ip) && port != 0 {
			list = appendNew(list, netip.AddrPortFrom(ip, port))
		}
	}
	return list
}

var carrierNAT = netip.MustParsePrefix("100.64.0.0/10")

// Public reports whether an address could be reached from the Internet.
func Public(ip netip.Addr) bool {
	return ip.IsGlobalUnicast() && !ip.IsPrivate() && !carrierNAT.Contains(ip)
}
