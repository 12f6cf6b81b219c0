package browser

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"io"
	"net"
	"net/netip"
	"time"

	"golang.org/x/net/http2"

	"lanternwick.org/wick/internal/stream/relay"
)

// A greeter speaks just enough HTTP/2 for Chromium to note that it does, and has each request sent again.
// It carries nothing, since Chromium ends its HTTP/2 connections whenever the machine's address changes.
type greeter struct {
	address netip.AddrPort
	config  *tls.Config
	keyHash string // the key is new at each start
}

// startGreeter returns a greeter that lasts as long as ctx.
func startGreeter(ctx context.Context) (*greeter, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{DNSNames: []string{"gate.invalid"}, NotAfter: time.Now().AddDate(1, 0, 0)}
	raw, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	public, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return nil, err
	}
	listener, address, err := listen()
	if err != nil {
		return nil, err
	}
	hash := sha256.Sum256(public)
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{raw}, PrivateKey: key}}, NextProtos: []string{http2.NextProtoTLS}}
	g := &greeter{address, config, base64.StdEncoding.EncodeToString(hash[:])}
	go relay.Accept(ctx, listener, g.greet)
	return g, nil
}

// greet goes away once it has been sent a request. That says that the request was not acted on, so it is safe to repeat.
func (g *greeter) greet(_ context.Context, raw net.Conn) {
	conn := tls.Server(raw, g.config)
	frames := http2.NewFramer(conn, conn)
	frames.SetMaxReadFrameSize(1 << 14) // all that a client may send unasked
	if _, err := io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface))); err != nil || frames.WriteSettings() != nil {
		return
	}
	// The browser closes. If we did, it might meet the reset of unread bytes before it met our frame.
	for frame, err := frames.ReadFrame(); err == nil; frame, err = frames.ReadFrame() {
		if frame.Header().Type == http2.FrameHeaders {
			_ = frames.WriteGoAway(0, http2.ErrCodeNo, nil) // the next read fails too
		}
	}
}
