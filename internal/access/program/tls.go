package program

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
)

// ErrWebUnderTLS is for a web server whose requests the router cannot read.
var ErrWebUnderTLS = errors.New("that web server speaks TLS, so wick cannot keep its private pages from visitors or secret links from its log, " +
	"and its certificate may name this machine")

func startsTLS(answer []byte) bool { return bytes.HasPrefix(answer, []byte{22, 3}) } // a handshake's record

// judgeTLS is for a program that has answered a visitor in TLS.
func (p *Program) judgeTLS(ctx context.Context) error {
	if p.onPort(tlsPorts) {
		return ErrWebUnderTLS
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.tlsVerdict.due() {
		_, web := p.shakeHands(ctx, p.bare)
		p.tlsVerdict.set(web)
	}
	if p.tlsVerdict.refused {
		return ErrWebUnderTLS
	}
	return nil
}

// checkTLS disturbs only a program on a usual port for TLS, or one that has been refused for it.
func (p *Program) checkTLS(ctx context.Context) error {
	p.mu.Lock()
	refused, name := p.tlsVerdict.refused, p.bare
	p.mu.Unlock()
	if p.service.UDP || p.service.Insist || !refused && !p.onPort(tlsPorts) {
		return nil
	}
	if speaksTLS, _ := p.shakeHands(ctx, name); !speaksTLS {
		return nil
	}
	return p.judgeTLS(ctx)
}

// shakeHands offers HTTP in a TLS hello, which web servers accept and other programs do not, and sends nothing more.
func (p *Program) shakeHands(ctx context.Context, name string) (speaksTLS, web bool) {
	ctx, cancel := context.WithTimeout(ctx, greetingWait)
	defer cancel()
	conn, err := p.dial(ctx, "")
	if err != nil {
		return false, false
	}
	client := tls.Client(conn, &tls.Config{ServerName: name, NextProtos: []string{"http/1.1"}, InsecureSkipVerify: true}) // we ask what it is, not who
	defer client.Close()
	return client.HandshakeContext(ctx) == nil, client.ConnectionState().NegotiatedProtocol != ""
}
