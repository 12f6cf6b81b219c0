// Package browser starts Chromium or Firefox so that it can reach only the mesh,
// and tells sites as little as it can about its user.
package browser

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/web/message"
)

// A Session is what a browser is started with.
type Session struct {
	Profiles string         // the folder in which each kind of browser keeps its bookmarks and cookies
	Proxy    netip.AddrPort // the router's
	Link     string         // the page to open, if any
	// Secure makes Link's site a secure context, which may do what browsers keep for https. The mesh encrypts
	// every site, but browsers take only a list of hosts, and any page can test whether a host is on it. See CanSecure.
	Secure         bool
	Args           []string // the user's own
	Stdin          io.Reader
	Stdout, Stderr io.Writer
	// Home makes the page at /secret/ where the browser starts if there is no Link, and where words are searched for. It may be nil.
	Home func(secret string) http.Handler

	home string // its address
}

// A kind is a family of browsers that share their settings.
type kind struct {
	name     string
	programs []string // on PATH, or where macOS and Windows install them
	// prepare writes the settings into the profile, and returns all the arguments. What it starts ends with ctx.
	prepare func(ctx context.Context, profile string, s Session, g *gate) ([]string, error)
	kept    []keptFiles
	code    []keptFiles // see profile.saveCode
	// unnamedForms says that it needs the gate's forms.
	unnamedForms bool
	// pauses says that it holds all requests for 2 s after one of the machine's addresses has come or gone.
	pauses bool
	// showsSecureHost says that it puts that among the arguments of its processes, however it is told.
	showsSecureHost bool
	// fixedName is that of the live profile's folder, for a browser that forgets the member's search engine if it changes.
	fixedName string
	// onlyByChoice says that it is never taken unasked. Edge is on every Windows machine, so it would save installing a browser.
	// But no test has shown that it keeps links from Microsoft. Set this to false once one has: journal/windows.md.
	onlyByChoice bool
}

var kinds = []kind{
	{"chromium", []string{
		"chromium", "chromium-browser", "google-chrome", "/Applications/Chromium.app/Contents/MacOS/Chromium",
		"/Applications/Google Chrome.app/Contents/MacOS/Google Chrome",
		`${ProgramFiles}\Google\Chrome\Application\chrome.exe`, `${LocalAppData}\Google\Chrome\Application\chrome.exe`, `${LocalAppData}\Chromium\Application\chrome.exe`,
	}, prepareChromium, chromiumKept, nil, true, true, true, "", false},
	{"firefox", []string{
		"firefox", "firefox-esr", "/Applications/Firefox.app/Contents/MacOS/firefox",
		`${ProgramFiles}\Mozilla Firefox\firefox.exe`, `${LocalAppData}\Mozilla Firefox\firefox.exe`,
	}, prepareFirefox, firefoxKept, firefoxCode, false, false, false, "profile", false},
	{"edge", []string{
		`${ProgramFiles(x86)}\Microsoft\Edge\Application\msedge.exe`, `${ProgramFiles}\Microsoft\Edge\Application\msedge.exe`,
	}, prepareChromium, chromiumKept, nil, true, true, true, "", true},
}

// A Browser is an installed program of a known kind.
type Browser struct {
	kind    kind
	program string
}

// Find returns the browser that choice names: "chromium", "firefox", "edge", or the path of one.
// With no choice it returns the first that is installed.
func Find(choice string) (Browser, error) {
	for _, k := range kinds {
		var programs []string
		for _, name := range k.programs {
			programs = append(programs, os.ExpandEnv(name))
		}
		if choice != "" && !strings.EqualFold(choice, k.name) {
			// Both "chromium" and "chrome" start so.
			if !strings.Contains(strings.ToLower(filepath.Base(choice)), k.name[:min(len(k.name), 5)]) {
				continue
			}
			programs = []string{choice}
		}
		for _, name := range programs {
			if program, err := exec.LookPath(name); err == nil && choice == "" && k.onlyByChoice {
				return Browser{}, errOnlyEdge
			} else if err == nil {
				return Browser{k, program}, nil
			}
		}
	}
	if choice == "" {
		return Browser{}, errors.New("neither Chromium nor Firefox is installed: install one, or give its path with --browser")
	}
	return Browser{}, fmt.Errorf("%q is no installed Chromium or Firefox, and no other browser can be kept to the mesh", choice)
}

var errOnlyEdge = errors.New("neither Firefox nor Chrome is installed: install one. " +
	"wick can use Edge if you add --browser edge, but has not been shown to keep Edge from telling Microsoft which links you open")

// CanSecure reports whether a page's site can count as secure without showing a secret link to the machine's other users.
func (b Browser) CanSecure(page string) bool {
	address, err := message.ParseAddress(page)
	if err != nil {
		return false
	}
	link, err := claim.ParseLink(address.Hostname())
	return err == nil && (link.Bare() || !b.kind.showsSecureHost)
}

// Run starts the browser, and returns once it has ended and its traces are gone. The end of ctx closes it.
// If the browser is open already, Run hands it the link and returns.
func (b Browser) Run(ctx context.Context, s Session) (err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	s.Secure = s.Secure && b.CanSecure(s.Link)
	g, err := openGate(s.Proxy, b.kind.unnamedForms)
	if err != nil {
		return err
	}
	defer g.close()
	p, err := openProfile(s.Profiles, b.kind)
	if err != nil {
		return fmt.Errorf("cannot set up the browser's profile: %w", err)
	}
	defer func() { err = errors.Join(err, p.close()) }()
	g.aliases.keepIn(p.live)
	if s.home, err = g.openHome(p, s); err != nil {
		return fmt.Errorf("cannot set up the home page: %w", err)
	}
	args, err := b.kind.prepare(ctx, p.live, s, g)
	if err != nil {
		return fmt.Errorf("cannot set up the browser's profile: %w", err)
	}
	cmd := exec.Command(b.program, args...)
	cmd.Env = append(os.Environ(), "TZ=UTC", "LANGUAGE=en_US", "LC_ALL=C.UTF-8", "MOZ_CRASHREPORTER_DISABLE=1", "TMPDIR="+p.live,
		"GIO_USE_VFS=local", // or the desktop stores the address of each download
		"BREAKPAD_DUMP_LOCATION="+filepath.Join(p.live, "crashes")) // no flag stops Chromium from dumping a crashed tab's memory
	forbidCoreFiles()
	cmd.Stdin, cmd.Stdout, cmd.Stderr = s.Stdin, s.Stdout, s.Stderr
	cmd.WaitDelay = time.Second // a program that the browser has started may keep its output open
	if err := cmd.Start(); err != nil {
		return err
	}
	if b.kind.pauses {
		g.pausing.Store(int64(cmd.Process.Pid))
		defer g.pausing.Store(0)
	}
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Signal(os.Interrupt) })()
	if err := p.keepSaving(func() error { return ended(cmd) }); err != nil && ctx.Err() == nil {
		return fmt.Errorf("%s failed: %w", b.program, err)
	}
	return nil
}

func ended(cmd *exec.Cmd) error {
	if err := cmd.Wait(); !errors.Is(err, exec.ErrWaitDelay) {
		return err
	}
	return nil
}
