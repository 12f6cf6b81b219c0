package program

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

func TestAPrivatePageIsJudgedInHTTP2(t *testing.T) {
	var on atomic.Bool
	var both, second http.Protocols
	both.SetHTTP1(true)
	both.SetUnencryptedHTTP2(true)
	second.SetUnencryptedHTTP2(true)
	listener := listen(t, "tcp", "127.0.0.1:0")
	server := &http.Server{Protocols: &both, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if on.Load() && r.Host == "intranet.example" && r.URL.Path == "/server-status" {
			fmt.Fprint(w, statusPage)
		} else {
			fmt.Fprint(w, "an essay by ", r.Proto)
		}
	})}
	go func() { _ = server.Serve(listener) }()
	p := local(home.Service{Port: 80, Target: listener.Addr().String()})
	visitor := &http.Transport{Protocols: &second, DialContext: func(context.Context, string, string) (net.Conn, error) { return begin(t, p, wiki) }}
	const page = "http://intranet.example/server-status"
	if text, err := get(visitor, page); string(text) != "an essay by HTTP/2.0" {
		t.Fatalf("with the page off, a visitor got %q, %v", text, err)
	}
	on.Store(true) // the same request now goes as a few numbers from the table of fields
	if text, _ := get(visitor, page); strings.Contains(string(text), "marta") {
		t.Error("a visitor got the page")
	}
}

func TestASignedTokenComesBackAsItWasGivenInHTTP2(t *testing.T) {
	var both, second http.Protocols
	both.SetHTTP1(true)
	both.SetUnencryptedHTTP2(true)
	second.SetUnencryptedHTTP2(true)
	listener, link := listen(t, "tcp", "127.0.0.1:0"), claim.BlockKey{2}.MainLink(claim.Network{})
	server := &http.Server{Protocols: &both, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Header.Get("Authorization")) })}
	go func() { _ = server.Serve(listener) }()
	p := local(home.Service{Port: 80, Target: listener.Addr().String()})
	visitor := &http.Transport{Protocols: &second, DialContext: func(context.Context, string, string) (net.Conn, error) { return begin(t, p, Visitor{Link: link}) }}
	token := "Bearer " + base64.RawURLEncoding.EncodeToString([]byte(link.Host()))
	answer, err := visitor.RoundTrip(&http.Request{URL: &url.URL{Scheme: "http", Host: link.Host()}, Header: http.Header{"Authorization": {token}}})
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if got, err := io.ReadAll(answer.Body); string(got) != token {
		t.Errorf("the program got %q, %v", got, err)
	}
}
