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

func TestOtherUsersSeeNoLinkAmongTheBrowsersArguments(t *testing.T) {
	program, seen := filepath.Join(t.TempDir(), "firefox"), &strings.Builder{}
	must(t, os.WriteFile(program, []byte("#!/bin/sh\ncat /proc/$$/cmdline\n"), 0o700))
	b, err := Find(program)
	must(t, err)
	must(t, b.Run(t.Context(), Session{Profiles: t.TempDir(), Proxy: netip.MustParseAddrPort("127.0.0.1:0"), Link: "http://" + diary + "/", Stdout: seen}))
	var breach error
	if strings.Contains(seen.String(), diary) {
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
