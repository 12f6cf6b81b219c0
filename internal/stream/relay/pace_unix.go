//go:build linux || darwin

package relay

import (
	"net"

	"golang.org/x/sys/unix"
)

// mostUnsent is how much a socket takes beyond what its other end has room for.
const mostUnsent = 128 << 10

// keepPace has writes follow a slow program in small steps. The system would take megabytes, and then nothing until
// a third of them had been read. The sender far away would stand still for so long that a web server hangs up.
func keepPace(conn *net.TCPConn) {
	raw, _ := conn.SyscallConn() // fails only for a nil connection
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, mostUnsent) // it works without this too
	})
}
