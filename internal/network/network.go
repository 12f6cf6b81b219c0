// Package network is all that a router and its commands ask of their machine's sockets.
// Its twin in harness/memnet lets whole routers run in virtual time.
package network

import (
	"context"
	"net"
	"net/netip"

	"lanternwick.org/wick/internal/stream/sockets"
)

// Network opens sockets. The kinds are those of package net: "tcp", "udp" and "unix".
type Network interface {
	Listen(ctx context.Context, config net.ListenConfig, kind, address string) (net.Listener, error)
	ListenUDP(address string) (UDPConn, error)
	Dial(ctx context.Context, dialer net.Dialer, kind, address string) (net.Conn, error)
	// Listener returns the socket that would get what is sent to a local address. Unlike a connection, this leaves its program undisturbed.
	Listener(kind string, at netip.AddrPort) (sockets.Socket, Presence)
}

// Presence is what the system says of a listener.
type Presence int

// Not every system can tell.
const (
	Unknown Presence = iota
	Absent
	Present
)

// UDPConn is the part of a net.UDPConn that needs no system call of our own.
type UDPConn interface {
	net.Conn
	ReadFromUDPAddrPort(p []byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort(p []byte, to netip.AddrPort) (int, error)
	ReadMsgUDPAddrPort(p, control []byte) (n, controlSize, flags int, from netip.AddrPort, err error)
}

// Machine is the real network.
var Machine Network = machine{}

type machine struct{}

func (machine) Listen(ctx context.Context, config net.ListenConfig, kind, address string) (net.Listener, error) {
	return config.Listen(ctx, kind, address)
}

func (machine) ListenUDP(address string) (UDPConn, error) {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	return conn.(*net.UDPConn), nil
}

func (machine) Dial(ctx context.Context, dialer net.Dialer, kind, address string) (net.Conn, error) {
	return dialer.DialContext(ctx, kind, address)
}
