package relay

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// ordinaryEvery so many calls, one wakes the monitor after all. In a process that
// is never idle, only the monitor looks at the other sockets.
const ordinaryEvery = 64

var calls atomic.Uint32

// quietConn reads and writes with raw calls, which its socket cannot block. An ordinary
// call wakes the runtime's monitor thread, which costs as much as a wake-up of the router.
type quietConn struct {
	net.Conn
	raw syscall.RawConn
}

// Quiet makes the reads and writes of a stream socket cheaper, and leaves any other connection as it is.
func Quiet(conn net.Conn) net.Conn {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return conn
	}
	raw, _ := socket.SyscallConn() // fails only for a nil connection
	return quietConn{conn, raw}
}

func transfer(trap, fd uintptr, p []byte) (int, syscall.Errno) {
	var n uintptr
	var errno syscall.Errno
	if calls.Add(1)%ordinaryEvery == 0 {
		n, _, errno = syscall.Syscall(trap, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
	} else {
		n, _, errno = syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
	}
	return max(int(n), 0), errno
}

func (c quietConn) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	var errno syscall.Errno
	err = c.raw.Read(func(fd uintptr) bool {
		n, errno = transfer(syscall.SYS_READ, fd, p)
		return errno != syscall.EAGAIN
	})
	if err == nil && errno == 0 && n == 0 {
		return 0, io.EOF
	}
	return n, failure("read", err, errno)
}

func (c quietConn) Write(p []byte) (written int, err error) {
	var errno syscall.Errno
	err = c.raw.Write(func(fd uintptr) bool {
		for errno = 0; written < len(p) && errno == 0; {
			var n int
			n, errno = transfer(syscall.SYS_WRITE, fd, p[written:])
			written += n
		}
		return errno != syscall.EAGAIN
	})
	return written, failure("write", err, errno)
}

func failure(call string, waiting error, errno syscall.Errno) error {
	if waiting != nil || errno == 0 {
		return waiting
	}
	return &net.OpError{Op: call, Net: "tcp", Err: os.NewSyscallError(call, errno)}
}
