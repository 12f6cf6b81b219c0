//go:build !linux

package relay

import "net"

func quiet(conn *net.TCPConn) net.Conn { return conn }
