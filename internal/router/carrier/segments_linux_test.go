package carrier

import (
	"net"
	"net/netip"
	"syscall"
	"testing"

	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/network"
)

func segmentSize(t *testing.T, conn net.Conn) (size int) {
	t.Helper()
	socket, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	_ = socket.Control(func(fd uintptr) { size, err = syscall.GetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG) })
	if err != nil {
		t.Fatal(err)
	}
	return size
}

// Either end alone must bound the segments, as the other may be another system.
func TestSegmentsFitAnyPath(t *testing.T) {
	s := New(network.Machine, func(tunnel.Way, [][]byte) {})
	defer s.Close()
	s.Bind(netip.MustParseAddr("127.0.0.1"))
	s.SetFriend(0, [32]byte{})
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer plain.Close()
	if err := s.Listen(0); err != nil {
		t.Fatal(err)
	}
	s.Send(0, tunnel.Way{Address: plain.Addr().(*net.TCPAddr).AddrPort(), Carrier: tunnel.Dialled}, []byte{1})
	for _, connect := range []func() (net.Conn, error){plain.Accept, func() (net.Conn, error) { return net.Dial("tcp", s.listener.Addr().String()) }} {
		conn, err := connect()
		if err != nil {
			t.Fatal(err)
		}
		if size := segmentSize(t, conn); size > maxSegment {
			t.Errorf("the other end may send segments of %d bytes", size)
		}
		_ = conn.Close()
	}
}
