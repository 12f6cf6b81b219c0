package tunnel

import (
	"encoding/binary"
	"net/netip"
	"time"
)

// An aside is a short message between the two Endpoints, in place of a packet's
// padding. It may be lost, so it is repeated. Unknown kinds are skipped.
const (
	asideReport  = 1 // where the sender sees the receiver, where it is itself, and its roll
	asideMatches = 2 // the friends that the two have in common
	asideRelay   = 3 // a slot of the sender's roll, and a note for that friend
	asideNote    = 4 // the hops that a note has left, and the note
	asideWish    = 5 // the sender wants the tunnel on TCP

	// What one friend may have us read: twice a note for each other friend in each noteInterval, and the reports.
	asidesPerSecond = 24
	asidesBurst     = 10 * time.Second

	addressSize = 16 + 2
)

func (p *peer) sendAside(now time.Duration, kind byte, body []byte) {
	b, ackFlag := p.startPacket(now)
	p.finishPacket(now, append(append(b, kind), body...), ackFlag, sentPacket{})
}

func (p *peer) receiveAside(now time.Duration, aside []byte, newest bool) {
	switch kind, body := aside[0], aside[1:]; {
	case kind == 0 || p.endpoint.host == nil || !p.taken.admits(now, asidesPerSecond, asidesBurst):
	case kind == asideReport && newest && len(body) == reportSize:
		p.receiveReport(now, body)
	case kind == asideMatches && len(body) <= MaxPeers*matchSize:
		p.receiveMatches(body)
	case kind == asideWish:
		p.receiveWish(now)
	case len(body) != 1+noteSize:
	case kind == asideRelay:
		p.relayNote(now, body[0], (*note)(body[1:]))
	case kind == asideNote:
		p.receiveNote(now, body[0], (*note)(body[1:]))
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
