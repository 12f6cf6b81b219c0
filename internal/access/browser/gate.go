package browser

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/discreet"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/fetch"
	"lanternwick.org/wick/internal/web/message"
	"lanternwick.org/wick/internal/web/server"
)

// proxyWait is how long the router's proxy may take over a request of the gate's own.
const proxyWait = 5 * time.Second

// A gate is the proxy that the browser is given. It passes requests on to the router's proxy, and holds the
// rules that only a browser needs: there, it is pages that make requests, and they may be hostile.
type gate struct {
	sealed  sealedTunnels
	address netip.AddrPort
	forms   *forms // if the browser needs that
	visits  visits
	home    atomic.Pointer[http.Handler]
	start   atomic.Pointer[detour]

	router   netip.AddrPort
	toRouter *http.Transport
	close    func()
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
	var open context.Context
	open, g.close = context.WithCancel(context.Background())
	go relay.Accept(open, listener, func(ctx context.Context, conn net.Conn) { server.ServeProxy(ctx, conn, g) })
	return g, nil
}

func listen() (net.Listener, netip.AddrPort, error) {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, netip.AddrPort{}, err
	}
	return listener, listener.Addr().(*net.TCPAddr).AddrPort(), nil
}

// askRouter returns what the router's proxy says to a browser that opens an address which is no link. No site is visited.
func (g *gate) askRouter(address string, credentials []string) (status int, header http.Header, err error) {
	return g.head(address, http.Header{"Upgrade-Insecure-Requests": {"1"}, "Proxy-Authorization": credentials})
}

// head makes a request of the gate's own.
func (g *gate) head(address string, fields http.Header) (status int, header http.Header, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), proxyWait)
	defer cancel()
	host, _ := message.SplitTarget(address)
	verbatim := &url.URL{Scheme: "http", Host: host, Opaque: strings.TrimPrefix(address, "http:")}
	answer, err := g.toRouter.RoundTrip((&http.Request{Method: http.MethodHead, URL: verbatim, Header: fields}).WithContext(ctx))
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
	g.sealed.noteLink(link)
	if err == nil && g.forms != nil {
		g.forms.name(r, link.Block)
	}
	switch home, start := g.home.Load(), g.start.Load(); {
	case r.Host == homeHost && g.anotherUsers(r):
		w.WriteHeader(http.StatusForbidden)
	case start != nil && r.Host == homeHost && r.URL.Path == start.path:
		http.Redirect(w, r, start.to, http.StatusFound)
	case home != nil && r.Host == homeHost:
		(*home).ServeHTTP(w, r)
	case err != nil && !errors.Is(err, claim.ErrNotMesh):
		g.offerNickname(w, r, err)
	case r.Method == http.MethodConnect:
		g.connect(w, r, link.Block, discreet.NewVisit(host, strings.Clone)) // no page is at a nickname
	default:
		g.forward(w, r, link)
	}
}

// connect leaves the answer to the router. The tunnel may hold a WebSocket, whose request names the page that opened it.
func (g *gate) connect(w http.ResponseWriter, r *http.Request, block claim.Address, visit discreet.Visit) {
	router, err := g.dialRouter(r)
	if err != nil {
		g.fail(w, r)
		return
	}
	browser, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		_ = router.Close()
		g.fail(w, r)
		return
	}
	r.Header.Set(control.VisitField, "")
	_ = r.WriteProxy(router) // a dead router shows in the relay too
	defer g.sealed.forget(router)
	sent := &beforeTLS{buffered.Reader, func() error { return g.sealed.admit(router, block) }}
	relay.Join(visit.FilterRequests(relay.Through(browser, sent)), router)
}

// targetOf returns the whole address that a request asks for, as the browser has written it.
func targetOf(r *http.Request) string {
	return "http://" + r.Host + strings.TrimPrefix(fetch.PathAndQuery(r), "*")
}

// mayBeSaved reports whether the answer may be taken for a file, whatever its status. Firefox does so when it retries a download.
func mayBeSaved(r *http.Request) bool { return r.Method == http.MethodGet && !opensPage(r) }

func (g *gate) forward(w http.ResponseWriter, r *http.Request, link claim.Link) {
	target, header := targetOf(r), fetch.Onward(r)
	v, note := g.visits.of(r, g.isOwn(r)), func(*fetch.Answer) {}
	header.Del(ownField)
	header.Set(control.VisitField, v.label)
	if opensPage(r) {
		v.parts.checkAll(g.head)
	} else if r.Method == http.MethodGet {
		fields := v.parts.unchanged(target, header)
		if fields != nil {
			maps.Copy(w.Header(), fields)
			w.Header().Set("Connection", "close")
			confine(&fetch.Answer{Status: http.StatusNotModified, Header: w.Header()}, link)
			w.WriteHeader(http.StatusNotModified)
			return
		}
		note = v.parts.watch(target, header)
	}
	router, err := g.dialRouter(r)
	if err != nil {
		g.fail(w, r)
		return
	}
	fetch.Exchange{
		Target: target, Host: r.Host, Header: header, ToProxy: true, FromBrowser: true, NoExcuses: mayBeSaved(r),
		EditAnswer: func(answer *fetch.Answer) {
			confine(answer, link)
			note(answer)
			if g.forms != nil {
				g.forms.answered(r, answer.Status)
			}
		},
		Explain: func(error) (int, string) { return http.StatusBadGateway, noRouter },
	}.Run(w, r, router)
}

func (g *gate) dialRouter(r *http.Request) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(server.UntilBreak(r), "tcp", g.router.String())
	if err != nil {
		return nil, err
	}
	return relay.Guard(conn), nil
}

// noRouter never quotes an error: a page can read it, and the system's errors hold both machines' addresses.
const noRouter = "wick: the router's proxy does not answer.\n\nRun \"wick doctor\"."

func (g *gate) fail(w http.ResponseWriter, r *http.Request) {
	if mayBeSaved(r) {
		server.BreakOff(w)
	} else {
		http.Error(w, noRouter, http.StatusBadGateway)
	}
}

// confine keeps other sites' scripts and frames out of a page whose address is a secret, since they could read it.
// It also stops the reports that a page may ask of the browser, which quote that address.
func confine(answer *fetch.Answer, link claim.Link) {
	const field = "Content-Security-Policy"
	if !link.Bare() {
		dropReports(answer.Header[field])
		dropReports(answer.Header[field+"-Report-Only"])
		answer.Header.Del("Reporting-Endpoints")
		answer.Header.Del("Report-To")
	}
	// The fields of a 304 replace those in the browser's cache, which may hold a policy of the site's as well.
	if link.Bare() || answer.Status == http.StatusNotModified && answer.Header[field] == nil {
		return
	}
	const policy = "script-src OWN 'unsafe-inline' 'unsafe-eval'; frame-src OWN; object-src OWN"
	answer.Header.Add(field, strings.ReplaceAll(policy, "OWN", fmt.Sprintf("'self' %[1]s:* *.%[1]s:* %[2]s:* *.%[2]s:* data: blob:", link.Host(), link.ShortHost())))
}

var reporting = regexp.MustCompile(`(?i)(^|[;,])\s*report-(?:uri|to)\b[^;,]*`)

func dropReports(policies []string) {
	for i, policy := range policies {
		policies[i] = reporting.ReplaceAllString(policy, "$1")
	}
}
