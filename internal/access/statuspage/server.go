// Package statuspage shows a router's state in a browser.
//
// The page names the member's blocks, so it is kept from other users of the machine (its path is a secret) and from
// other sites in the same browser. It has no script and no form, and cannot change anything.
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

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/access/relay"
)

const (
	sampleEvery  = 2 * time.Second
	refreshEvery = 10 * time.Second
)

//go:embed style.css
var style string

// Source returns the router's status, and what is wrong with it.
type Source func(context.Context) (control.Status, []doctor.Finding, error)

// Page is a status page on a port of its own.
type Page struct {
	listener net.Listener
	path     string
	source   Source

	mu       sync.Mutex
	status   control.Status
	findings []doctor.Finding
	failure  error
	traffic  traffic
}

// Listen opens the page's port on loopback. Port 0 picks a free one.
func Listen(port uint16, source Source) (*Page, error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(port)})
	if err != nil {
		return nil, err
	}
	return &Page{listener: listener, path: "/" + rand.Text(), source: source}, nil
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
		relay.ServeHTTP(ctx, conn, http.HandlerFunc(p.answer))
	})
}

func (p *Page) sample(ctx context.Context, now time.Time) {
	ctx, cancel := context.WithTimeout(ctx, refreshEvery)
	defer cancel()
	status, findings, err := p.source(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.status, p.findings, p.failure = status, findings, err
	if err == nil {
		p.traffic.record(now, status)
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
	default:
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		_, _ = io.WriteString(w, p.render()) // the browser may have left
	}
}
