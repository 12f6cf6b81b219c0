package visitors

import (
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/isolate"
)

func TestPreparingTwiceAndUndoingLeavesTheMachineAsItWas(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	isolate.Empty(t, "/etc")
	const before, later = "127.0.0.1 localhost\n# 203.0.113.193 none\n", "192.0.2.7 printer\n"
	state := func() string {
		routes, err := exec.Command("ip", "route", "show", "table", "all").Output()
		hosts, _ := os.ReadFile(hostsFile)
		if err != nil {
			t.Fatal(err)
		}
		return string(routes) + string(hosts)
	}
	do := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	expect := func(want bool) {
		t.Helper()
		for _, addresses := range []netip.Prefix{from4, from6} {
			for ip := addresses.Addr(); addresses.Contains(ip); ip = ip.Next() {
				if routed, err := Routed(ip); routed != want || Named(ip) != want || err != nil {
					t.Errorf("%s: routed is %v (%v), and named %v", ip, routed, err, Named(ip))
				}
			}
		}
	}
	do(os.WriteFile(hostsFile, []byte(strings.TrimSpace(before)), 0o644))
	untouched := state()
	expect(false)
	do(Prepare())
	expect(true)
	prepared := state()
	if do(Prepare()); state() != prepared {
		t.Errorf("a second time made %s of %s", state(), prepared)
	}
	hosts, err := os.ReadFile(hostsFile)
	do(err)
	do(os.WriteFile(hostsFile, append(hosts, later...), 0o644))
	do(Undo())
	do(Undo())
	if state() != untouched+"\n"+later {
		t.Errorf("this is left: %s", state())
	}
}
