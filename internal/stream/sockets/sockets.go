// Package sockets asks Linux about the sockets of other programs on this machine, without disturbing them.
package sockets

import "net/netip"

// A Socket is what the system says of one.
type Socket struct {
	Bound       netip.Addr
	User, Inode uint32
	Listens     bool
	Unread      uint32 // bytes that its program has yet to read, unless it listens
}
