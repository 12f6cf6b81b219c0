// Package program passes visitors to a member's own program, which takes them for users of its own machine.
// It finds out what the program would show them for that reason, and whether it is there at all.
package program

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/network"
)

// ErrAbsent says that nothing listens at a program's address.
var ErrAbsent = errors.New("nothing listens there")

// A Program is the target of one service. It remembers what it has seen of the program's private pages.
type Program struct {
	Network network.Network // where the program listens
	service home.Service

	mu         sync.Mutex // held while the pages are tried, so that visitors wait for the verdict
	triedAt    time.Time
	exposure   *PrivatePageError
	bare, link string // see hosts

	tlsVerdict, keyVerdict verdict

	greetedInSSH, greetedAsMail atomic.Bool
}

// A verdict is the outcome of a try that is too costly for every visit.
type verdict struct {
	refused bool
	at      time.Time
}

// refuses tries again if that is due. A try that fails changes nothing, and until one has succeeded visitors are refused.
func (v *verdict) refuses(try func() (refused bool, _ error)) bool {
	if age := time.Since(v.at); age > openFor || v.refused && age > closedFor {
		refused, err := try()
		if err != nil {
			refused = v.refused || v.at.IsZero()
		}
		*v = verdict{refused, time.Now()}
	}
	return v.refused
}

// New returns the program of a service that has a target.
func New(service home.Service) *Program { return &Program{Network: network.Machine, service: service} }

// A Visitor is all that the router knows of one.
type Visitor struct {
	Link   claim.Link
	Reader string // the member's name for that link; empty for the site's own
}

// Connect opens a visitor's connection to the program. If it fails, the program has seen nothing of the visit.
func (p *Program) Connect(ctx context.Context, v Visitor) (net.Conn, error) {
	if v.Reader == "" {
		p.ServesAt(v.Link)
	} else {
		p.ServesAt(claim.Link{Block: v.Link.Block})
	}
	if err := p.stillExposed(ctx); err != nil {
		return nil, err
	}
	_ = p.stillUnderTLS(ctx) // the verdict is for visits in TLS alone
	conn, err := p.dial(ctx, v.Reader)
	if err != nil || p.service.UDP || p.service.Insist {
		return conn, err
	}
	return &watched{Conn: conn, program: p, reader: v.Reader}, nil
}

// Serve passes a visit on over the connection from Connect, and closes both. Any further connections to the program are reset when ctx ends.
func (p *Program) Serve(ctx context.Context, v Visitor, visit, conn net.Conn) {
	switch {
	case p.service.UDP:
		joinDatagrams(visit, conn)
	case p.service.TellReader == home.ByHeader:
		p.serveRequests(ctx, v, visit, conn)
	case NeedsMarkedEnds(p.service):
		p.maskFor(v).join(withMarkedEnds(visit), conn)
	default:
		p.maskFor(v).join(visit, conn)
	}
}

// Check returns the reason why a visitor would be turned away now, if there is one.
func (p *Program) Check(ctx context.Context) error {
	if err := p.stillExposed(ctx); err != nil {
		return err
	}
	if err := p.checkThere(ctx); err != nil {
		return err
	}
	return cmp.Or(p.checkGreeting(ctx), p.checkTLS(ctx))
}

func (p *Program) checkThere(ctx context.Context) error {
	if slices.ContainsFunc(loopbacks(p.service.Target), func(at netip.AddrPort) bool { return p.Network.Listens(p.network(), at) }) {
		return nil
	}
	conn, err := p.dial(ctx, "")
	if err != nil {
		return err
	}
	return conn.Close()
}
