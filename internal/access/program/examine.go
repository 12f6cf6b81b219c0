package program

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/network"
	"lanternwick.org/wick/internal/stream/sockets"
)

// greetingWait is how long a program that speaks first may take to do so.
const greetingWait = 2 * time.Second

// A program's ports tell what it may be asked. One that is asked in the wrong language might print the question.
var (
	webPorts     = []uint16{80, 3000, 5000, 8000, 8008, 8080, 8081, 8888}
	tlsPorts     = []uint16{443, 8443}
	sshPorts     = []uint16{22, 2222}
	mailPorts    = []uint16{25, 587}
	mailTLSPorts = []uint16{465}
)

// Errors from Examine, beside serve.PrivatePageError.
var (
	ErrTwoPrograms = errors.New("two programs have that port, one on 127.0.0.1 and one on [::1]: name the address of the one to publish")
	ErrMachinesSSH = errors.New("that ssh server also answers outside the mesh, so its host key would lead visitors to this machine's address")
	ErrEverywhere  = errors.New("the program also listens on this machine's other addresses, where a visitor could recognise it")
	ErrRoutersOwn  = errors.New("belongs to the router itself, and is never published")
	ErrMailServer  = errors.New("a mail server takes visitors for localhost, and mail that it sends for them shows this machine's address")
)

// Findings are what a member should know of a program that may be published all the same.
type Findings struct {
	Absent bool       // nothing listens there now
	From   netip.Addr // where visitors seem to come from
}

// Examine looks at a program as a visitor would, and fails if visits would give the machine away.
func (p *Program) Examine(ctx context.Context) (f Findings, err error) {
	if f.From, err = p.usualSource(); err != nil {
		return f, err
	}
	if err := p.checkThere(ctx); errors.Is(err, ErrPassesForLocal) {
		return f, err
	} else if f.Absent = err != nil; f.Absent {
		return f, p.checkSource()
	}
	listeners := p.listeners()
	if len(listeners) == len(localhost) && (listeners[0].User != listeners[1].User || holderOf(listeners[0]) != holderOf(listeners[1])) {
		return f, ErrTwoPrograms
	}
	switch err = p.checkTLS(ctx); {
	case p.service.UDP || err != nil:
	case p.service.SpeaksHTTP(), !p.service.Raw && (p.onPort(webPorts) || p.onPort(tlsPorts)):
		if !p.service.Lifts(home.PrivatePages) {
			err = p.site.Exposed(ctx)
		}
	default:
		err = p.checkGreeting(ctx)
	}
	if err == nil && !p.service.Lifts(home.OtherAddresses) && p.listensEverywhere() {
		err = ErrEverywhere
	}
	return f, cmp.Or(err, p.checkSource())
}

// usualSource returns where visitors come from, or will once the program listens. It is zero unless the target is on loopback.
func (p *Program) usualSource() (netip.Addr, error) {
	targets := loopbacks(p.service.Target)
	if targets == nil {
		return netip.Addr{}, nil
	}
	to := targets[max(0, slices.IndexFunc(targets, func(to netip.AddrPort) bool {
		_, listens := p.Network.Listener(p.kind(), to)
		return listens == network.Present
	}))].Addr()
	sources, err := p.sources(to)
	if to.Is4() {
		to = localhost[0]
	}
	return cmp.Or(sources.Addr(), to), err
}

// judgeGreeting returns the error for a program whose first words show that it gives the machine away.
// A program may start after it was published, so every visit's first words are judged too.
func (p *Program) judgeGreeting(ctx context.Context, words []byte) error {
	switch {
	case bytes.HasPrefix(words, []byte("SSH-")) && !p.service.Lifts(home.MachinesSSH):
		return p.judgeSSH(ctx)
	case p.service.Lifts(home.MailServer):
	case bytes.HasPrefix(words, []byte("220")) && (p.onPort(mailPorts) || bytes.Contains(words, []byte("SMTP"))):
		p.greetedAsMail.Store(true)
		return ErrMailServer
	}
	return nil
}

// checkGreeting disturbs only a program that is likely to be refused.
func (p *Program) checkGreeting(ctx context.Context) error {
	asMail, inSSH := p.onPort(mailPorts) || p.greetedAsMail.Load(), p.onPort(sshPorts) || p.greetedInSSH.Load()
	if !p.service.UDP && (asMail && !p.service.Lifts(home.MailServer) || inSSH && !p.service.Lifts(home.MachinesSSH) && p.mayBeMachinesSSH()) {
		return p.judgeGreeting(ctx, p.greeting(ctx))
	}
	return nil
}

func (p *Program) listensEverywhere() bool {
	targets := loopbacks(p.service.Target)
	return slices.ContainsFunc(p.listeners(), func(s sockets.Socket) bool { return s.Bound.IsUnspecified() }) ||
		len(targets) > 0 && p.listensOutside(p.kind(), targets[0].Port())
}

// listensOutside reports whether something has a port on one of the addresses by which other machines reach this one.
func (p *Program) listensOutside(kind string, port uint16) bool {
	addresses, _ := net.InterfaceAddrs() // then there is none to ask about
	return slices.ContainsFunc(addresses, func(address net.Addr) bool {
		prefix, err := netip.ParsePrefix(address.String())
		if err != nil || prefix.Addr().IsLoopback() {
			return false
		}
		_, listens := p.Network.Listener(kind, netip.AddrPortFrom(prefix.Addr(), port))
		return listens == network.Present
	})
}

func (p *Program) isRemote() bool {
	_, socket := p.service.Socket()
	return !socket && loopbacks(p.service.Target) == nil
}

func (p *Program) greeting(ctx context.Context) []byte {
	conn, err := p.dial(ctx, "")
	if err != nil {
		return nil
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(greetingWait))
	first := make([]byte, 512)
	n, _ := conn.Read(first) // silence is no greeting
	return first[:n]
}
