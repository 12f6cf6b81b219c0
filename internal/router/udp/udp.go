// Package udp is the router's socket and alarm clock, built to wake the
// process as seldom and as cheaply as the system allows.
package udp

import (
	"net"
	"net/netip"
	"time"

	"lanternwick.org/wick/internal/network"
)

const (
	// MaxDatagram is the room that Buffer returns.
	MaxDatagram = 1500
	// socketBuffer holds 10 ms at 3 Gbit/s. The system may grant less.
	socketBuffer = 4 << 20
)

// Datagram is a received datagram. Data is only lent.
type Datagram struct {
	From netip.AddrPort
	Data []byte
	// Waited is how long ago it arrived, or 0 if the system does not tell.
	Waited time.Duration
}

// Socket is a UDP socket with an alarm. Buffer, Send, Flush and WakeIn must not
// be called concurrently with one another.
type Socket interface {
	// Buffer returns room for the next datagram.
	Buffer() []byte
	// Send queues a prefix of the last Buffer. What cannot be sent is dropped.
	Send(to netip.AddrPort, datagram []byte)
	// Flush sends what is queued.
	Flush()
	// WakeIn sets the alarm, replacing the one before.
	WakeIn(time.Duration)
	// Run calls turn, never twice at once, whenever datagrams have arrived or
	// the alarm has rung. It returns after Close.
	Run(turn func(batch []Datagram, rang bool))
	Addr() netip.AddrPort
	// Close must not be called from turn, or followed by Send, Flush or WakeIn.
	Close() error
}

// Listen opens a socket. A wildcard address takes both IPv4 and IPv6.
func Listen(sockets network.Network, address string) (Socket, error) {
	conn, err := ListenPlain(sockets, address)
	if err != nil {
		return nil, err
	}
	if system, ok := conn.(*net.UDPConn); ok {
		return newSocket(system), nil
	}
	return newPortable(conn), nil
}

// ListenPlain opens a socket with the same options, for use with the standard library.
func ListenPlain(sockets network.Network, address string) (network.UDPConn, error) {
	opened, err := sockets.ListenUDP(address)
	conn, ok := opened.(*net.UDPConn)
	if !ok {
		return opened, err
	}
	_ = conn.SetReadBuffer(socketBuffer)
	_ = conn.SetWriteBuffer(socketBuffer)
	if raw, err := conn.SyscallConn(); err == nil {
		// Tunnels find the path's limit themselves, which fragments would hide.
		_ = raw.Control(forbidFragments)
	}
	return conn, nil
}

func unmap(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }
