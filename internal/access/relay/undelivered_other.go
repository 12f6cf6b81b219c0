//go:build !linux

package relay

import "net"

// undelivered cannot ask this system, so a reset waits for all of stallWait.
func undelivered(*net.TCPConn) int { return 1 }
