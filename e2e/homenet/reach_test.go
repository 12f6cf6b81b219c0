//go:build linux

package homenet

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/launch"
	"lanternwick.org/wick/internal/harness/long"
)

func (h *home) withoutIPv6() *home {
	h.sh("ip -6 addr flush dev wan scope global")
	return h
}

// filter has the home's gateway drop what matches, until the returned function is called.
func (h *home) filter(match string) (lift func()) {
	h.gateway.sh(`nft 'table inet filtered { chain through { type filter hook forward priority -1; %s drop; }; }'`, match)
	return func() { h.gateway.sh("nft delete table inet filtered") }
}

func (r *router) tunnelRunsOn(want control.Carrier) func(context.Context) error {
	return func(context.Context) error {
		if f := r.friend(); !f.Up || f.Carrier != want {
			return fmt.Errorf("the tunnel is not up on %q: %+v", want, f)
		}
		return nil
	}
}

func (r *router) restart() {
	must(r.t, r.process.Signal(syscall.SIGTERM))
	_ = r.process.Wait()
	r.process = r.background("run")
	r.awaitStart()
}

func (r *router) awaitStart() {
	eventually(r.t, "start", func(ctx context.Context) error {
		_, err := control.NewClient(r.dir).Status(ctx)
		return err
	})
}

func TestANetworkThatPassesOnlyTCPPort443(t *testing.T) {
	long.Test(t)
	net := newInternet(t)
	campus, open := net.addHome(symmetric).withoutIPv6(), net.addHome(masquerade).withoutIPv6()
	open.gateway.sh("nft 'add rule inet gateway arriving iifname wan meta l4proto { tcp, udp } th dport 443 dnat ip to %s'", private4)
	const all = "iifname lan meta l4proto . th dport != { tcp . 443 }"
	lift := campus.filter(all)
	owner, reader := campus.startRouter(""), open.startRouter("")
	reader.wick("set", "listen", ":443")
	reader.wick("set", "public_addresses", open.public4+":443")
	s := share(owner, reader)
	eventually(t, "TCP", reader.tunnelRunsOn(control.TCP))
	s.download(func() { campus.renumber("99") })
	s.download(func() {
		lift()
		eventually(t, "back on UDP", owner.tunnelRunsOn(""))
	})
	s.download(func() { campus.filter(all) })
	eventually(t, "TCP again", owner.tunnelRunsOn(control.TCP))
}

func TestADeadGatewayEntry(t *testing.T) {
	long.Test(t)
	s := onePort(newInternet(t))
	s.download(func() { s.owner.filter("iifname lan udp sport " + tunnelPort) })
	eventually(t, "spare port", s.owner.tunnelRunsOn(control.SparePort))
}

// Neither has ever been given a public address of the other's.
func TestAFriendInCommonBringsTwoGatewaysTogether(t *testing.T) {
	long.Test(t)
	net := newInternet(t)
	a, b, c := net.addHome(masquerade).withoutIPv6(), net.addHome(masquerade).withoutIPv6(), net.addHome(masquerade).forwardPort()
	owner, reader, common := a.startRouter(""), b.startRouter(""), c.startRouter(c.public4)
	owner.wick("friend", "add", "reader", reader.wick("card"))
	reader.wick("friend", "add", "owner", owner.wick("card"))
	for name, r := range map[string]*router{"owner": owner, "reader": reader} {
		r.wick("friend", "add", "zoe", common.wick("card"))
		common.wick("friend", "add", name, r.wick("card"))
	}
	meet := func(what string) {
		t.Helper()
		eventually(t, what, func(context.Context) error {
			if f := reader.friend(); !f.Up || !strings.HasPrefix(f.Address, a.public4+":") {
				return fmt.Errorf("%+v", f)
			}
			return nil
		})
	}
	reader.awaitStart()
	meet("first meeting")
	a.renumber("99")
	b.renumber("99")
	meet("meeting after both have moved")

	// A new friend needs no friend in common, as the card now has the address.
	d := net.addHome(masquerade).withoutIPv6()
	newcomer := d.startRouter(d.public4)
	newcomer.wick("friend", "add", "owner", owner.wick("card"))
	owner.wick("friend", "add", "zed", newcomer.wick("card"))
	eventually(t, "a new friend", newcomer.tunnelIs(true))

	must(t, common.process.Signal(os.Kill))
	owner.restart()
	reader.restart()
	meet("meeting after a restart, alone")
}

