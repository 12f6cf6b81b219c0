package program

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/relay"
)

const (
	// pagesWait bounds one try of all the pages.
	pagesWait = 3 * time.Second
	// A verdict that lets visitors in lasts longer, since trying again keeps them waiting.
	openFor, closedFor = time.Minute, time.Second
)

// privatePages are those that web servers keep for their own machine, each with words that it holds.
// They show the machine's name and clock, its paths, or other visitors' requests.
var privatePages = []struct{ path, words string }{
	{"/server-status", "Apache Server Status"}, {"/server-status", "<h1>Server-Status"}, {"/server-info", "Apache Server Information"}, // Apache, lighttpd
	{"/balancer-manager", "Balancer Manager"}, {"/ldap-status", "LDAP Cache"}, {"/server-config", "Server-Features"},
	{"/nginx_status", "Active connections:"}, {"/stub_status", "Active connections:"}, {"/basic_status", "Active connections:"},
	{"/fpm-status", "process manager:"}, {"/phpinfo.php", "phpinfo()"},
	{"/rails/info/properties", "Rails version"}, {"/console", "Werkzeug Debugger"}, {"/_profiler/phpinfo", "phpinfo()"},
	{"/debug/pprof/", "Types of profiles available"}, {"/debug/vars", `"cmdline"`}, {"/actuator/env", "propertySources"},
}

// A PrivatePageError names a page that a program keeps for its own machine, and would show to visitors.
type PrivatePageError struct{ Path string }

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
		if exposure, err := p.tryPages(context.WithoutCancel(ctx)); err == nil {
			p.exposure = exposure
		}
		p.triedAt = time.Now()
	}
	if p.exposure != nil {
		return p.exposure
	}
	return nil
}

func (p *Program) tryPages(ctx context.Context) (*PrivatePageError, error) {
	ctx, cancel := context.WithTimeout(ctx, pagesWait)
	defer cancel()
	web := &http.Transport{
		DialContext:     func(ctx context.Context, _, _ string) (net.Conn, error) { return p.dial(ctx, "") },
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, // we ask what it shows, not who it is
	}
	defer web.CloseIdleConnections()
	site := "http://localhost"
	if p.onPort(tlsPorts) {
		site = "https://localhost"
	}
	for _, page := range privatePages {
		// HEAD first, since a program need not do anything for it.
		_, found, err := ask(ctx, web, http.MethodHead, site+page.path)
		var text []byte
		if found {
			text, _, err = ask(ctx, web, http.MethodGet, site+page.path)
		}
		if bytes.Contains(text, []byte(page.words)) {
			return &PrivatePageError{page.path}, nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func ask(ctx context.Context, web http.RoundTripper, method, url string) (text []byte, found bool, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return nil, false, err
	}
	request.Header.Set("User-Agent", "wick (looking for pages that visitors must not see)")
	reply, err := web.RoundTrip(request)
	if err != nil {
		return nil, false, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return nil, false, nil
	}
	text, err = io.ReadAll(io.LimitReader(reply.Body, 16<<10))
	return text, true, err
}

// watched holds back a program's first answer while its pages are tried, if that answer may come from one of the web
// servers that are installed with such pages. This covers a server that was started or changed after it was published,
// and sends no other kind of program anything that a visitor did not.
type watched struct {
	net.Conn
	program  *Program
	answered bool

	mu      sync.Mutex
	opening []byte // the visitor's first bytes, after any blank lines
}

const openingSize = len("GET ")

func (c *watched) Write(p []byte) (int, error) {
	c.mu.Lock()
	if len(c.opening) < openingSize {
		c.opening = bytes.TrimLeft(append(c.opening, p...), "\r\n")
		c.opening = slices.Clone(c.opening[:min(len(c.opening), openingSize)])
	}
	c.mu.Unlock()
	return c.Conn.Write(p)
}

func (c *watched) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && !c.answered {
		if c.answered = true; c.mayBeStockServer(p[:n]) {
			if err := c.program.exposed(context.Background()); err != nil {
				c.Abort()
				return 0, err
			}
		}
	}
	return n, err
}

func (c *watched) mayBeStockServer(answer []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !bytes.HasPrefix(answer, []byte("HTTP/")) { // HTTP/0.9 and HTTP/2 have no such line
		return string(c.opening) == "GET " || string(c.opening) == "PRI " || c.program.onPort(tlsPorts)
	}
	head, _, _ := bytes.Cut(answer, []byte("\r\n\r\n"))
	return slices.ContainsFunc([]string{"\nServer: Apache", "\nServer: lighttpd", "\nServer: nginx", "HTTP/1.1 100", "Upgrade: h2c"},
		func(sign string) bool { return bytes.Contains(head, []byte(sign)) })
}

func (c *watched) CloseWrite() error { return relay.CloseWrite(c.Conn) }
func (c *watched) Abort()            { relay.Abort(c.Conn) }
func (c *watched) Break()            { relay.Break(c.Conn) }
