package daemon

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/tun"
	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/long"
)

func TestGeneratedConversationsCrossTheInterface(t *testing.T) {
	long.Test(t)
	if os.Geteuid() != 0 {
		t.Skip("needs root, for a network interface")
	} else if !isolate.Test(t) {
		return
	}
	dialer := net.Dialer{Resolver: &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("tcp", netip.AddrPortFrom(tun.Resolver, 53).String())
	}}}
	playConversations(t, func(reader *router) map[string]way {
		iface, err := tun.Open("wick0", control.NewClient(reader.dir.Path("")), strings.NewReplacer("diary.wick", diary.Host()).Replace)
		check(t, err)
		stopped := make(chan error)
		go func() { stopped <- iface.Serve(t.Context()) }()
		t.Cleanup(func() { check(t, <-stopped) })
		return map[string]way{"the interface": func(t *testing.T, host string, port uint16) (net.Conn, string) {
			conn, err := dialer.Dial("tcp6", fmt.Sprint(host, ".:", port))
			check(t, err)
			return conn, ""
		}}
	})
}
