package udp

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// floodSize is how many datagrams in a row may keep the process's other
// sockets waiting: a few milliseconds' worth.
const floodSize = 1024

// batched is the Socket for Linux. Many datagrams pass in one call, and runs
// to or from one friend cross the kernel as one (GSO, GRO).
//
// Most routers are nearly idle, so a wake-up costs more than the work it does.
// Each ordinary system call and each Go timer also wakes the runtime's monitor
// thread. So all calls here are raw ones, which cannot block, and the alarm is
// a timerfd in the runtime's poller: one thread sleeps, in one epoll_wait.
type batched struct {
	conn  *net.UDPConn
	alarm *os.File
	// The descriptors stay valid while Run lasts or the caller may send: Close
	// waits for turning, and nothing is sent after it.
	connFD, alarmFD uintptr

	turning sync.Mutex
	closed  bool
	in      inbox
	outbox
}

func newSocket(conn *net.UDPConn) Socket {
	alarmFD, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return newPortable(conn)
	}
	s := &batched{conn: conn, alarm: os.NewFile(uintptr(alarmFD), "alarm"), alarmFD: uintptr(alarmFD)}
	_ = rawConn(conn).Control(func(fd uintptr) { s.connFD = fd })
	_ = unix.SetsockoptInt(int(s.connFD), unix.IPPROTO_UDP, unix.UDP_GRO, 1) // older kernels just do without
	if s.Addr().Addr().IsUnspecified() {
		_ = unix.SetsockoptInt(int(s.connFD), unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1) // covers IPv4 too
	}
	known := new(sources)
	s.in.init(known)
	s.init(s.connFD, known)
	return s
}

func rawConn(c syscall.Conn) syscall.RawConn {
	raw, _ := c.SyscallConn() // fails only for a nil file
	return raw
}

func forbidFragments(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
}

func (s *batched) Addr() netip.AddrPort { return unmap(s.conn.LocalAddr().(*net.UDPAddr).AddrPort()) }

func (s *batched) WakeIn(d time.Duration) {
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(d, 1)))} // zero would disarm it
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, s.alarmFD, 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0)
}

func (s *batched) Run(turn func([]Datagram, bool)) {
	// The poller reports edges. Returning false parks until the next one, which
	// saves the call that would only find the socket empty. Setting the alarm
	// resets it, so that is never read at all.
	wait := func(c syscall.Conn, alarm bool) {
		_ = rawConn(c).Read(func(uintptr) bool { return s.step(turn, alarm) })
	}
	var both sync.WaitGroup
	both.Go(func() { wait(s.alarm, true) })
	wait(s.conn, false)
	both.Wait()
}

// step reads and handles datagrams until the socket is empty, and reports
// whether it is closed. It reads on an alarm too: after a pause, answers that
// are waiting must count before the timeouts do.
func (s *batched) step(turn func([]Datagram, bool), rang bool) bool {
	s.turning.Lock()
	defer s.turning.Unlock()
	for handled := 0; !s.closed; rang = false {
		batch, more := s.in.receive(s.connFD)
		if len(batch) > 0 || rang {
			turn(batch, rang)
		}
		if !more {
			break
		}
		s.turning.Unlock()
		if handled += len(batch); handled >= floodSize {
			handled = 0
			// An ordinary call wakes the runtime's monitor, which polls the other sockets.
			_, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0)
		}
		runtime.Gosched()
		s.turning.Lock()
	}
	return s.closed
}

func (s *batched) Close() error {
	s.turning.Lock()
	s.closed = true
	s.turning.Unlock()
	return errors.Join(s.conn.Close(), s.alarm.Close())
}
