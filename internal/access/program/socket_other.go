//go:build !linux

package program

import (
	"net/netip"
	"syscall"

	"lanternwick.org/wick/internal/access/sockets"
)

func routedHome(netip.Addr) (bool, error) { return false, nil }

func prepareSocket(string, string, syscall.RawConn) error { return nil }

func holderOf(sockets.Socket) string { return "" }
