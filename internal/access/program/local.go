package program

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"runtime"
	"slices"

	"lanternwick.org/wick/internal/access/relay"
	"lanternwick.org/wick/internal/member/home"
)

// ErrPassesForLocal is for a program that cannot tell visitors from this machine's own users, or is seen not to.
var ErrPassesForLocal = errors.New("the program would take visitors for users of this machine, and give them whatever it keeps for those")

// mayPassForLocal reports whether the member has agreed to that.
func (p *Program) mayPassForLocal() bool {
	return p.service.Lifts(home.LocalVisitors) || p.service.From.IsValid() && loopbacks(p.service.Target) != nil
}

// isLocalUsers reports whether this machine's own users come from an address. The rest of loopback
// is let pass, though some programs trust that too: see journal/bugs/visitors-come-from-loopback.md.
func isLocalUsers(from netip.Addr) bool { return slices.Contains(localhost, from) }

// dialAsVisitor is dial for words that are not the router's own.
func (p *Program) dialAsVisitor(ctx context.Context, reader string) (net.Conn, error) {
	conn, err := p.dial(ctx, reader)
	if err == nil && !p.mayPassForLocal() && passesForLocal(conn) {
		relay.Abort(conn)
		return nil, ErrPassesForLocal
	}
	return conn, err
}

// passesForLocal judges a connection itself, since a name may lead anywhere, and root may remove the routes at any time.
func passesForLocal(conn net.Conn) bool {
	from, err := netip.ParseAddrPort(conn.LocalAddr().String())
	if err != nil || isLocalUsers(from.Addr()) { // the first is a Unix socket, which even names the member's user
		return true
	}
	to, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	return from.Addr() == to.Addr() || !to.Addr().IsLoopback() && isOwn(to.Addr())
}

// checkSource disturbs no program, and so misses a target that only a connection shows to be on this machine.
func (p *Program) checkSource() error {
	if p.mayPassForLocal() {
		return nil
	}
	from, err := p.usualSource()
	if _, socket := p.service.Socket(); err == nil && (socket || isLocalUsers(from)) {
		return ErrPassesForLocal
	}
	return err
}

// favoursLoopback reports whether a web server gives its front page to the visitors' address, and not to one of
// the machine's others. Only the router's own request may come from there, since a program may repeat it.
func (p *Program) favoursLoopback(ctx context.Context, visitors netip.Addr) bool {
	if !visitors.IsLoopback() || p.mayPassForLocal() {
		return false
	}
	addresses, _ := net.InterfaceAddrs() // then there is none to compare with
	for _, address := range addresses {
		if prefix, _ := netip.ParsePrefix(address.String()); prefix.Addr().Is4() && !prefix.Addr().IsLoopback() {
			return p.frontStatus(ctx, prefix.Addr()) >= http.StatusMultipleChoices && p.frontStatus(ctx, visitors) == http.StatusOK
		}
	}
	return false
}

// frontStatus returns 0 if there is no answer.
func (p *Program) frontStatus(ctx context.Context, from netip.Addr) int {
	ctx, cancel := context.WithTimeout(ctx, greetingWait)
	defer cancel()
	other := &Program{Network: p.Network, service: p.service}
	other.service.From = from
	web := http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return other.dial(ctx, "") }}
	request := &http.Request{Method: http.MethodHead, URL: &url.URL{Scheme: "http", Host: "localhost", Path: "/"}, Header: http.Header{"User-Agent": {"wick"}}}
	answer, err := web.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return 0
	}
	defer answer.Body.Close()
	return answer.StatusCode
}

// NeedsRoutes reports whether the routes of wick-visitors.service decide where the program's visitors come from.
func (p *Program) NeedsRoutes() bool {
	return runtime.GOOS == "linux" && loopbacks(p.service.Target) != nil && !p.onPort(lookUpPorts)
}
