package program

import (
	"io"
	"net"
	"net/netip"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/visitors"
	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/member/home"
)

// onFreshMachine is isolate.Test, with an empty /etc and a router's defaults.
func onFreshMachine(t *testing.T) bool {
	if !isolate.Test(t) {
		return false
	}
	isolate.Empty(t, "/etc")
	SpareRoutes = "" // this process runs no other test
	return true
}

func withoutRoot(t *testing.T, do func()) {
	const nobody = 65534
	check(t, syscall.Seteuid(nobody))
	defer func() { check(t, syscall.Seteuid(0)) }()
	do()
}

func TestNoVisitorGetsAPageThatAProgramKeepsForLoopback(t *testing.T) {
	if !onFreshMachine(t) {
		return
	}
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		service := home.Service{Port: 80, Target: backOffice(t, address)}
		p := New(service)
		expect := func(p *Program, want, when string) {
			if page := visit(t, p, wiki, askOffice); !strings.HasSuffix(page, want) || want == "" && page != "" {
				t.Errorf("%s, %s: the visitor got %q", address, when, page)
			}
		}
		expect(local(service), "signed in", "by the member's word")
		withoutRoot(t, func() {
			expectRefusal(t, service)
			expectRefusal(t, home.Service{Port: 53, UDP: true, Target: service.Target})
		})
		check(t, visitors.Prepare())
		withoutRoot(t, func() { expect(p, "a stranger", "once root has helped") })
		check(t, visitors.Undo())
		withoutRoot(t, func() { expect(p, "", "once the routes have gone") })
		expect(p, "a stranger", "at a router that may add them")
		check(t, visitors.Undo())
	}
	check(t, exec.Command("ip", "address", "add", "192.0.2.1/32", "dev", "lo").Run())
	expectRefusal(t, home.Service{Port: 80, Target: backOffice(t, "192.0.2.1:0")})
}

// tellAddresses starts a program that answers a byte with its sender's address, and returns its port.
func tellAddresses(t *testing.T, udp bool, address string) string {
	if udp {
		socket, err := net.ListenPacket("udp", address)
		check(t, err)
		t.Cleanup(func() { socket.Close() })
		go func() {
			for {
				_, from, err := socket.ReadFrom(make([]byte, 1))
				if err != nil {
					return
				}
				_, _ = socket.WriteTo([]byte(from.String()), from)
			}
		}()
		address = socket.LocalAddr().String()
	} else {
		listener := listen(t, "tcp", address)
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				_, _ = conn.Read(make([]byte, 1))
				_, _ = io.WriteString(conn, conn.RemoteAddr().String())
				conn.Close()
			}
		}()
		address = listener.Addr().String()
	}
	_, port, _ := net.SplitHostPort(address)
	return port
}

func TestVisitorsComeFromOutsideJustWhileTheRoutesAreThere(t *testing.T) {
	if !onFreshMachine(t) {
		return
	}
	expect := func(byTarget map[string]string) {
		t.Helper()
		for host, want := range byTarget {
			for _, udp := range []bool{false, true} {
				for _, bound := range []string{host, ""} {
					p := local(home.Service{Port: 9, UDP: udp, Target: net.JoinHostPort(host, tellAddresses(t, udp, net.JoinHostPort(bound, "0")))})
					conn, err := p.dialTarget(t.Context())
					check(t, err)
					check(t, conn.SetDeadline(time.Now().Add(10*time.Second)))
					_, err = conn.Write([]byte{0})
					check(t, err)
					answer := make([]byte, 64)
					n, err := conn.Read(answer)
					check(t, err)
					conn.Close()
					said, err := p.usualSource()
					if seen := netip.MustParseAddrPort(string(answer[:n])).Addr(); seen.String() != want || said != seen {
						t.Errorf("%+v, bound to %q: from %s, not %s, and the member is told %s (%v)", p.service, bound, seen, want, said, err)
					}
				}
			}
		}
	}
	without := map[string]string{"127.0.0.1": "127.77.0.1", "::1": "::1"}
	expect(without)
	check(t, visitors.Prepare())
	expect(map[string]string{"127.0.0.1": "203.0.113.193", "::1": "2001:db8:77::1"})
	check(t, visitors.Undo())
	// A program may repeat its visitor's address, so that is never one that the machine really has.
	check(t, exec.Command("ip", "address", "add", "203.0.113.193/32", "dev", "lo").Run())
	expect(without)
	expectRefusal(t, home.Service{Port: 80, Target: backOffice(t, "127.0.0.1:0")})
}
