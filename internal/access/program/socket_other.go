//go:build !linux

package program

import (
	"net/netip"
	"syscall"
)

func keepBuffersSmall(string, string, syscall.RawConn) error { return nil }

func listenerAt(string, netip.AddrPort) (socket, presence) { return socket{}, unknown }

func (socket) holder() string { return "" }
