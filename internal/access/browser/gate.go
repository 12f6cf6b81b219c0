package browser

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/discreet"
	"lanternwick.org/wick/internal/access/relay"
	"lanternwick.org/wick/internal/core/claim"
)

// proxyWait is how long the router's proxy may take to give an answer of its own.
const proxyWait = 5 * time.Second

var noLog = log.New(io.Discard, "", 0) // it would name the sites visited

// A gate is the proxy that the browser is given. It passes requests on to the router's proxy, and holds the
// rules that only a browser needs: there, it is pages that make requests, and they may be hostile.
type gate struct {
	address netip.AddrPort
	forms   *forms // if the browser needs that

	router   netip.AddrPort
	toRouter *http.Transport
	server   *http.Server
}

func openGate(router netip.AddrPort, unnamedForms bool) (*gate, error) {
	listener, address, err := listen()
	if err != nil {
		return nil, err
	}
	g := &gate{address: address, router: router}
	if unnamedForms {
		g.forms = &forms{origins: map[claim.Address]string{}}
	}
	g.toRouter = &http.Transport{Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: router.String()}), DisableKeepAlives: true, DisableCompression: true}
	g.server = &http.Server{Handler: g, ErrorLog: noLog}
	go func() { _ = g.server.Serve(listener) }() // until close
	return g, nil
}

func listen() (net.Listener, netip.AddrPort, error) {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, netip.AddrPort{}, err
	}
	return listener, listener.Addr().(*net.TCPAddr).AddrPort(), nil
}

func (g *gate) close() { _ = g.server.Close() }

// askRouter returns what the router's proxy says to a browser that opens an address which is no link. No site is visited.
func (g *gate) askRouter(address string, credentials []string) (status int, header http.Header, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), proxyWait)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, address, nil)
	if err != nil {
		return 0, nil, err
	}
	request.Header = http.Header{"Upgrade-Insecure-Requests": {"1"}, "Proxy-Authorization": credentials}
	answer, err := g.toRouter.RoundTrip(request)
	if err != nil {
		return 0, nil, err
	}
	defer answer.Body.Close()
	return answer.StatusCode, answer.Header, nil
}

func (g *gate) needsPassword() bool {
	status, _, _ := g.askRouter("http://gate.invalid/", nil)
	return status == http.StatusProxyAuthRequired
}

func (g *gate) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	host := (&url.URL{Host: r.Host}).Hostname()
	link, err := claim.ParseLink(host)
	if err == nil && g.forms != nil {
		g.forms.name(r, link.Block)
	}
	switch {
	case err != nil && !errors.Is(err, claim.ErrNotMesh):
		g.offerNickname(w, r, err)
	case r.Method == http.MethodConnect:
		g.connect(w, r, discreet.NewVisit(host, strings.Clone)) // no page is at a nickname
	default:
		g.forward(w, r, link)
	}
}

// connect leaves the answer to the router. The tunnel may hold a WebSocket, whose request names the page that opened it.
func (g *gate) connect(w http.ResponseWriter, r *http.Request, visit discreet.Visit) {
	router, err := net.Dial("tcp", g.router.String())
	if err != nil {
		g.fail(w, r, err)
		return
	}
	browser, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		_ = router.Close()
		g.fail(w, r, err)
		return
	}
	_ = r.WriteProxy(router) // a dead router shows in the relay too
	relay.Join(visit.FilterRequests(relay.Through(browser, buffered)), router)
}

func (g *gate) forward(w http.ResponseWriter, r *http.Request, link claim.Link) {
	answer := &proxyAnswer{Transport: g.toRouter, header: w.Header()}
	proxy := httputil.ReverseProxy{
		Transport: answer, FlushInterval: -1, ErrorLog: noLog, ErrorHandler: g.fail,
		Rewrite: func(r *httputil.ProxyRequest) {
			// The target goes on exactly as it was sent.
			to := r.Out.URL
			to.Scheme, to.Host, to.RawQuery = "http", r.In.Host, r.In.URL.RawQuery
			to.Opaque = "//" + r.In.Host + cmp.Or(r.In.URL.RawPath, r.In.URL.EscapedPath())
			r.Out.Header["Proxy-Authorization"] = r.In.Header["Proxy-Authorization"]
		},
		ModifyResponse: func(answer *http.Response) error {
			confine(answer, link)
			return nil
		},
	}
	_ = http.NewResponseController(w).EnableFullDuplex() // a site may answer during an upload
	proxy.ServeHTTP(w, r)
}

// proxyAnswer passes on what ReverseProxy would change in the router's answer.
type proxyAnswer struct {
	*http.Transport
	header http.Header
}

func (a *proxyAnswer) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := a.Transport.RoundTrip(r)
	if err == nil {
		a.header["Proxy-Authenticate"] = answer.Header["Proxy-Authenticate"]
		a.header["Content-Type"] = nil // or net/http would guess one where the site gave none
	}
	return answer, err
}

func (g *gate) fail(w http.ResponseWriter, _ *http.Request, err error) {
	http.Error(w, fmt.Sprintf("wick: the router's proxy does not answer: %v.\n\nRun \"wick doctor\".", err), http.StatusBadGateway)
}

// confine keeps other sites' scripts and frames out of a page whose address is a secret, since they could read it.
func confine(answer *http.Response, link claim.Link) {
	const field = "Content-Security-Policy"
	// The fields of a 304 replace those in the browser's cache, which may hold a policy of the site's as well.
	if link.Bare() || answer.StatusCode == http.StatusNotModified && answer.Header[field] == nil {
		return
	}
	const policy = "script-src OWN 'unsafe-inline' 'unsafe-eval'; frame-src OWN; object-src OWN"
	answer.Header.Add(field, strings.ReplaceAll(policy, "OWN", fmt.Sprintf("'self' %[1]s:* *.%[1]s:* data: blob:", link.Host())))
}
