package udp

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/core/tunnel"
)

// sideSocket is a second socket on the router's port, to which the kernel
// steers the packets that may wait. Unlike the first, it can be kept from
// waking the process. See journal/patient-packets.md.
type sideSocket struct {
	fd int
	// bell is an epoll descriptor that watches fd, and is what the runtime's poller sees.
	bell   *os.File
	bellFD uintptr
	muted  bool
}

// openSideSocket joins the port of a bound socket. That was bound without
// SO_REUSEPORT, so another router still finds the port taken.
func openSideSocket(first int) (*sideSocket, error) {
	address, nameErr := unix.Getsockname(first)
	family, err := unix.GetsockoptInt(first, unix.SOL_SOCKET, unix.SO_DOMAIN)
	if err = errors.Join(nameErr, err); err != nil {
		return nil, err
	}
	fd, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	if only, err := unix.GetsockoptInt(first, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY); err == nil {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, only)
	}
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, socketBuffer)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBuffer)
	forbidFragments(uintptr(fd))
	bell, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	err = errors.Join(
		unix.SetNonblock(bell, true),
		unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN}),
		unix.SetsockoptInt(first, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		unix.Bind(fd, address),
		steer(fd),
	)
	s := &sideSocket{fd: fd, bell: os.NewFile(uintptr(bell), "bell"), bellFD: uintptr(bell)}
	if err != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

// steer gives the port a program that picks one of its sockets. The kernel may
// have joined datagrams into a run, which may wait only if each of them may.
// The program cannot know their size. If that is not the largest, it reads
// ciphertext for a type, and so nearly always calls the run prompt.
func steer(fd int) error {
	const prompt, patient = 0, 1 // in the order of binding
	var program []bpf.Instruction
	for at := uint32(0); at < slotSize; at += tunnel.MaxDatagram {
		program = append(program,
			bpf.LoadAbsolute{Off: at, Size: 1},
			bpf.JumpIf{Cond: bpf.JumpEqual, Val: tunnel.TypePatient, SkipTrue: 1},
			bpf.RetConstant{Val: prompt},
			bpf.LoadExtension{Num: bpf.ExtLen},
			bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: at + tunnel.MaxDatagram, SkipTrue: 1},
			bpf.RetConstant{Val: patient},
		)
	}
	code, err := bpf.Assemble(append(program, bpf.RetConstant{Val: prompt}))
	if err != nil {
		return err
	}
	filter := &unix.SockFprog{Len: uint16(len(code)), Filter: (*unix.SockFilter)(unsafe.Pointer(&code[0]))}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, filter)
}

// mute says whether arrivals leave the process asleep. When it ends, those that wait wake it.
func (s *sideSocket) mute(muted bool) {
	if muted == s.muted {
		return
	}
	s.muted = muted
	event := unix.EpollEvent{Events: unix.EPOLLIN}
	if muted {
		event.Events = 0
	}
	_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, s.bellFD, unix.EPOLL_CTL_MOD, uintptr(s.fd), uintptr(unsafe.Pointer(&event)), 0, 0)
}

func (s *sideSocket) close() error { return errors.Join(s.bell.Close(), unix.Close(s.fd)) }
