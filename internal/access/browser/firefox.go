package browser

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
)

//go:embed firefox.js
var firefoxPreferences string

var firefoxKept = []keptFiles{
	{"places.sqlite", nil}, {"places.sqlite-wal", nil}, // the bookmarks
	{"cookies.sqlite", nil}, {"cookies.sqlite-wal", nil},
	{"logins.*", nil}, {"key4.db", nil}, {"cert9.db", nil}, {"cert_override.txt", nil},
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
	if link, err := url.Parse(s.Link); err == nil && s.Secure {
		secure = link.Hostname()
	}
	text := firefoxPreferences + firefoxProxy(g.address) + fmt.Sprintf("user_pref(\"dom.securecontext.allowlist\", %q);\n", secure)
	args := []string{"--profile", profile, "--allow-downgrade"}
	if runtime.GOOS == "windows" {
		args = append(args, "--wait-for-browser") // or it ends as soon as the window is open
	}
	switch args = append(args, s.Args...); {
	case s.Link == "":
	case slices.ContainsFunc(s.Args, func(arg string) bool { return strings.Contains(arg, "-screenshot") }): // which would be of the start page
		args = append(args, s.Link)
	default:
		start, err := writeStartPage(profile, s.Link)
		if err != nil {
			return nil, err
		}
		args = append(args, start)
	}
	return args, os.WriteFile(filepath.Join(profile, "user.js"), []byte(text), 0o600)
}

// writeStartPage returns a private file that leads to a link, since every user can read a program's arguments.
func writeStartPage(profile, link string) (string, error) {
	quoted, _ := json.Marshal(link) // which also escapes HTML
	page, err := os.CreateTemp(profile, "start-*.html")
	if err != nil {
		return "", err
	}
	_, err = fmt.Fprintf(page, "<!doctype html><meta charset=utf-8><script>location.replace(%s)</script>\n", quoted)
	return page.Name(), errors.Join(err, page.Close())
}

func firefoxProxy(proxy netip.AddrPort) (text string) {
	for _, scheme := range []string{"http", "ssl"} {
		text += fmt.Sprintf("user_pref(\"network.proxy.%[1]s\", %[2]q);\nuser_pref(\"network.proxy.%[1]s_port\", %[3]d);\n", scheme, proxy.Addr(), proxy.Port())
	}
	return text
}
