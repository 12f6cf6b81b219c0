package program

import (
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/stream/sockets"
)

// Linux sizes a socket's buffers by its segments, which on loopback are 64 KiB.
// Each stalled visitor would leave megabytes in the kernel. And a program may write again only once
// a third of its buffer is free, which at a slow reader's pace takes longer than a web server waits.
const (
	programSegment = 15000    // with its overhead just under a power of two, to which Linux rounds it up
	programBuffer  = 64 << 10 // the usual size, but it no longer grows
)

// prepareSocket prepares a socket to a published program on this machine.
func prepareSocket(network, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		if strings.HasSuffix(network, "6") { // IPv6 binds to an address that has only a route no other way, and then says so
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, unix.IP_FREEBIND, 1)
		}
		if strings.HasPrefix(network, "tcp") { // it works without these too
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, programSegment)
			_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, programBuffer)
			// Connecting then chooses the port, and can take one whose last connection is still remembered.
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
		}
	})
}

// holderOf returns the name of the program that has a socket, or "" if this user may not know.
func holderOf(s sockets.Socket) string {
	processes, _ := procfs.AllProcs() // without /proc there are none
	for _, process := range processes {
		if files, _ := process.FileDescriptorTargets(); slices.Contains(files, fmt.Sprintf("socket:[%d]", s.Inode)) {
			name, _ := process.Comm()
			return name
		}
	}
	return ""
}
