package program

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/web/serve"
)

func TestAWebServerUnderTLSNeedsInsisting(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Host == "intranet.example" {
			fmt.Fprint(w, statusPage)
		}
	}))
	defer server.Close()
	for _, service := range []home.Service{{Port: 443}, {Port: 9443}, {Port: 443, Insist: true}} {
		service.Target = server.Listener.Addr().String()
		p := local(service)
		if _, err := p.Examine(t.Context()); (err != nil) != (service.Port == 443 && !service.Insist) {
			t.Errorf("examining %+v gave %v", service, err)
		}
		browser := &http.Transport{
			DialContext:     func(context.Context, string, string) (net.Conn, error) { return begin(t, p, wiki) },
			TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true,
		}
		if text, err := get(browser, "https://intranet.example/server-status"); strings.Contains(string(text), "marta") != service.Insist {
			t.Errorf("at %+v a visitor got %q, %v", service, text, err)
		}
		if err := p.Check(t.Context()); errors.Is(err, ErrWebUnderTLS) == service.Insist {
			t.Errorf("checking %+v gave %v", service, err)
		}
	}
}

func TestAProgramUnderTLSThatTakesOneVisitAtATimeIsTriedBetweenThem(t *testing.T) {
	long.Test(t)
	for protocol, want := range map[string]error{"http/1.1": ErrWebUnderTLS, "irc": nil} {
		lender := httptest.NewTLSServer(nil) // of its certificate
		lender.Close()
		listener := tls.NewListener(listen(t, "tcp", "127.0.0.1:0"), &tls.Config{Certificates: lender.TLS.Certificates, NextProtos: []string{protocol}})
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				fmt.Fprint(conn, "welcome")
				conn.Close()
			}
		}()
		p := local(home.Service{Port: 9443, Target: listener.Addr().String()})
		for _, admitted := range []bool{false, want == nil} {
			var got []byte
			if conn, err := begin(t, p, wiki); err == nil {
				got, _ = io.ReadAll(tls.Client(conn, &tls.Config{InsecureSkipVerify: true}))
			}
			if (string(got) == "welcome") != admitted {
				t.Errorf("of a server of %s, a visitor got %q", protocol, got)
			}
			time.Sleep(serve.ClosedFor)
		}
		if err := p.Check(t.Context()); !errors.Is(err, want) {
			t.Errorf("for %s the check gives %v", protocol, err)
		}
	}
}

func TestAPlainProgramKeepsItsVisitorsAfterAnAnswerThatLooksLikeTLS(t *testing.T) {
	listener := listen(t, "tcp", "127.0.0.1:0")
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			asked := make([]byte, 4096)
			if n, _ := conn.Read(asked); n < 20 {
				_, _ = conn.Write(asked[:n])
			}
			conn.Close()
		}
	}()
	p := local(home.Service{Port: 7000, Target: listener.Addr().String()})
	visit(t, p, wiki, "\x16\x03") // which cannot be told from a hello, and the program hangs up on the router's
	for _, text := range []string{"hello", "\x16\x03some data"} {
		if got := visit(t, p, wiki, text); got != text {
			t.Errorf("for %q a visitor got %q", text, got)
		}
	}
	check(t, p.Check(t.Context()))
}

func TestOtherProgramsMaySpeakTLS(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // of its certificate
	lender.Close()
	listener := tls.NewListener(listen(t, "tcp", "127.0.0.1:0"), &tls.Config{Certificates: lender.TLS.Certificates})
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() { fmt.Fprint(conn, "welcome"); conn.Close() }()
		}
	}()
	p := local(home.Service{Port: 6697, Target: listener.Addr().String()})
	conn, err := begin(t, p, wiki)
	check(t, err)
	if got, err := io.ReadAll(tls.Client(conn, &tls.Config{InsecureSkipVerify: true})); string(got) != "welcome" {
		t.Errorf("a visitor got %q, %v", got, err)
	}
	check(t, p.Check(t.Context()))
	if _, err := local(home.Service{Port: 465, Target: listener.Addr().String()}).Examine(t.Context()); !errors.Is(err, ErrMailServer) {
		t.Errorf("on the port of mail under TLS, examining gives %v", err)
	}
}
