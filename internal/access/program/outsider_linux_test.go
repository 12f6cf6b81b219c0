package program

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/member/home"
)

// playUnit runs what the package's service runs for "ExecStart" or "ExecStop".
func playUnit(t *testing.T, step string) {
	unit, err := os.ReadFile("../../../packaging/debian/wick-visitors.service")
	check(t, err)
	for _, line := range regexp.MustCompile(`(?m)^`+step+`=-?ip (.+)`).FindAllStringSubmatch(string(unit), -1) {
		check(t, exec.Command("ip", strings.Fields(line[1])...).Run())
	}
}

func TestWithThePackagesRoutesAVisitorGetsNoPageThatAProgramKeepsForLoopback(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	service := home.Service{Port: 80, Target: backOffice(t, "[::1]:0")}
	p := New(service)
	expectRefusal(t, service)
	expectRefusal(t, home.Service{Port: 53, UDP: true, Target: "[::1]:53"})
	playUnit(t, "ExecStart")
	for _, p := range []*Program{p, New(home.Service{Port: 80, Target: backOffice(t, "127.0.0.1:0")})} {
		if page := visit(t, p, wiki, askOffice); !strings.Contains(page, "a stranger") {
			t.Errorf("the visitor got %q", page)
		}
	}
	check(t, exec.Command("ip", "address", "add", "192.0.2.1/32", "dev", "lo").Run())
	expectRefusal(t, home.Service{Port: 80, Target: backOffice(t, "192.0.2.1:0")})
	playUnit(t, "ExecStop")
	if page := visit(t, p, wiki, askOffice); page != "" {
		t.Errorf("once the routes had gone, the visitor got %q", page)
	}
}

func TestAWebServerThatIsSeenToFavourLoopbackIsRefused(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	check(t, exec.Command("ip", "address", "add", "192.0.2.1/32", "dev", "lo").Run())
	for status, want := range map[int]error{http.StatusOK: nil, http.StatusForbidden: ErrPassesForLocal, http.StatusSeeOther: ErrPassesForLocal} {
		target := webServer(t, "tcp", "127.0.0.1:0", func(w http.ResponseWriter, r *http.Request) {
			if !netip.MustParseAddrPort(r.RemoteAddr).Addr().IsLoopback() {
				w.WriteHeader(status)
			}
		})
		if _, err := New(home.Service{Port: 80, Target: target.String()}).Examine(t.Context()); !errors.Is(err, want) {
			t.Errorf("with %d for strangers: %v", status, err)
		}
	}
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
	if !isolate.Test(t) {
		return
	}
	expect := func(byTarget map[string]string) {
		t.Helper()
		for host, want := range byTarget {
			for _, udp := range []bool{false, true} {
				for _, bound := range []string{host, ""} {
					p := New(home.Service{Port: 9, UDP: udp, Target: net.JoinHostPort(host, tellAddresses(t, udp, net.JoinHostPort(bound, "0")))})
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
	playUnit(t, "ExecStart")
	expect(map[string]string{"127.0.0.1": "203.0.113.193", "::1": "2001:db8:77::1"})
	playUnit(t, "ExecStop")
	// A program may repeat its visitor's address, so that is never one that the machine really has.
	check(t, exec.Command("ip", "address", "add", "203.0.113.193/32", "dev", "lo").Run())
	expect(without)
}
