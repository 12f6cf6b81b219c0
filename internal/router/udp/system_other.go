//go:build !linux && !darwin && !windows

package udp

import "net"

func newSocket(conn *net.UDPConn) Socket { return newPortable(conn) }

func forbidFragments(uintptr) {}
