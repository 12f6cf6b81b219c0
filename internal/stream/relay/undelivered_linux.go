package relay

import (
	"fmt"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/stream/sockets"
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

// fateOf returns a function that tells what has become of the bytes written to conn. Those
// that a program on another machine has yet to read count as taken, once its system has them.
func fateOf(conn net.Conn) func() fate {
	socket, ok := within[syscall.Conn](conn)
	if !ok {
		return func() fate { return taken }
	}
	raw, _ := socket.SyscallConn() // fails only for a nil connection
	local, _ := conn.LocalAddr().(*net.TCPAddr)
	remote, isTCP := conn.RemoteAddr().(*net.TCPAddr)
	vanished := false
	return func() fate {
		own := dropped // if it has been closed
		_ = raw.Control(func(fd uintptr) { own = ownFate(int(fd)) })
		if own != taken || !isTCP {
			return own
		}
		peer, found := sockets.Find("tcp", remote.AddrPort(), local.AddrPort())
		switch {
		case found && !peer.Listens && peer.Unread == 0:
			return taken
		case found && !peer.Listens:
			return unread
		case !vanished: // a socket leaves the system's table just before its reset is sent
			vanished = true
			return unread
		}
		return taken
	}
}

// ownFate asks the socket itself. A Unix socket counts bytes until they are read, and notes an error before it drops any.
func ownFate(fd int) fate {
	left, _ := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
	state := []unix.PollFd{{Fd: int32(fd)}}
	if _, err := unix.Poll(state, 0); err != nil { // which leaves the error for a read to find
		return unread
	}
	switch _, gone := unix.Getpeername(fd); {
	case gone != nil || state[0].Revents&unix.POLLERR != 0:
		return dropped
	case left > 0:
		return unread
	}
	return taken
}

// hasClosed reports whether nobody can read what is written to conn. That is unknown of a program on another machine, until it sends a reset.
func hasClosed(conn net.Conn) (closed, unknown bool) {
	socket, ok := within[syscall.Conn](conn)
	if !ok {
		return false, false
	}
	raw, _ := socket.SyscallConn() // fails only for a nil connection
	_ = raw.Control(func(fd uintptr) {
		state := []unix.PollFd{{Fd: int32(fd)}}
		_, err := unix.Poll(state, 0)
		closed = err == nil && state[0].Revents&unix.POLLHUP != 0
	})
	peer, found := peerOf(conn)
	_, isTCP := conn.RemoteAddr().(*net.TCPAddr)
	return closed || found && peer.Inode == 0, isTCP && !found // without an inode, no descriptor is left of it
}

// userOf returns the user who has the other end of a connection, or "" unless that is known.
func userOf(conn net.Conn) string {
	if peer, found := peerOf(conn); found {
		return fmt.Sprint(peer.User)
	}
	return ""
}

// peerOf returns the other end of a TCP connection within this machine.
func peerOf(conn net.Conn) (_ sockets.Socket, found bool) {
	_, isSocket := within[syscall.Conn](conn)
	local, _ := conn.LocalAddr().(*net.TCPAddr)
	remote, isTCP := conn.RemoteAddr().(*net.TCPAddr)
	if !isSocket || !isTCP {
		return sockets.Socket{}, false
	}
	peer, found := sockets.Find("tcp", remote.AddrPort(), local.AddrPort())
	return peer, found && !peer.Listens
}
