package program

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/network"
)

func TestAProgramKeepsLittleInTheKernelForAVisitor(t *testing.T) {
	listener := listen(t, "tcp", "127.0.0.1:0")
	conn, err := local(home.Service{Target: listener.Addr().String()}).Connect(t.Context(), Visitor{})
	check(t, err)
	defer conn.Close()
	visitor, err := listener.Accept()
	check(t, err)
	defer visitor.Close()
	raw, err := visitor.(*net.TCPConn).SyscallConn()
	check(t, err)
	check(t, raw.Control(func(fd uintptr) {
		if size, err := syscall.GetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG); err != nil || size > programSegment {
			t.Errorf("its segments have %d bytes: %v", size, err)
		}
	}))
}

func TestCheckLeavesAProgramUndisturbed(t *testing.T) {
	listener := listen(t, "tcp", "127.0.0.1:0")
	if _, listens := network.Machine.Listener("tcp", netip.MustParseAddrPort(listener.Addr().String())); listens != network.Present {
		t.Skip("this kernel tells nothing of its sockets")
	}
	p := local(home.Service{Target: listener.Addr().String()})
	check(t, p.Check(t.Context()))
	check(t, listener.(*net.TCPListener).SetDeadline(time.Now().Add(50*time.Millisecond)))
	if _, err := listener.Accept(); err == nil {
		t.Error("the program got a connection")
	}
	listener.Close()
	if p.Check(t.Context()) == nil {
		t.Error("a program that has gone is healthy")
	}
}

func TestUDPOnEitherLocalhost(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		socket, err := net.ListenPacket("udp", address)
		if _, listens := network.Machine.Listener("udp", netip.MustParseAddrPort(address)); err != nil || listens == network.Unknown {
			t.Skip("no IPv6, or this kernel tells nothing of its sockets")
		}
		p := local(home.Service{UDP: true, Target: onLocalhost(socket.LocalAddr())})
		conn, err := p.Connect(t.Context(), Visitor{})
		check(t, err)
		if conn.Close(); conn.RemoteAddr().String() != socket.LocalAddr().String() {
			t.Errorf("datagrams for %s go to %s", socket.LocalAddr(), conn.RemoteAddr())
		}
		if socket.Close(); !errors.Is(p.Check(t.Context()), ErrAbsent) {
			t.Error("a program that has gone is healthy")
		}
	}
}

func TestWhereVisitorsComeFrom(t *testing.T) {
	for want, service := range map[string]home.Service{
		"127.77.0.0/16": {Port: 6379},
		"127.0.0.1/32":  {Port: 6667}, // an IRC server would look any other address up
		"127.3.2.1/32":  {Port: 6667, From: netip.MustParseAddr("127.3.2.1")},
	} {
		listener := listen(t, "tcp", "127.0.0.1:0")
		_, port, _ := net.SplitHostPort(listener.Addr().String())
		for _, host := range []string{"127.0.0.1", "LocalHost", "0.0.0.0", "::ffff:127.0.0.1"} {
			service.Target = net.JoinHostPort(host, port)
			conn, err := local(service).Connect(t.Context(), Visitor{})
			check(t, err)
			if conn.Close(); !netip.MustParsePrefix(want).Contains(netip.MustParseAddrPort(conn.LocalAddr().String()).Addr()) {
				t.Errorf("%s, port %d: from %s", host, service.Port, conn.LocalAddr())
			}
		}
	}
}

func TestServersThatWouldGiveTheMachineAway(t *testing.T) {
	for _, c := range []struct {
		port             uint16
		listen, greeting string
		want             error
	}{
		{22, ":0", "SSH-2.0-x\r\n", ErrMachinesSSH}, {22, "127.0.0.1:0", "SSH-2.0-x\r\n", nil},
		{25, "127.0.0.1:0", "220 mail\r\n", ErrMailServer}, {25, "127.0.0.1:0", "hello\n", nil},
	} {
		listener := listen(t, "tcp", c.listen)
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				_, _ = io.WriteString(conn, c.greeting)
				conn.Close()
			}
		}()
		service := home.Service{Port: c.port, Target: onLocalhost(listener.Addr())}
		if _, err := local(service).Examine(t.Context()); !errors.Is(err, c.want) {
			t.Errorf("%+v: %v", c, err)
		}
		// The router judges it too, since it may never have been examined on this machine.
		if err := local(service).Check(t.Context()); !errors.Is(err, c.want) {
			t.Errorf("%+v: the check gives %v", c, err)
		}
		if got := visit(t, local(service), Visitor{}, ""); (got == c.greeting) != (c.want == nil) {
			t.Errorf("%+v: a visitor got %q", c, got)
		}
		service.Insist = true
		if got := visit(t, local(service), Visitor{}, ""); got != c.greeting {
			t.Errorf("%+v: although the member insists, a visitor got %q", c, got)
		}
	}
}

func TestLocalhostIsRefusedIfItMeansTwoPrograms(t *testing.T) {
	first := listen(t, "tcp", "127.0.0.1:0")
	second := listen(t, "tcp", fmt.Sprintf("[::1]:%d", first.Addr().(*net.TCPAddr).Port))
	p := local(home.Service{Target: onLocalhost(first.Addr())})
	if _, err := p.Examine(t.Context()); err != nil {
		t.Errorf("one program on both: %v", err)
	}
	file, err := second.(*net.TCPListener).File()
	check(t, err)
	other := exec.Command("sleep", "60")
	other.ExtraFiles = []*os.File{file}
	check(t, errors.Join(other.Start(), file.Close(), second.Close()))
	defer func() { _, _ = other.Process.Kill(), other.Wait() }()
	if _, err := p.Examine(t.Context()); len(p.listeners()) > 0 && !errors.Is(err, ErrTwoPrograms) {
		t.Errorf("two programs: %v", err)
	}
}
