// Package program passes visitors to a member's own program, and keeps that from taking them for users of its own machine.
// It finds out what the program would show them, and whether it is there at all.
package program

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/network"
	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/serve"
)

// ErrAbsent says that nothing listens at a program's address.
var ErrAbsent = errors.New("nothing listens there")

// ErrNoReaderField is for a program that an earlier release told its readers in a field which an upload could forge.
var ErrNoReaderField = errors.New("the header that names a reader now has a secret name, which the program must be given")

// A Program is the target of one service.
type Program struct {
	Network network.Network // where the program listens
	Stalls  *Stalls         // shared by a router's programs; may be nil
	service home.Service
	site    serve.Site

	mu                     sync.Mutex // held while a verdict is reached, so that visitors wait for it
	tlsVerdict, keyVerdict verdict

	greetedInSSH, greetedAsMail atomic.Bool
	listener                    atomic.Uint32 // the inode of its socket at the last visit
}

// A verdict is the outcome of a try that is too costly for every visit.
type verdict struct {
	refused bool
	at      time.Time
}

// refuses tries again if that is due. A try that fails changes nothing, and until one has succeeded visitors are refused.
func (v *verdict) refuses(try func() (refused bool, _ error)) bool {
	if age := time.Since(v.at); age > serve.OpenFor || v.refused && age > serve.ClosedFor {
		refused, err := try()
		if err != nil {
			refused = v.refused || v.at.IsZero()
		}
		*v = verdict{refused, time.Now()}
	}
	return v.refused
}

// New returns the program of a service that has a target.
func New(service home.Service) *Program {
	p := &Program{Network: network.Machine, service: service}
	port := "80" // as a server on a Unix socket names none
	if _, socket := service.Socket(); !socket {
		_, port, _ = net.SplitHostPort(service.Target)
	}
	p.site = serve.Site{
		Dial: p.dial, Port: port, Unsaid: service.IsUnsaid(),
		ShowLink: service.ShowLink, ReaderField: service.ReaderField, Insist: service.Lifts(home.PrivatePages),
	}
	return p
}

// A Visitor is all that the router knows of one.
type Visitor = serve.Visitor

// ServesAt says which link leads to the program.
func (p *Program) ServesAt(link claim.Link) { p.site.ServesAt(link) }

// HasResetWeb reports whether a visit has been reset because the member has not said what the program speaks.
func (p *Program) HasResetWeb() bool { return p.site.HasRefusedEdit() }

// Connect opens a visitor's connection to the program. If it fails, the program has seen nothing of the visit.
func (p *Program) Connect(ctx context.Context, v Visitor) (net.Conn, error) {
	if v.Reader == "" {
		p.ServesAt(v.Link)
	} else {
		p.ServesAt(claim.Link{Block: v.Link.Block})
	}
	if err := cmp.Or(p.checkField(), p.checkSource(), p.site.StillExposed(ctx)); err != nil {
		return nil, err
	}
	p.noteListener()
	_ = p.stillUnderTLS(ctx) // the verdict is for visits in TLS alone
	conn, err := p.dialAsVisitor(ctx, v.Reader)
	if err != nil || p.service.UDP || p.service.Insist && p.service.InsistOn == "" {
		return conn, err
	}
	return &greeted{Wrapper: relay.Wrapper{Conn: conn}, program: p}, nil
}

func (p *Program) checkField() error {
	if p.service.TellReader == home.ByHeader && p.service.ReaderField == "" {
		return ErrNoReaderField
	}
	return nil
}

func (p *Program) noteListener() {
	if !p.service.IsUnsaid() {
		return
	}
	if found := p.listeners(); found != nil && p.listener.Swap(found[0].Inode) != found[0].Inode {
		p.site.Replaced()
	}
}

// Serve passes a visit on over the connection from Connect, and closes both. Any further connections to the program are reset when ctx ends.
func (p *Program) Serve(ctx context.Context, v Visitor, visit, conn net.Conn) {
	if !p.service.UDP && loopbacks(p.service.Target) != nil {
		visit = p.Stalls.watch(visit, conn)
	}
	if NeedsMarkedEnds(p.service) {
		visit = withMarkedEnds(visit)
	}
	switch {
	case p.service.UDP:
		joinDatagrams(visit, conn)
	case p.service.Raw:
		relay.Join(visit, conn)
	default:
		p.site.Join(ctx, v, visit, conn)
	}
}

// Check returns the reason why a visitor would be turned away now, if there is one.
func (p *Program) Check(ctx context.Context) error {
	if err := cmp.Or(p.checkField(), p.checkSource(), p.site.StillExposed(ctx)); err != nil {
		return err
	}
	if err := p.checkThere(ctx); err != nil {
		return err
	}
	return cmp.Or(p.checkGreeting(ctx), p.checkTLS(ctx))
}

func (p *Program) checkThere(ctx context.Context) error {
	if p.listeners() != nil {
		return nil
	}
	conn, err := p.dialAsVisitor(ctx, "")
	if err != nil {
		return err
	}
	return conn.Close()
}
