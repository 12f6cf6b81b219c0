// Package browsertest loads pages in headless Chromium, for tests.
package browsertest

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"testing"
	"time"
)

// Headless returns the flags with which Chromium prints a page once it has settled, and ends.
func Headless() []string {
	flags := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--virtual-time-budget=3000", "--dump-dom",
		"--force-effective-connection-type=4G", // or on a busy machine it complains of a slow network in its console
	}
	if os.Geteuid() == 0 {
		flags = append(flags, "--no-sandbox") // it refuses to start as root otherwise
	}
	return flags
}

// Load returns the document at url once it and its scripts have settled. It skips the test without Chromium.
func Load(t testing.TB, url string, flags ...string) string {
	t.Helper()
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("needs chromium on PATH")
	}
	profile, err := os.MkdirTemp("", "wick-chromium")
	if err != nil {
		t.Fatal(err)
	}
	// Not t.TempDir: Chromium's last processes may still be writing, which would fail the test.
	defer func() { _ = os.RemoveAll(profile) }()
	// Every name under .test is this machine, and no other name is looked up.
	const names = "--host-resolver-rules=MAP *.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"
	flags = append(append(Headless(), "--user-data-dir="+profile, names), flags...)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var log bytes.Buffer
	browser := exec.CommandContext(ctx, chromium, append(flags, url)...)
	browser.Stderr, browser.WaitDelay = &log, 5*time.Second
	document, err := browser.Output()
	if err != nil {
		t.Fatalf("chromium: %v\n%s", err, &log)
	}
	return string(document)
}
