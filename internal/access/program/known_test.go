package program

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/member/home"
)

func TestAServerHearsNoLinkByHTTP2(t *testing.T) {
	var second http.Protocols
	second.SetUnencryptedHTTP2(true)
	listener, link := listen(t, "tcp", "127.0.0.1:0"), claim.Link{Block: claim.Address{1}, Secret: claim.Secret{1}}
	server := &http.Server{Protocols: &second, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Host) })}
	go func() { _ = server.Serve(listener) }()
	p := New(home.Service{Port: 80, Target: listener.Addr().String()})
	visitor := &http.Transport{Protocols: &second, DialContext: func(context.Context, string, string) (net.Conn, error) { return begin(t, p, Visitor{Link: link}) }}
	heard, err := get(visitor, "http://"+link.Host()+"/")
	check(t, err)
	var breach error
	if string(heard) == link.Host() {
		breach = errors.New("the server has heard the link")
	}
	knownbug.Expect(t, "http2-logs-the-link", breach)
}
