//go:build !linux

package program

import (
	"syscall"

	"lanternwick.org/wick/internal/stream/sockets"
)

func prepareSocket(string, string, syscall.RawConn) error { return nil }

func holderOf(sockets.Socket) string { return "" }
