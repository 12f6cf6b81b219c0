// Package browser starts Chromium or Firefox so that it can reach only the mesh,
// and tells sites as little as it can about its user.
package browser

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// A Session is what a browser is started with.
type Session struct {
	Profiles string // the folder in which each kind of browser keeps its profile
	Proxy    netip.AddrPort
	// Secure lists the hosts whose pages may do what browsers keep for https. The mesh encrypts and
	// authenticates all of them, but neither browser can be told so for a whole top-level domain.
	Secure []string
	Link   string   // the page to open, if any
	Args   []string // the user's own
}

// A kind is a family of browsers that share their settings.
type kind struct {
	name     string
	programs []string // on PATH, or where macOS and Windows install them
	// prepare writes the settings into the profile, and returns the arguments.
	prepare func(profile string, s Session) ([]string, error)
}

var kinds = []kind{
	{"chromium", []string{
		"chromium", "chromium-browser", "google-chrome", "/Applications/Chromium.app/Contents/MacOS/Chromium",
		"/Applications/Google Chrome.app/Contents/MacOS/Google Chrome", `C:\Program Files\Google\Chrome\Application\chrome.exe`,
	}, prepareChromium},
	{"firefox", []string{
		"firefox", "firefox-esr", "/Applications/Firefox.app/Contents/MacOS/firefox", `C:\Program Files\Mozilla Firefox\firefox.exe`,
	}, prepareFirefox},
}

// A Browser is an installed program of a known kind.
type Browser struct {
	kind    kind
	program string
}

// Find returns the browser that choice names: "chromium", "firefox", or the path of either.
// With no choice it returns the first that is installed.
func Find(choice string) (Browser, error) {
	for _, k := range kinds {
		programs := k.programs
		if choice != "" && !strings.EqualFold(choice, k.name) {
			// Both "chromium" and "chrome" start so.
			if !strings.Contains(strings.ToLower(filepath.Base(choice)), k.name[:5]) {
				continue
			}
			programs = []string{choice}
		}
		for _, name := range programs {
			if program, err := exec.LookPath(name); err == nil {
				return Browser{k, program}, nil
			}
		}
	}
	if choice == "" {
		return Browser{}, errors.New("neither Chromium nor Firefox is installed: install one, or give its path with --browser")
	}
	return Browser{}, fmt.Errorf("%q is no installed Chromium or Firefox, and no other browser can be kept to the mesh", choice)
}

// Command renews the profile's settings, and returns the command that starts the browser.
// If that profile is open already, the command hands it the link and ends.
func (b Browser) Command(s Session) (*exec.Cmd, error) {
	profile, err := filepath.Abs(filepath.Join(s.Profiles, b.kind.name))
	if err == nil {
		err = os.MkdirAll(profile, 0o700)
	}
	if err != nil {
		return nil, err
	}
	args, err := b.kind.prepare(profile, s)
	if err != nil {
		return nil, fmt.Errorf("cannot set up the browser's profile: %w", err)
	}
	if args = append(args, s.Args...); s.Link != "" {
		args = append(args, s.Link)
	}
	cmd := exec.Command(b.program, args...)
	cmd.Env = append(os.Environ(), "TZ=UTC", "LANGUAGE=en_US", "LC_ALL=C.UTF-8", "MOZ_CRASHREPORTER_DISABLE=1")
	return cmd, nil
}
