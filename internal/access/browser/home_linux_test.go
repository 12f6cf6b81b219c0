package browser

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/long"
)

func TestChromiumsAddressBarSearchesAtTheHomePage(t *testing.T) {
	long.Test(t)
	b, err := Find("chromium")
	if err != nil || long.SkipHeavy() {
		t.Skip("needs time, and chromium")
	}
	if !isolated(t) {
		return
	}
	isolate.Empty(t, "/mnt", sharedMemory)
	startScreen(t)
	t.Setenv("HOME", "/mnt")
	f := &findings{all: map[string]string{}}
	s := newSession(b, f.proxyTo(t, http.NotFound))
	s.Secure, s.Home = false, func(secret string) http.Handler {
		return http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			f.note(strings.Replace(r.URL.Path, secret, "SECRET", 1)+r.FormValue("q"), "asked")
		})
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	ended := make(chan error)
	go func() { ended <- b.Run(ctx, s) }()
	f.await(t, nil, "/SECRET/")
	f.await(t, func() { typeAddress(t, "salt & lamps") }, "/SECRET/searchsalt & lamps")
	f.Lock()
	clear(f.all)
	f.Unlock()
	f.await(t, func() { run(t, "xdotool", "key", "alt+Home") }, "/SECRET/")
	stop()
	must(t, <-ended)
}

func TestAnotherUserIsRefusedEvenWithTheAddress(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root, to be another user")
	}
	g, err := openGate(netip.AddrPort{}, false)
	must(t, err)
	defer g.close()
	g.home.Store(new(http.RedirectHandler("/", http.StatusFound)))
	for user, want := range map[int]string{0: " 302 ", 65534: " 403 "} {
		runtime.LockOSThread() // a socket belongs to the user of the thread that makes it
		_ = unix.Setfsuid(user)
		conn, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(g.address))
		_ = unix.Setfsuid(0)
		runtime.UnlockOSThread()
		must(t, err)
		fmt.Fprintf(conn, "GET http://%s/ HTTP/1.0\r\n\r\n", homeHost)
		if status, err := bufio.NewReader(conn).ReadString('\n'); !strings.Contains(status, want) {
			t.Errorf("user %d got %q, %v", user, status, err)
		}
		conn.Close()
	}
}
