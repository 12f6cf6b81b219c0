package browser

import (
	"bytes"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/web/message"
)

//go:embed firefox.js
var firefoxPreferences string

var firefoxKept = []keptFiles{
	{"places.sqlite", nil}, {"places.sqlite-wal", nil}, {aliasesFile, nil}, // the bookmarks
	{"cookies.sqlite", nil}, {"cookies.sqlite-wal", nil},
	{"logins.*", nil}, {"key4.db", nil}, {"cert9.db", nil}, {"cert_override.txt", nil},
	{"search.json.mozlz4", nil}, // the member's choice of a search engine
	{"prefs.js", linesWithoutSites},
}

// firefoxCode is Firefox's own program, compiled, with which it starts half a second sooner.
// It uses that only if the last file says that the same release made it.
var firefoxCode = []keptFiles{{"startupCache/scriptCache*.bin", nil}, {"startupCache/startupCache.*", nil}, {"compatibility.ini", nil}}

func linesWithoutSites(text []byte) []byte {
	return slices.Concat(slices.DeleteFunc(slices.Collect(bytes.Lines(text)), namesSite.Match)...)
}

func prepareFirefox(_ context.Context, profile string, s Session, g *gate) ([]string, error) {
	var secure string
	if link, err := message.ParseAddress(s.Link); err == nil && s.Secure {
		secure = link.Hostname()
		if secret, _ := claim.ParseLink(secure); !secret.Bare() { // CanSecure has checked it
			secure += "," + aliasOf(secret)
		}
	}
	text := firefoxPreferences + firefoxProxy(g.address) + s.firefoxHome() + fmt.Sprintf("user_pref(\"dom.securecontext.allowlist\", %q);\n", secure)
	args := []string{"--profile", profile, "--allow-downgrade"}
	if runtime.GOOS == "windows" {
		args = append(args, "--wait-for-browser") // or it ends as soon as the window is open
	}
	start, err := s.startArgs(profile, g)
	return append(args, start...), errors.Join(err, os.WriteFile(filepath.Join(profile, "user.js"), []byte(text), 0o600))
}

func firefoxProxy(proxy netip.AddrPort) (text string) {
	for _, scheme := range []string{"http", "ssl"} {
		text += fmt.Sprintf("user_pref(\"network.proxy.%[1]s\", %[2]q);\nuser_pref(\"network.proxy.%[1]s_port\", %[3]d);\n", scheme, proxy.Addr(), proxy.Port())
	}
	return text
}
