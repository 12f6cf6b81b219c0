package udp

import (
	"net"

	"golang.org/x/sys/unix"
)

func newSocket(conn *net.UDPConn) Socket { return newPortable(conn) }

func forbidFragments(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_DONTFRAG, 1)
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_DONTFRAG, 1)
}
