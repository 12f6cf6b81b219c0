//go:build !linux

package relay

import "net"

// Quiet has nothing to gain on this system.
func Quiet(conn net.Conn) net.Conn { return conn }
