package gateway

import (
	"net/netip"
	"os/exec"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/long"
)

func TestAVPNThatHoldsTheDefaultRouteIsNoGateway(t *testing.T) {
	long.Test(t)
	if !isolate.Test(t) {
		return
	}
	ip := func(lines string) {
		cmd := exec.Command("ip", "-batch", "-")
		cmd.Stdin = strings.NewReader(lines)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Skipf("needs virtual interfaces: %v: %s", err, out)
		}
	}
	listen := netip.MustParseAddrPort("[::]:7465")
	ip("link add wlan0 up type veth peer name home\nlink set home up\naddress add 192.168.1.2/24 dev wlan0\nroute add default via 192.168.1.1 metric 600\n")
	if _, err := Find(listen); err != nil {
		t.Fatalf("at home: %v", err)
	}
	for name, mode := range map[string]string{"office": "tun", "tap0": "tap"} {
		ip("tuntap add " + name + " mode " + mode + "\nlink set " + name + " up\naddress add 10.8.0.2/24 dev " + name + "\nroute add default via 10.8.0.1 metric 50\n")
		if g, err := Find(listen); err == nil {
			t.Errorf("over %s, it would ask %v", name, g.address)
		}
		ip("link delete " + name + "\n")
	}
}
