package browser

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/harness/long"
)

// changeAddresses has Chromium ask without end. Each call of pauses gives the machine a further address, and reports whether requests then paused.
func changeAddresses(t *testing.T, wrapper string, watch func(pauses func() bool)) {
	long.Test(t)
	b, err := Find("chromium")
	if err != nil || long.SkipHeavy() {
		t.Skip("needs time, and chromium")
	}
	script := fmt.Appendf(nil, "#!/bin/sh\nexec %s %s \"$@\"\n", wrapper, b.program)
	b.program = filepath.Join(t.TempDir(), "chromium")
	must(t, os.WriteFile(b.program, script, 0o700))
	asked, last := make(chan struct{}), 2
	inBrowser(t, b, "http://"+other+"/", func(f *findings, w http.ResponseWriter, _ *http.Request) {
		f.note("asked", "yes")
		select {
		case asked <- struct{}{}:
		default:
		}
		w.Header().Set("Cache-Control", "no-store")
		fmt.Fprint(w, `<script>(async () => { for (;;) await fetch("/more").catch(String) })()</script>`)
	}, func(t *testing.T, f *findings) {
		f.await(t, nil, "asked")
		watch(func() bool {
			last++
			run(t, "ip", "address", "add", fmt.Sprintf("192.0.2.%d/24", last), "dev", "uplink")
			for end := time.Now().Add(4 * time.Second); time.Now().Before(end); {
				select {
				case <-asked:
				case <-time.After(1500 * time.Millisecond):
					return true
				}
			}
			return false
		})
	}, "--incognito")
}

// Chromium's pause follows every change, so two in a row without one tell it from a busy machine.
func TestNoRequestWaitsAfterAChangeOfAddress(t *testing.T) {
	changeAddresses(t, "", func(pauses func() bool) {
		for changes, smooth := 0, 0; smooth < 2; changes++ {
			if changes == 20 {
				t.Error("the page's requests keep pausing")
				return
			}
			if smooth++; pauses() {
				smooth = 0
			}
		}
	})
}

// A browser that had last heard of no address would tell pages for good that it is offline.
func TestABrowserHearsOfAddressesUntilTheMachineIsOnline(t *testing.T) {
	if !isolated(t) {
		return
	}
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	must(t, err)
	defer unix.Close(socket)
	must(t, unix.Bind(socket, &unix.SockaddrNetlink{Groups: unix.RTMGRP_IPV4_IFADDR}))
	hears := func(address string) (heard bool) {
		run(t, "ip", "address", "add", address, "dev", "uplink")
		for {
			if _, err := unix.Read(socket, make([]byte, 4096)); err != nil {
				return heard
			}
			heard = true
		}
	}
	run(t, "ip", "address", "flush", "dev", "uplink")
	if hideAddressChanges(os.Getpid()) || !hears("192.0.2.3/24") {
		t.Error("the first address is hidden")
	}
	if !hideAddressChanges(os.Getpid()) || hears("192.0.2.4/24") {
		t.Error("a later address is not hidden")
	}
}
