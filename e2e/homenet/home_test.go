//go:build linux

package homenet

import (
	"context"
	"errors"
	"flag"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

// onePort is an owner who cannot be dialled, behind the least friendly kind of gateway, and a reader who forwards a port.
func onePort(net *internet) *site {
	closed, open := net.addHome(symmetric), net.addHome(masquerade).forwardPort()
	closed.sh("ip -6 route del default")
	return share(closed.startRouter(private4), open.startRouter(open.public4))
}

func twoGateways(net *internet) *site {
	a, b := net.addHome(masquerade), net.addHome(masquerade)
	return share(a.startRouter(a.public4), b.startRouter(b.public4))
}

func ipv6Only(net *internet) *site {
	a, b := net.addHome(masquerade), net.addHome(masquerade)
	a.sh("ip -4 addr flush dev wan")
	b.sh("ip -4 addr flush dev wan")
	return share(a.startRouter(""), b.startRouter(""))
}

// The fixtures must be obstacles, or the other tests would prove nothing.
func TestGatewaysLetNothingInUnasked(t *testing.T) {
	long.Test(t)
	net := newInternet(t)
	a, b := net.addHome(symmetric), net.addHome(symmetric)
	ada, ben := a.startRouter(a.public4), b.startRouter(b.public4)
	ada.wick("friend", "add", "ben", ben.wick("card"))
	ben.wick("friend", "add", "ada", ada.wick("card"))
	time.Sleep(5 * time.Second)
	if ada.friend().Heard || ben.friend().Heard {
		t.Fatal("a datagram passed two symmetric gateways")
	}
	b.forwardPort().renumber("3")
	ada.wick("friend", "add", "ben", ben.wick("card", "--at", b.public4+":"+tunnelPort))
	eventually(t, "tunnel once a port is forwarded", ada.tunnelIs(true))
}

func (r *router) tunnelIs(up bool) func(context.Context) error {
	return func(context.Context) error {
		if r.friend().Up != up {
			return errors.New("the tunnel has not changed")
		}
		return nil
	}
}

func (r *router) expectFriendAt(ip string) {
	r.t.Helper()
	if at, _ := netip.ParseAddrPort(r.friend().Address); at.Addr().Unmap().String() != ip {
		r.t.Errorf("the friend is thought to be at %s, not %s", at, ip)
	}
}

func TestTwoOrdinaryGateways(t *testing.T) {
	long.Test(t)
	twoGateways(newInternet(t)).download(func() {})
}

func TestPublicAddressChangesMidTransfer(t *testing.T) {
	long.Test(t)
	s := onePort(newInternet(t))
	s.download(func() { s.owner.renumber("99") })
	s.reader.expectFriendAt(s.owner.public4)
}

func TestReachableSideMovesAndItsHostNameFollows(t *testing.T) {
	long.Test(t)
	net := newInternet(t)
	closed, open := net.addHome(symmetric), net.addHome(masquerade).forwardPort()
	publishName := func() { must(t, os.WriteFile(closed.hosts, []byte(open.public4+" home.test\n"), 0o644)) }
	publishName()
	s := share(closed.startRouter(private4), open.startRouter("home.test"))
	s.download(func() {
		open.renumber("99")
		publishName()
	})
	s.owner.expectFriendAt(open.public4)
}

func TestIPv6AddressChangesMidTransfer(t *testing.T) {
	long.Test(t)
	s := ipv6Only(newInternet(t))
	// A firewall lets in only addresses that have been sent to, so the side that stays needs an open port.
	s.reader.gateway.sh("nft add rule inet gateway through udp dport %s accept", tunnelPort)
	s.download(func() { s.owner.sh("ip addr add %[1]s99/64 dev wan; ip addr del %[1]s/64 dev wan", s.owner.public6) })
	s.reader.expectFriendAt(s.owner.public6 + "99")
}

func TestIPv4TakesOverFromIPv6(t *testing.T) {
	long.Test(t)
	net := newInternet(t)
	a, b := net.addHome(masquerade), net.addHome(masquerade)
	owner, reader := a.startRouter(""), b.startRouter("")
	for _, r := range []*router{owner, reader} {
		r.wick("set", "public_addresses", "["+r.public6+"]:"+tunnelPort+","+r.public4+":"+tunnelPort)
	}
	net.sh("echo 0 > /proc/sys/net/ipv4/ip_forward")
	share(owner, reader).download(func() {
		net.sh("cd /proc/sys/net; echo 1 > ipv4/ip_forward; echo 0 > ipv6/conf/all/forwarding")
	})
	reader.expectFriendAt(owner.public4)
}

func TestWakingFromSleepAtANewAddress(t *testing.T) {
	long.Test(t)
	s := onePort(newInternet(t))
	s.download(func() {
		must(t, s.owner.process.Signal(syscall.SIGSTOP))
		s.owner.sh("ip route del default")
		eventually(t, "sleep noticed", s.reader.tunnelIs(false))
		time.Sleep(10 * time.Second)
		s.owner.renumber("99")
		must(t, s.owner.process.Signal(syscall.SIGCONT))
		time.Sleep(time.Second) // programs wake before the network does
		s.owner.sh("ip route add default via 192.168.1.1")
	})
	s.fetchPage("page after waking")
}

var absence = flag.Duration("absence", 5*time.Second, "how long a computer is away for; try 5m")

// Neither side can be dialled, so both must keep knocking for as long as the other is away.
func TestTwoGatewaysMeetAgainAfterAnAbsence(t *testing.T) {
	long.Test(t)
	s := twoGateways(newInternet(t))
	must(t, s.reader.process.Signal(syscall.SIGSTOP))
	time.Sleep(*absence)
	s.owner.gateway.sh("conntrack -F")
	s.reader.gateway.sh("conntrack -F")
	must(t, s.reader.process.Signal(syscall.SIGCONT))
	s.fetchPage("page after the absence")
}

func TestSmallestPathMTUs(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		connect func(*internet) *site
		mtu     int
	}{"IPv4": {onePort, 576}, "IPv6": {ipv6Only, 1280}} {
		t.Run(name, func(t *testing.T) {
			net := newInternet(t)
			s := c.connect(net)
			s.download(func() { net.narrow(s.owner.home, c.mtu) })
			if !net.narrowed() {
				t.Error("no packet was too large for the line")
			}
			// A new tunnel must come up on the narrow line too.
			must(t, s.reader.process.Signal(os.Kill))
			_ = s.reader.process.Wait()
			s.reader.background("run")
			s.fetchPage("page after a restart")
		})
	}
}
