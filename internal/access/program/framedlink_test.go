package program

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

func TestAServerHearsNoLinkByHTTP2(t *testing.T) {
	var second http.Protocols
	second.SetUnencryptedHTTP2(true)
	listener, link := listen(t, "tcp", "127.0.0.1:0"), claim.Link{Block: claim.Address{1}, Secret: claim.Secret{1}}
	server := &http.Server{Protocols: &second, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Host+r.RequestURI) })}
	go func() { _ = server.Serve(listener) }()
	target, long := listener.Addr().String(), strings.Repeat("~", 20<<10) // which takes several frames
	for _, service := range []home.Service{{Port: 80, Target: target}, {Port: 50051, Target: target}, {Port: 80, Target: target, Insist: true}, {Port: 80, Target: target, ShowLink: true}} {
		p, dialled := local(service), 0
		// Go pools a connection only after its first request has begun, so without a bound the next may dial a spare.
		visitor := &http.Transport{Protocols: &second, MaxConnsPerHost: 1, DialContext: func(context.Context, string, string) (net.Conn, error) {
			dialled++
			return begin(t, p, Visitor{Link: link})
		}}
		// A repeated field goes as a number from the visitor's table.
		for _, page := range []string{"a/essay", "a/essay", "a/?from=" + link.Host(), "a/" + long, "a/essay", link.Host() + "/", link.Host() + "/"} {
			want := page
			if !service.ShowLink {
				want = strings.ReplaceAll(page, link.Host(), link.Block.Host())
			}
			if heard, err := get(visitor, "http://"+page); string(heard) != want || dialled > 2 { // one for each host
				t.Fatalf("%+v: on connection %d the server heard %.200q, %v", service, dialled, heard, err)
			}
		}
	}
}
