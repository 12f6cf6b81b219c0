//go:build unix

package e2e

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/browsertest"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/router/suspend"
)

// keepsSlotKeys reports whether routers on this machine do.
func keepsSlotKeys(t *testing.T) (keeps bool) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	suspend.Watch(ctx, func(state suspend.State) {
		keeps = keeps || state == suspend.Awake
		cancel()
	})
	return keeps
}

// The fixed request is known by its fields, so this fails when a new version of a client sends others.
func TestRealClientsGetAFrontPageInOneTrip(t *testing.T) {
	long.Heavy(t)
	w, owner, reader := newPair(t)
	_, host := w.publishFolder(owner, map[string]string{"index.html": `<!doctype html><link rel="icon" href="data:,">On lamps`})
	address := "http://" + host + "/"
	efforts := func() control.Efforts {
		status, err := reader.Status(w.ctx)
		w.check(err)
		return status.Efforts
	}
	inOneTrip := func(visit func()) bool {
		before := efforts()
		// A hello waits 100 ms for its request. A browser on a busy machine may write later, which says nothing of its fields.
		for range 5 {
			visit()
			if after := efforts(); after.Openings > before.Openings {
				return after.SecondTrips == before.SecondTrips
			}
		}
		return false
	}
	// Each password begins a visit of its own, so no request here has a visit key.
	visits := 0
	curl := func(scheme string) func() {
		return func() {
			visits++
			proxy := fmt.Sprintf("%s://u%d:p%[2]d@%s", scheme, visits, reader.Proxy)
			if page := w.tool("curl", "-sS", "--noproxy", "", "-x", proxy, address); !bytes.Contains(page, []byte("On lamps")) {
				t.Errorf("curl got %q", page)
			}
		}
	}
	for began := time.Now(); !inOneTrip(curl("socks5h")); time.Sleep(time.Second) { // a holder takes no early data just after its start
		if time.Since(began) > 2*time.Minute {
			t.Fatal("curl always takes two trips")
		}
	}
	if address += "index.html"; !inOneTrip(curl("http")) && keepsSlotKeys(t) {
		t.Error("another page takes two trips under a slot key")
	}
	// From here on, only the fixed request can take one trip.
	w.run(owner, "claim", "essays", "--after-handshake")
	if inOneTrip(curl("http")) {
		t.Error("without a slot key, another page was read from a first hello")
	}
	if address = "http://" + host + "/"; !inOneTrip(curl("http")) {
		t.Error("curl takes two trips through the HTTP proxy")
	}

	for _, scheme := range []string{"socks5", "http"} {
		if !inOneTrip(func() { browsertest.Load(t, address, "--proxy-server="+scheme+"://"+reader.Proxy) }) {
			t.Errorf("Chromium takes two trips through %s", scheme)
		}
	}
	firefox, err := exec.LookPath("firefox-esr")
	if err != nil {
		t.Skip("needs firefox-esr on PATH")
	}
	ip, port, _ := net.SplitHostPort(reader.Proxy)
	for _, kind := range []string{"socks", "http"} {
		profile := t.TempDir()
		w.check(os.WriteFile(filepath.Join(profile, "user.js"), fmt.Appendf(nil, `user_pref("network.proxy.type", 1);
			user_pref("network.proxy.%s", %q); user_pref("network.proxy.%[1]s_port", %[3]s); user_pref("network.proxy.socks_remote_dns", true);
			user_pref("network.proxy.ssl", %[2]q); user_pref("network.proxy.ssl_port", %[3]s);`, kind, ip, port), 0o600))
		if !inOneTrip(func() {
			w.tool("env", "HOME="+profile, firefox, "--headless", "--no-remote", "--profile", profile, "--screenshot", filepath.Join(profile, "page.png"), address)
		}) {
			t.Errorf("Firefox takes two trips through %s", kind)
		}
	}
	for _, name := range []string{"chromium", "firefox"} {
		if !inOneTrip(func() {
			before := efforts().Openings
			defer w.browse(reader, name, host)()
			w.check(reader.Await(w.ctx, func(s control.Status) bool { return s.Efforts.Openings > before }))
		}) {
			t.Errorf("%s takes two trips under wick browse", name)
		}
	}
}
