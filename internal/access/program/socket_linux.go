package program

import (
	"strings"
	"syscall"
)

// Linux sizes a socket's buffers by its segments, which on loopback are 64 KiB.
// Each stalled visitor would leave megabytes in the kernel.
const (
	programSegment = 4 << 10
	programBuffer  = 64 << 10 // the usual size, but it no longer grows
)

// keepBuffersSmall prepares a socket to a published program on this machine.
func keepBuffersSmall(network, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		if strings.HasPrefix(network, "tcp") { // it works without these too
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, programSegment)
			_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, programBuffer)
		}
	})
}
