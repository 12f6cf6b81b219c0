package program

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

func TestAPortOfTheRoutersIsKnownAtEveryAddressThatLeadsThere(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	for _, address := range []string{"192.0.2.7/32", "2001:db8::7/128"} {
		check(t, exec.Command("ip", "address", "add", address, "dev", "lo").Run())
	}
	// On a link that is down, an IPv6 address stays as unusable as any is for its first moments.
	check(t, exec.Command("ip", "link", "add", "idle", "type", "veth").Run())
	check(t, exec.Command("ip", "address", "add", "2001:db8::9/128", "dev", "idle").Run())
	for pair, reached := range map[[2]string]bool{
		{"192.0.2.7:7468", "0.0.0.0:7468"}: true, {"[2001:db8::7]:7468", "[::]:7468"}: true, {"127.0.0.2:7468", "0.0.0.0:7468"}: true,
		{"[2001:db8::9]:7468", "[::]:7468"}: true,
		{"localhost:7468", ":7468"}:         true, {"[::ffff:192.0.2.7]:7468", "192.0.2.7:7468"}: true,
		{"192.0.2.8:7468", "0.0.0.0:7468"}: false, {"192.0.2.7:80", "0.0.0.0:7468"}: false, {"192.0.2.7:7468", "127.0.0.1:7468"}: false,
	} {
		service, listening := home.Service{Port: 80, Target: pair[0]}, pair[1]
		for what, err := range map[string]error{
			"metrics": CheckNotRouters(service, config.Config{Metrics: listening}),
			"proxy":   CheckNotRouters(service, config.Config{Proxy: listening, ProxyPassword: "a long password"}),
			"forward": CheckNotRouters(service, config.Config{}, home.Forward{Listen: listening}),
		} {
			if errors.Is(err, ErrRoutersOwn) != reached {
				t.Errorf("%s, with the %s at %s: %v", service.Target, what, listening, err)
			}
		}
	}
}

func TestVisitorsKeepOneAddressUntilItsPortsRunOut(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	const ports = 4
	p := local(home.Service{Port: 80, Target: listen(t, "tcp", "127.0.0.1:0").Addr().String()})
	check(t, os.WriteFile("/proc/sys/net/ipv4/ip_local_port_range", fmt.Appendf(nil, "20000 %d", 20000+ports-1), 0))
	for i := range 3 * ports {
		conn, err := p.Connect(t.Context(), Visitor{})
		check(t, err)
		defer conn.Close()
		if want := fmt.Sprintf("127.77.0.%d:", 1+i/ports); !strings.HasPrefix(conn.LocalAddr().String(), want) {
			t.Errorf("visitor %d comes from %s", i, conn.LocalAddr())
		}
	}
}
