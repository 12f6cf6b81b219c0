package daemon

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"testing"

	"lanternwick.org/wick/internal/network"
)

// routes is a machine that has a route to every address, or to none.
type routes struct {
	network.Network
	exist bool
}

func (r routes) Dial(context.Context, net.Dialer, string, string) (net.Conn, error) {
	if !r.exist {
		return nil, syscall.ENETUNREACH
	}
	conn, _ := net.Pipe()
	return conn, nil
}

func TestAFriendWithOnlyIPv4IsDialledThroughATranslator(t *testing.T) {
	card := []netip.AddrPort{netip.MustParseAddrPort("192.0.2.33:7465"), netip.MustParseAddrPort("192.168.1.2:7465"), netip.MustParseAddrPort("[2001:db8::9]:7465")}
	for sample, want := range map[string]string{ // the examples of RFC 6052
		"2001:db8:c000:aa::":            "[[2001:db8:c000:221::]:7465]",
		"2001:db8:1c0:0:aa::":           "[[2001:db8:1c0:2:21::]:7465]",
		"2001:db8:122:c000:0:aa00::":    "[[2001:db8:122:c000:2:2100::]:7465]",
		"2001:db8:122:3c0:0:ab::":       "[[2001:db8:122:3c0:0:221::]:7465]",
		"2001:db8:122:344:c0:0:aa00:0":  "[[2001:db8:122:344:c0:2:2100:0]:7465]",
		"64:ff9b::192.0.0.170":          "[[64:ff9b::c000:221]:7465]",
		"::ffff:192.0.0.170":            "[]",
		"2001:db8:122:344::203.0.113.7": "[]",
	} {
		asked := 0
		d := &Daemon{sockets: routes{exist: true}, lookUpHost: func(context.Context, string, string) ([]netip.Addr, error) {
			asked++
			return []netip.Addr{netip.MustParseAddr(sample), netip.MustParseAddr(sample)}, nil
		}}
		if got := d.translated(t.Context(), card); got != nil || asked > 0 {
			t.Errorf("with a route, it asks %d times, and finds %v", asked, got)
		}
		d.sockets = routes{}
		if got := fmt.Sprint(d.translated(t.Context(), card)); got != want {
			t.Errorf("%s gives %s", sample, got)
		}
	}
}
