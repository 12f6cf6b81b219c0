package program

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

const (
	// pagesWait bounds one try of all the pages.
	pagesWait = 3 * time.Second
	// A verdict that lets visitors in lasts longer, since trying again keeps them waiting.
	openFor, closedFor = time.Minute, time.Second
)

type page struct{ path, words string }

// privatePages are those that web servers keep for their own machine, each with words that it holds.
// They show the machine's name and clock, its paths, or other visitors' requests.
var privatePages = []page{
	{"/server-status", "Apache Server Status"}, {"/server-status", "<h1>Server-Status"}, {"/server-status", "Scoreboard: "}, {"/server-info", "Apache Server Information"}, // Apache, lighttpd
	{"/balancer-manager", "Balancer Manager"}, {"/ldap-status", "LDAP Cache"}, {"/server-config", "Server-Features"},
	{"/nginx_status", "Active connections:"}, {"/stub_status", "Active connections:"}, {"/basic_status", "Active connections:"},
	{"/fpm-status", "process manager"}, {"/phpinfo.php", "phpinfo()"},
	{"/rails/info/properties", "Rails version"}, {"/console", "Werkzeug Debugger"}, {"/_profiler/phpinfo", "phpinfo()"},
	{"/debug/pprof/", "Types of profiles available"}, {"/debug/vars", `"cmdline"`}, {"/actuator/env", "propertySources"},
}

// A PrivatePageError names a page that a program keeps for its own machine, and would show to visitors.
type PrivatePageError struct{ Path, host string }

func (e *PrivatePageError) Error() string {
	return "the program would show visitors " + e.Path + ", a page that it keeps for localhost"
}

// stillExposed is free for a program that has never shown such a page.
func (p *Program) stillExposed(ctx context.Context) error {
	p.mu.Lock()
	known := p.exposure != nil
	p.mu.Unlock()
	if !known {
		return nil
	}
	return p.exposed(ctx)
}

// exposed tries the pages, unless that was done lately.
func (p *Program) exposed(ctx context.Context) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if age := time.Since(p.triedAt); age > openFor || p.exposure != nil && age > closedFor {
		// A program that is too busy to answer is no safer than it was.
		if exposure, err := p.tryPages(context.WithoutCancel(ctx), p.hosts(), privatePages); err == nil {
			p.exposure = exposure
		}
		p.triedAt = time.Now()
	}
	if p.exposure != nil {
		return p.exposure
	}
	return nil
}

// hosts returns the names under which every visitor may ask, since a server can show each name other pages. It needs the lock.
func (p *Program) hosts() []string {
	return slices.DeleteFunc([]string{"localhost", p.bare, p.link}, func(host string) bool { return host == "" })
}

// ServesAt says which link leads to the program.
func (p *Program) ServesAt(link claim.Link) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.bare == "" {
		p.bare, p.triedAt = link.Block.Host(), time.Time{}
	}
	if !link.Bare() && p.service.ShowLink { // any other server never sees it
		p.link = link.Host()
	}
}

// shows tries some pages now, for a visitor who has asked for them. Only what it finds under the site's own
// names keeps others out too: a program that repeats a host's name would let a visitor bring that about.
func (p *Program) shows(ctx context.Context, hosts []string, pages []page) error {
	exposure, err := p.tryPages(ctx, hosts, pages)
	if exposure == nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if slices.Contains(p.hosts(), exposure.host) {
		p.exposure, p.triedAt = exposure, time.Now()
	}
	return exposure
}

func (p *Program) tryPages(ctx context.Context, hosts []string, pages []page) (*PrivatePageError, error) {
	ctx, cancel := context.WithTimeout(ctx, pagesWait)
	defer cancel()
	web := p.clientFor("")
	defer web.CloseIdleConnections()
	for _, host := range hosts {
		for _, page := range pages {
			// HEAD first, since a program need not do anything for it.
			_, found, err := ask(ctx, web, http.MethodHead, "http://"+host+page.path)
			var text []byte
			if found {
				text, _, err = ask(ctx, web, http.MethodGet, "http://"+host+page.path)
			}
			if bytes.Contains(text, []byte(page.words)) {
				return &PrivatePageError{page.path, host}, nil
			} else if err != nil {
				return nil, err
			}
		}
		web.CloseIdleConnections() // a server may take one at a time
	}
	return nil, nil
}

func (p *Program) clientFor(reader string) *http.Transport {
	return &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return p.dial(ctx, reader) }}
}

func ask(ctx context.Context, web http.RoundTripper, method, url string) (text []byte, found bool, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return nil, false, err
	}
	request.Header.Set("User-Agent", "wick (looking for pages that visitors must not see)")
	text, status, err := startOfPage(web, request)
	return text, status == http.StatusOK, err
}

// startOfPage returns no text of an answer that is no page.
func startOfPage(web http.RoundTripper, request *http.Request) (text []byte, status int, err error) {
	reply, err := web.RoundTrip(request)
	if err != nil {
		return nil, 0, err
	}
	defer reply.Body.Close()
	if reply.StatusCode == http.StatusOK {
		text, err = io.ReadAll(io.LimitReader(reply.Body, 16<<10))
	}
	return text, reply.StatusCode, err
}
