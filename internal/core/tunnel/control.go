package tunnel

import (
	"encoding/binary"
	"net/netip"
	"time"
)

// A control frame is a short message between the two Endpoints, in place of a packet's
// padding. It may be lost, so it is repeated. Unknown kinds are skipped.
const (
	controlReport  = 1 // where the sender sees the receiver, where it is itself, and its roll
	controlMatches = 2 // the friends that the two have in common
	controlRelay   = 3 // a slot of the sender's roll, and a note for that friend
	controlNote    = 4 // the hops that a note has left, and the note
	controlWish    = 5 // the sender wants the tunnel on TCP

	// What one friend may have us read: twice a note for each other friend in each noteInterval, and the reports.
	controlsPerSecond = 24
	controlsBurst     = 10 * time.Second

	addressSize = 16 + 2
)

func (p *peer) sendControlFrame(now time.Duration, kind byte, body []byte) {
	b, ackFlag := p.startPacket(now)
	p.finishPacket(now, append(append(b, kind), body...), ackFlag, sentPacket{})
}

func (p *peer) receiveControlFrame(now time.Duration, control []byte, newest bool) {
	switch kind, body := control[0], control[1:]; {
	case kind == 0 || p.endpoint.host == nil || !p.taken.Admits(now, controlsPerSecond, controlsBurst):
	case kind == controlReport && newest && len(body) == reportSize:
		p.receiveReport(now, body)
	case kind == controlMatches && len(body) <= MaxPeers*matchSize:
		p.receiveMatches(body)
	case kind == controlWish:
		p.receiveWish(now)
	case len(body) != 1+noteSize:
	case kind == controlRelay:
		p.relayNote(now, body[0], (*note)(body[1:]))
	case kind == controlNote:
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
