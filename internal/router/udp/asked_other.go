//go:build !linux

package udp

import (
	"net"
	"net/netip"
)

// TellAsked does nothing: this system chooses the source of each answer.
func TellAsked(*net.UDPConn) {}

// Asked returns no address.
func Asked([]byte) netip.Addr { return netip.Addr{} }

// Answer sends a datagram. A failure is a lost datagram.
func Answer(conn *net.UDPConn, datagram []byte, _ netip.Addr, to netip.AddrPort) {
	_, _ = conn.WriteToUDPAddrPort(datagram, to)
}
