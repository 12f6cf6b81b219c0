// Package statuspage shows a router's state in a browser.
//
// The page names the member's blocks, so it is kept from other users of the machine (its path is a secret) and from
// other sites in the same browser. It has no script and no form, and changes nothing.
package statuspage

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	_ "embed"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/access/relay"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/web/server"
)

const (
	sampleEvery  = 2 * time.Second
	refreshEvery = 10 * time.Second
)

//go:embed style.css
var style string

// Source examines the router.
type Source func(context.Context) doctor.Report

// Open shows a site in a browser that is safe for it. The one that shows the page is not:
// it would give the site's link to the provider's name server.
type Open func(ctx context.Context, host string) error

// Page is a status page on a port of its own.
type Page struct {
	listener net.Listener
	path     string
	source   Source
	open     Open

	mu      sync.Mutex
	traffic traffic
}

// Listen opens the page's port on loopback. Port 0 picks a free one.
func Listen(port uint16, source Source, open Open) (*Page, error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(port)})
	if err != nil {
		return nil, err
	}
	return &Page{listener: listener, path: "/" + rand.Text(), source: source, open: open}, nil
}

// URL is the only way to the page.
func (p *Page) URL() string { return "http://" + p.listener.Addr().String() + p.path }

// Serve watches the router and answers browsers until ctx ends.
func (p *Page) Serve(ctx context.Context) {
	p.sample(ctx, time.Now())
	go func() {
		for ticks := time.Tick(sampleEvery); ; {
			select {
			case now := <-ticks:
				p.sample(ctx, now)
			case <-ctx.Done():
				return
			}
		}
	}()
	relay.Accept(ctx, p.listener, func(ctx context.Context, conn net.Conn) {
		server.ServeHTTP(ctx, conn, http.HandlerFunc(p.answer))
	})
}

func (p *Page) examine(ctx context.Context) doctor.Report {
	ctx, cancel := context.WithTimeout(ctx, refreshEvery)
	defer cancel()
	return p.source(ctx)
}

func (p *Page) sample(ctx context.Context, now time.Time) {
	if report := p.examine(ctx); report.Running {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.traffic.record(now, report.Status)
	}
}

func (p *Page) answer(w http.ResponseWriter, r *http.Request) {
	styleHash := sha256.Sum256([]byte(style))
	for name, value := range map[string]string{
		"Content-Security-Policy": fmt.Sprintf("default-src 'none'; style-src 'sha256-%s'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
			base64.StdEncoding.EncodeToString(styleHash[:])),
		"Cross-Origin-Resource-Policy": "same-origin",
		"Cross-Origin-Opener-Policy":   "same-origin",
		"Referrer-Policy":              "no-referrer",
		"X-Content-Type-Options":       "nosniff",
		"Cache-Control":                "no-store",
	} {
		w.Header().Set(name, value)
	}
	switch {
	// Another Host means that some site has pointed its own name at this port.
	case r.Host != p.listener.Addr().String(), subtle.ConstantTimeCompare([]byte(r.URL.Path), []byte(p.path)) == 0:
		http.Error(w, "Use the link that was printed in your terminal.", http.StatusNotFound)
	case r.Method != http.MethodGet && r.Method != http.MethodHead:
		w.Header().Set("Allow", "GET, HEAD")
		http.Error(w, "This page changes nothing.", http.StatusMethodNotAllowed)
	case r.URL.RawQuery != "" && r.Method == http.MethodGet:
		p.follow(w, r)
	default:
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		_, _ = io.WriteString(w, p.render(p.examine(r.Context()))) // the browser may have left
	}
}

// follow answers a click on a link. That holds only a name, so the browser's history gets no secret.
func (p *Page) follow(w http.ResponseWriter, r *http.Request) {
	state, query := p.examine(r.Context()).State, r.URL.Query()
	host := state.Expand(query.Get("nickname") + claim.Suffix)
	if b := state.Block(query.Get("site")); b != nil {
		host = b.Host()
	}
	if err := p.open(r.Context(), host); err != nil {
		http.Error(w, fmt.Sprintf("wick cannot open that site: %v.", err), http.StatusInternalServerError)
		return
	}
	http.Redirect(w, r, p.path, http.StatusSeeOther)
}
