//go:build !linux

package network

import (
	"net/netip"

	"lanternwick.org/wick/internal/stream/sockets"
)

func (machine) Listener(string, netip.AddrPort) (sockets.Socket, Presence) {
	return sockets.Socket{}, Unknown
}
