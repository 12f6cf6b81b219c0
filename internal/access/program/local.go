package program

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"runtime"

	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/stream/relay"
)

// ErrPassesForLocal is for a program that cannot tell visitors from this machine's own users, or may not try to.
var ErrPassesForLocal = errors.New("the program would take visitors for users of this machine, and give them whatever it keeps for those")

// mayPassForLocal reports whether the member has agreed to that.
func (p *Program) mayPassForLocal() bool {
	return p.service.Lifts(home.LocalVisitors) || p.service.From.IsValid() && loopbacks(p.service.Target) != nil
}

// SpareRoutes is empty in the product, where nothing can set it, because some programs trust all of loopback. Tests that must
// need no root set it, and have the linker set it in the program that they build, which takes a string. No route is then added,
// and visitors come from the strangers' range unasked. See journal/visitors-address.md.
var SpareRoutes string

func strangersPass() bool { return SpareRoutes != "" }

// isLocalUsers reports whether a program may take an address for that of this machine's own users.
func isLocalUsers(from netip.Addr) bool {
	return from.IsLoopback() && (!strangersPass() || !strangers.Contains(from))
}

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

// NeedsRoot reports whether "wick visitors" would let the program's visitors come from outside.
func (p *Program) NeedsRoot() bool {
	return runtime.GOOS == "linux" && loopbacks(p.service.Target) != nil
}
