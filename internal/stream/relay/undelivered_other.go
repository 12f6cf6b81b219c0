//go:build !linux

package relay

import "net"

// undelivered cannot ask this system, so a reset waits for all of stallWait.
func undelivered(*net.TCPConn) int { return 1 }

// fateOf can only take a write's word here.
func fateOf(net.Conn) func() fate { return func() fate { return taken } }

// hasClosed cannot tell a close from a half-close here.
func hasClosed(net.Conn) (closed, unknown bool) { return false, true }

func userOf(net.Conn) string { return "" }
