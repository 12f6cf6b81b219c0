package udp

import (
	"net"

	"golang.org/x/sys/windows"
)

func newSocket(conn *net.UDPConn) Socket { return newPortable(conn) }

// dontFragment is both IP_DONTFRAGMENT and IPV6_DONTFRAG.
const dontFragment = 14

func forbidFragments(fd uintptr) {
	_ = windows.SetsockoptInt(windows.Handle(fd), windows.IPPROTO_IP, dontFragment, 1)
	_ = windows.SetsockoptInt(windows.Handle(fd), windows.IPPROTO_IPV6, dontFragment, 1)
}
