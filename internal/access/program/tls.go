package program

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"

	"lanternwick.org/wick/internal/member/home"
)

// ErrWebUnderTLS is for a web server whose requests the router cannot read.
var ErrWebUnderTLS = errors.New("that web server speaks TLS, so wick cannot keep its private pages from visitors or secret links from its log, " +
	"and its certificate may name this machine")

// startsTLS knows a server's hello by the start of its record and of its message. Bytes that are cut short count.
func startsTLS(answer []byte) bool {
	const messageAt, serverHello, versionAt = 5, 2, 9
	return bytes.HasPrefix(answer, []byte{22, 3}) &&
		(len(answer) <= messageAt || answer[messageAt] == serverHello) && (len(answer) <= versionAt || answer[versionAt] == 3)
}

// judgeTLS is for a program that has answered a visitor in TLS.
func (p *Program) judgeTLS(ctx context.Context) error {
	if p.onPort(mailTLSPorts) && !p.service.Lifts(home.MailServer) {
		return ErrMailServer
	} else if p.service.Lifts(home.WebUnderTLS) {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.onPort(tlsPorts) || p.tlsVerdict.refuses(func() (bool, error) { return p.takesHTTPInTLS(ctx, p.site.Name()) }) {
		return ErrWebUnderTLS
	}
	return nil
}

// stillUnderTLS is free for a program that has not been refused for it. It comes before a visitor's connection,
// beside which a program that takes one at a time could not be tried.
func (p *Program) stillUnderTLS(ctx context.Context) error {
	p.mu.Lock()
	refused := p.tlsVerdict.refused
	p.mu.Unlock()
	if !refused {
		return nil
	}
	return p.judgeTLS(ctx)
}

// forgetTLS is for a program that has answered plainly, and so may be another one now. The next answer in TLS is tried anew.
func (p *Program) forgetTLS() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.tlsVerdict.refused {
		p.tlsVerdict = verdict{}
	}
}

// checkTLS disturbs only a program on a usual port for TLS, or one that has been refused for it.
func (p *Program) checkTLS(ctx context.Context) error {
	web, mail := p.onPort(tlsPorts) && !p.service.Lifts(home.WebUnderTLS), p.onPort(mailTLSPorts) && !p.service.Lifts(home.MailServer)
	if p.service.UDP || !web && !mail {
		return p.stillUnderTLS(ctx)
	}
	if _, err := p.shakeHands(ctx, "localhost"); err == nil {
		return p.judgeTLS(ctx)
	}
	return nil
}

// takesHTTPInTLS fails if the program has given no answer.
func (p *Program) takesHTTPInTLS(ctx context.Context, name string) (bool, error) {
	web, err := p.shakeHands(ctx, name)
	failure, ofSocket := errors.AsType[*net.OpError](err)
	ofSocket = ofSocket && failure.Op != "remote error" && failure.Op != "local error" // which are alerts
	if !web && (ofSocket || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, ErrAbsent) || errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil) {
		return false, err
	}
	return web, nil
}

// shakeHands offers HTTP in a TLS hello, which web servers accept and other programs do not, and sends nothing more.
func (p *Program) shakeHands(ctx context.Context, name string) (web bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, greetingWait)
	defer cancel()
	conn, err := p.dial(ctx, "")
	if err != nil {
		return false, err
	}
	client := tls.Client(conn, &tls.Config{ServerName: name, MinVersion: tls.VersionTLS10, NextProtos: []string{"http/1.1"}, InsecureSkipVerify: true}) // we ask what it is, not who
	defer client.Close()
	err = client.HandshakeContext(ctx)
	return client.ConnectionState().NegotiatedProtocol != "", err
}
