package daemon

import (
	"net"
	"syscall"
	"testing"
)

func TestAProgramKeepsLittleInTheKernelForAVisitor(t *testing.T) {
	service, visitor := localProgram(t)
	conn, err := dialAsVisitor(t.Context(), "tcp", service.Target)
	check(t, err)
	defer conn.Close()
	raw, err := visitor().(*net.TCPConn).SyscallConn()
	check(t, err)
	check(t, raw.Control(func(fd uintptr) {
		if size, err := syscall.GetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG); err != nil || size > programSegment {
			t.Errorf("its segments have %d bytes: %v", size, err)
		}
	}))
}
