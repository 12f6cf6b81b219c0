package network

import (
	"net"
	"net/netip"
	"sync"

	"lanternwick.org/wick/internal/stream/sockets"
)

func (machine) Listener(kind string, at netip.AddrPort) (sockets.Socket, Presence) {
	s, found := find(kind, at)
	switch {
	case found:
		return s, Present
	case kind == "udp" && tellsOfUDP():
		return s, Absent
	}
	return s, Unknown
}

// tellsOfUDP is false for a kernel without that module, which answers as if there were no socket.
var tellsOfUDP = sync.OnceValue(func() bool {
	own, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return false
	}
	defer own.Close()
	_, found := find("udp", own.LocalAddr().(*net.UDPAddr).AddrPort())
	return found
})

func find(kind string, at netip.AddrPort) (sockets.Socket, bool) {
	return sockets.Find(kind, at, at) // TCP and UDP disagree on which end is ours
}
