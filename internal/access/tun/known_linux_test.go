package tun

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestWithoutTheInterfaceALinkReachesNoNameServer(t *testing.T) {
	var heard atomic.Bool
	resolver := net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		program, provider := net.Pipe()
		go func() {
			defer provider.Close()
			question := make([]byte, 512)
			if _, err := provider.Read(question); err == nil && bytes.Contains(question, []byte(unlisted.Host()[:63])) {
				heard.Store(true)
			}
		}()
		return program, nil
	}}
	_, _ = resolver.LookupHost(t.Context(), unlisted.Host())
	var breach error
	if heard.Load() {
		breach = errors.New("the name server has heard the link")
	}
	knownbug.Expect(t, "link-reaches-a-name-server", breach)
}

func TestAnotherUserCannotPingAnUnlistedSite(t *testing.T) {
	start(t)
	must(t, os.WriteFile("/proc/sys/net/ipv4/ping_group_range", []byte("65534 65534"), 0))
	ping := exec.Command("ping", "-n", "-c1", "-W20", resolve(t, unlisted.Host()).String())
	ping.Dir, ping.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
	var breach error
	if ping.Run() == nil {
		breach = errors.New("the site has answered")
	}
	knownbug.Expect(t, "other-users-ping-an-unlisted-site", breach)
}
