//go:build !linux

package udp

import (
	"net/netip"

	"lanternwick.org/wick/internal/network"
)

// TellAsked does nothing: this system chooses the source of each answer.
func TellAsked(network.UDPConn) {}

// Asked returns no address.
func Asked([]byte) netip.Addr { return netip.Addr{} }

// Answer sends a datagram. A failure is a lost datagram.
func Answer(conn network.UDPConn, datagram []byte, _ netip.Addr, to netip.AddrPort) {
	_, _ = conn.WriteToUDPAddrPort(datagram, to)
}
