package locate

import (
	"encoding/binary"
	"net/netip"
	"slices"
)

const addressSize = 16 + 2

// AppendAddresses appends count addresses, with zeros for those that the list lacks.
func AppendAddresses(b []byte, count int, list ...netip.AddrPort) []byte {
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
			list = AppendNew(list, netip.AddrPortFrom(ip, port))
		}
	}
	return list
}

var carrierNAT = netip.MustParsePrefix("100.64.0.0/10")

// Public reports whether an address could be reached from the Internet.
func Public(ip netip.Addr) bool {
	return ip.IsGlobalUnicast() && !ip.IsPrivate() && !carrierNAT.Contains(ip)
}

// AppendNew adds an address to a list, unless it is invalid or there already.
func AppendNew(list []netip.AddrPort, address netip.AddrPort) []netip.AddrPort {
	if !address.IsValid() || slices.Contains(list, address) {
		return list
	}
	return append(list, address)
}
