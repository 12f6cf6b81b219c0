package browser

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
)

// showsLink reports whether the list of running programs has the secret link that a browser was started with.
func showsLink(t *testing.T, name string) bool {
	program, seen := filepath.Join(t.TempDir(), name), &strings.Builder{}
	must(t, os.WriteFile(program, []byte("#!/bin/sh\ncat /proc/$$/cmdline\n"), 0o700))
	b, err := Find(program)
	must(t, err)
	must(t, b.Run(t.Context(), Session{Profiles: t.TempDir(), Proxy: netip.MustParseAddrPort("127.0.0.1:0"), Link: "http://" + diary + "/", Secure: true, Stdout: seen}))
	return strings.Contains(seen.String(), diary)
}

func TestOtherUsersSeeNoLinkAmongFirefoxsArguments(t *testing.T) {
	if showsLink(t, "firefox") {
		t.Error("they do")
	}
}

func TestOtherUsersSeeNoLinkAmongChromiumsArguments(t *testing.T) {
	var breach error
	if showsLink(t, "chromium") {
		breach = errors.New("the list of running programs has the secret link")
	}
	knownbug.Expect(t, "link-leaves-by-the-readers-machine", breach)
}

func TestAPublicSitesOwnFormIsNamedWithoutACookie(t *testing.T) {
	block := claim.Address{1}
	login := httptest.NewRequest(http.MethodPost, "http://"+block.Host()+"/login", nil)
	login.Header.Set("Origin", "null") // as Chromium sends it
	(&forms{origins: map[claim.Address]string{}}).name(login, block)
	var breach error
	if login.Header.Get("Origin") == "null" {
		breach = errors.New("the site is not told that the form is its own")
	}
	knownbug.Expect(t, "chromium-fails-at-some-sites", breach)
}
