package browser

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/proxy"
	"lanternwick.org/wick/internal/access/relay"
	"lanternwick.org/wick/internal/core/claim"
)

var (
	diary = claim.Link{Block: claim.Address{1}, Secret: claim.Secret{1}}.Host()
	other = claim.Address{2}.Host()
	typed = claim.Link{Block: claim.Address{3}, Secret: claim.Secret{3}}.Host()

	expand = strings.NewReplacer("diary.wick", diary).Replace
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// gateTo returns a gate to a router's proxy, through which every host is the given site.
func gateTo(t *testing.T, password string, site http.HandlerFunc) *gate {
	server := httptest.NewServer(site)
	t.Cleanup(server.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go proxy.Proxy{Expand: expand, Password: password, Open: func(_ context.Context, host string, _ uint16) (control.Stream, error) {
		if _, err := claim.ParseLink(host); err != nil {
			return nil, control.ErrBadHost
		}
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			return nil, err
		}
		return relay.Guard(conn).(control.Stream), nil
	}}.Serve(t.Context(), listener)
	g, err := openGate(listener.Addr().(*net.TCPAddr).AddrPort())
	must(t, err)
	t.Cleanup(g.close)
	return g
}

// ask sends a request as it is written, and returns the answer's status, header and body.
func ask(t *testing.T, to fmt.Stringer, request string) (int, http.Header, string) {
	t.Helper()
	conn, err := net.Dial("tcp", to.String())
	must(t, err)
	defer conn.Close()
	fmt.Fprint(conn, request+"\r\n\r\n")
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(t, err)
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	must(t, err)
	answer.Header.Del("Date")
	return answer.StatusCode, answer.Header, string(body)
}

func tattle(w http.ResponseWriter, r *http.Request) {
	w.Header()["Content-Type"] = nil
	fmt.Fprint(w, "<p>", r.Host, r.RequestURI, r.Header)
}

func TestTheGateTellsASiteNothingMore(t *testing.T) {
	g := gateTo(t, "", tattle)
	h2 := &http.Transport{Protocols: new(http.Protocols), DisableCompression: true, DialTLSContext: func(context.Context, string, string) (net.Conn, error) {
		return tls.Dial("tcp", g.multiplexed.String(), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
	}}
	h2.Protocols.SetHTTP2(true)
	for _, target := range []string{"/", "//a", "/a%2Fb;c?d=%zz;e", "/%7e|?", "/../a"} {
		request := "GET http://" + other + ":81" + target + " HTTP/1.1\r\nHost: x\r\nUser-Agent: a\r\nCookie: b=1; c=2"
		_, _, want := ask(t, g.router, request)
		if _, header, got := ask(t, g.plain, request); got != want || header["Content-Type"] != nil {
			t.Errorf("the site heard %s, not %s, and answered %v", got, want, header)
		}
		address, err := url.Parse("https://" + other + ":81" + target)
		must(t, err)
		answer, err := h2.RoundTrip(&http.Request{URL: address, Header: http.Header{"User-Agent": {"a"}, "Cookie": {"b=1; c=2"}, "Priority": {"u=0"}}})
		must(t, err)
		got, _ := io.ReadAll(answer.Body)
		if answer.Body.Close(); string(got) != strings.Replace(want, "%7e|", "~%7C", 1) && string(got) != want || answer.ProtoMajor != 2 {
			t.Errorf("by %s the site heard %s, not %s", answer.Proto, got, want)
		}
	}
}

func TestOnlyAClickFollowsANickname(t *testing.T) {
	g := gateTo(t, "", func(http.ResponseWriter, *http.Request) { t.Error("the site was visited") })
	const opens = "\r\nUpgrade-Insecure-Requests: 1\r\nSec-Fetch-Site: none" // as after a typed link's redirect
	for _, form := range []string{"GET http://%s.wick/a HTTP/1.1", "POST http://www.%s.wick:81/ HTTP/1.1", "OPTIONS http://%s.wick/ HTTP/1.1"} {
		for _, fields := range []string{"", opens} {
			status, header, body := ask(t, g.plain, fmt.Sprintf(form, "diary")+"\r\nHost: x"+fields)
			wrongStatus, wrongHeader, _ := ask(t, g.plain, fmt.Sprintf(form, "dairy")+"\r\nHost: x"+fields)
			header.Del("Content-Length")
			wrongHeader.Del("Content-Length")
			if status != wrongStatus || fmt.Sprint(header) != fmt.Sprint(wrongHeader) || strings.Contains(body, diary) != (fields == opens) {
				t.Errorf("%s%s: %d %v %s, but for a wrong guess %d %v", form, fields, status, header, body, wrongStatus, wrongHeader)
			}
		}
	}
	if status, _, _ := ask(t, g.plain, "CONNECT diary.wick:80 HTTP/1.1\r\nHost: x"); status != http.StatusForbidden {
		t.Errorf("a WebSocket got %d", status)
	}
	_, _, body := ask(t, g.plain, "GET http://www.diary.wick:81/a?<b> HTTP/1.1\r\nHost: x"+opens)
	if !strings.Contains(body, `href="http://www.`+diary+`:81/a?%3cb%3e"`) {
		t.Error(body)
	}
}

func TestOnlySecretPagesAreConfinedAndKeepTheirOwnPolicy(t *testing.T) {
	g := gateTo(t, "", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/unchanged" {
			w.WriteHeader(http.StatusNotModified)
		}
		w.Header().Set("Content-Security-Policy", "default-src 'none'")
	})
	for address, want := range map[string]int{diary + "/": 2, "7." + diary + "/": 2, diary + "/unchanged": 0, other + "/": 1} {
		if _, header, _ := ask(t, g.plain, "GET http://"+address+" HTTP/1.1\r\nHost: x"); len(header["Content-Security-Policy"]) != want {
			t.Errorf("%s: %v", address, header)
		}
	}
}

func TestTheGateIsNoWayAroundThePassword(t *testing.T) {
	g := gateTo(t, "ten letters", tattle)
	if !g.needsPassword() || gateTo(t, "", tattle).needsPassword() {
		t.Error("the gate cannot tell which proxy has a password")
	}
	get := "GET http://" + other + "/ HTTP/1.1\r\nHost: x"
	if status, _, heard := ask(t, g.plain, get+"\r\nProxy-Authorization: Basic OnRlbiBsZXR0ZXJz"); status != http.StatusOK || strings.Contains(heard, "Authorization") {
		t.Errorf("with the password: %d %s", status, heard)
	}
	for _, request := range []string{get, "GET http://diary.wick/ HTTP/1.1\r\nHost: x\r\nUpgrade-Insecure-Requests: 1", "CONNECT " + other + ":80 HTTP/1.1\r\nHost: x"} {
		if status, header, _ := ask(t, g.plain, request); status != http.StatusProxyAuthRequired || len(header["Proxy-Authenticate"]) != 1 {
			t.Errorf("%s: %d %v", request, status, header)
		}
	}
}

func TestABrokenAnswerNeverLooksWhole(t *testing.T) {
	g := gateTo(t, "", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "half")
		w.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	})
	client := http.Client{Transport: &http.Transport{Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: g.plain.String()})}}
	if answer, err := client.Get("http://" + other + "/"); err == nil {
		defer answer.Body.Close()
		if body, err := io.ReadAll(answer.Body); err == nil && answer.StatusCode == http.StatusOK {
			t.Errorf("%q looked whole", body)
		}
	}
}