func TestASlowGatewayGetsItsPortBack(t *testing.T) {
	long.Test(t)
	net := newInternet(t)
	net.prefix = "198.20"
	h := net.addHome(symmetric).withoutIPv6()
	h.offerPorts("enable_natpmp=no\nenable_upnp=yes")
	r := h.startRouter("")
	r.wick("friend", "add", "away", net.addHome(symmetric).startRouter("").wick("card")) // so that it goes on asking
	awaitReceipt := func(what string, want bool) {
		eventually(t, what, func(context.Context) error {
			if receipt, err := os.ReadFile(filepath.Join(r.dir, "gateway.json")); strings.Contains(string(receipt), `"tcp"`) != want {
				return fmt.Errorf("the receipt is %q: %w", receipt, err)
			}
			return nil
		})
	}
	awaitReceipt("port given", true)

	must(t, h.portService.Signal(syscall.SIGSTOP))
	r.wick("set", "public_addresses", "home.test:7465")
	awaitReceipt("giving back has begun", false)
	time.Sleep(1500 * time.Millisecond)
	must(t, h.portService.Signal(syscall.SIGCONT))
	eventually(t, "port given back", func(context.Context) error {
		if rules := h.gateway.sh("nft list table inet ports"); strings.Contains(rules, "dnat") {
			return fmt.Errorf("%s", rules)
		}
		return nil
	})
}

// offerPorts runs a real port mapping service on the gateway, and returns what stops it and clears its rules.
func (h *home) offerPorts(settings string) (stop func()) {
	if _, err := exec.LookPath("miniupnpd"); err != nil {
		h.t.Skip("needs miniupnpd")
	}
	h.gateway.sh(`nft 'table inet ports {
		chain passed {}; chain arriving {}; chain leaving {};
		chain entry { type nat hook prerouting priority dstnat; jump arriving; }
	}'`)
	folder := h.t.TempDir()
	must(h.t, os.WriteFile(filepath.Join(folder, "conf"), []byte(settings+`
ext_ifname=wan
listening_ip=lan
ipv6_disable=yes
secure_mode=yes
uuid=00000000-0000-0000-0000-000000000001
upnp_table_name=ports
upnp_nat_table_name=ports
upnp_forward_chain=passed
upnp_nat_chain=arriving
upnp_nat_postrouting_chain=leaving
`), 0o600))
	service := h.gateway.start(launch.Command(context.Background(), "miniupnpd", "-d", "-f", filepath.Join(folder, "conf"), "-P", filepath.Join(folder, "pid")))
	h.portService = service
	eventually(h.t, "the gateway's service", func(context.Context) error {
		return h.gateway.do(exec.Command("sh", "-c", "ss -Hlun | grep -E ':(5351|1900) '").Run)
	})
	return func() {
		must(h.t, service.Signal(os.Kill))
		_ = service.Wait()
		h.gateway.sh("nft delete table inet ports; conntrack -F")
	}
}

// Both gateways are of the kind that dialling from both sides does not open.
func TestTheGatewayIsAskedForAPort(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, settings := range map[string]string{
		"NAT-PMP": "enable_natpmp=yes\nenable_upnp=no",
		"UPnP":    "enable_natpmp=no\nenable_upnp=yes",
	} {
		t.Run(name, func(t *testing.T) {
			net := newInternet(t)
			net.prefix = "198.20" // the service refuses addresses that are reserved for tests
			a, b := net.addHome(symmetric).withoutIPv6(), net.addHome(symmetric).withoutIPv6()
			stop := b.offerPorts(settings)
			s := share(a.startRouter(""), b.startRouter(""))
			s.download(func() {
				stop()
				b.offerPorts(settings)
			})
			a.filter("meta l4proto udp")
			eventually(t, "TCP through the gateway", s.reader.tunnelRunsOn(control.TCP))

			receipt := filepath.Join(s.reader.dir, "gateway.json")
			_, err := os.Stat(receipt)
			must(t, err)
			s.reader.wick("set", "public_addresses", "home.test:7465")
			eventually(t, "port given back", func(context.Context) error {
				if _, err := os.Stat(receipt); err == nil {
					return fmt.Errorf("%s is still there", receipt)
				}
				if rules := b.gateway.sh("nft list table inet ports"); strings.Contains(rules, "dnat") {
					return fmt.Errorf("%s", rules)
				}
				return nil
			})
		})
	}
}
