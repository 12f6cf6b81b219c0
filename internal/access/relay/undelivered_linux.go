package relay

import (
	"net"

	"golang.org/x/sys/unix"
)

// undelivered returns how many written bytes the other end's system may yet take.
func undelivered(conn *net.TCPConn) (n int) {
	raw, _ := conn.SyscallConn() // fails only for a nil connection
	_ = raw.Control(func(fd uintptr) {
		// A socket that has been reset has no peer, and keeps its last count.
		if _, err := unix.Getpeername(int(fd)); err == nil {
			n, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		}
	})
	return n
}
