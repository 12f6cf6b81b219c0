package browser

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"golang.org/x/net/http2"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/proxy"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/message"
)

var (
	diary = claim.Link{Block: claim.Address{1}, Secret: claim.Secret{1}}.Host()
	other = claim.Address{2}.Host()
	typed = claim.Link{Block: claim.Address{3}, Secret: claim.Secret{3}}.Host()

	expand = strings.NewReplacer("diary.wick", diary).Replace
)

// shortOf returns the form in which files store a link. It shares no secret letter with the long form.
func shortOf(host string) string {
	link, _ := claim.ParseLink(host)
	return link.ShortHost()
}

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
	return gateToServer(t, password, server)
}

func gateToServer(t *testing.T, password string, server *httptest.Server) *gate {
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
	g, err := openGate(listener.Addr().(*net.TCPAddr).AddrPort(), true)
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
	for _, target := range []string{"/", "//a", "/a%2Fb;c?d=%zz;e", "/%7e|?", "/../a", "/search?"} {
		request := "GET http://" + other + ":81" + target + " HTTP/1.1\r\nHost: x\r\nUser-Agent: a\r\nCookie: b=1; c=2"
		_, _, want := ask(t, g.router, request)
		if _, header, got := ask(t, g.address, request); got != want || !strings.Contains(got, ":81"+target+"map[") || header["Content-Type"] != nil {
			t.Errorf("the site heard %s, not %s, and answered %v", got, want, header)
		}
	}
}

func TestTheGreeterHasEveryRequestSentAgain(t *testing.T) {
	g, err := startGreeter(t.Context())
	must(t, err)
	conn, err := tls.Dial("tcp", g.address.String(), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
	must(t, err)
	defer conn.Close()
	fmt.Fprint(conn, http2.ClientPreface)
	frames := http2.NewFramer(conn, conn)
	must(t, errors.Join(frames.WriteSettings(), frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, EndHeaders: true}), frames.WriteData(1, true, make([]byte, 1<<14))))
	_, err = frames.ReadFrame() // its settings
	must(t, err)
	frame, err := frames.ReadFrame()
	if away, ok := frame.(*http2.GoAwayFrame); !ok || away.LastStreamID != 0 || away.ErrCode != http2.ErrCodeNo {
		t.Errorf("it answered %v, %v", frame, err)
	}
}

func TestOnlyAFormThatIsSurelyASitesOwnIsNamedSo(t *testing.T) {
	const cookie = "\r\nCookie: a=1"
	for _, c := range []struct{ before, method, fields, want string }{
		{"GET http://" + other + "/", "POST", cookie, "http://" + other},
		{"GET http://" + diary + "/", "POST", cookie, "http://" + other},
		{"CONNECT " + other + ":80", "POST", cookie, "http://" + other},
		{"GET http://" + other + "/", "POST", "", "null"},
		{"GET http://" + other + "/", "POST", "\r\n" + ownField + ": 1", "http://" + other},
		{"CONNECT " + diary + ":443", "POST", "\r\n" + ownField + ": 1", "null"},
		{"GET http://" + other + "/", "GET", cookie, "null"},
		{"GET http://" + other + "/", "POST", cookie + "\r\nSec-Fetch-Site: cross-site", "null"},
		{"GET http://" + other + ":81/", "POST", cookie, "null"},
		{"GET http://guest." + other + "/", "POST", cookie, "null"},
		{"CONNECT " + other + ":443", "POST", cookie, "null"},
	} {
		g := gateTo(t, "", func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Header.Get("Origin")) })
		conn, err := net.Dial("tcp", g.address.String())
		must(t, err)
		fmt.Fprint(conn, c.before+" HTTP/1.1\r\nHost: x\r\n\r\n")
		_, err = conn.Read(make([]byte, 1))
		must(t, errors.Join(err, conn.Close()))
		if _, _, got := ask(t, g.address, c.method+" http://"+other+"/ HTTP/1.1\r\nHost: x\r\nOrigin: null"+c.fields); got != c.want {
			t.Errorf("%+v: the site heard %q", c, got)
		}
	}
}

func TestOnlyAClickFollowsANickname(t *testing.T) {
	g := gateTo(t, "", func(http.ResponseWriter, *http.Request) { t.Error("the site was visited") })
	const opens = "\r\nUpgrade-Insecure-Requests: 1\r\nSec-Fetch-Site: none" // as after a typed link's redirect
	for _, form := range []string{"GET http://%s.wick/a HTTP/1.1", "POST http://www.%s.wick:81/ HTTP/1.1", "OPTIONS http://%s.wick/ HTTP/1.1"} {
		for _, fields := range []string{"", opens} {
			if strings.HasPrefix(form, "GET") && fields == "" {
				expectNoAnswer(t, g, fmt.Sprintf(form, "diary"))
				expectNoAnswer(t, g, fmt.Sprintf(form, "dairy"))
				continue
			}
			status, header, body := ask(t, g.address, fmt.Sprintf(form, "diary")+"\r\nHost: x"+fields)
			wrongStatus, wrongHeader, _ := ask(t, g.address, fmt.Sprintf(form, "dairy")+"\r\nHost: x"+fields)
			header.Del("Content-Length")
			wrongHeader.Del("Content-Length")
			if status != wrongStatus || fmt.Sprint(header) != fmt.Sprint(wrongHeader) || strings.Contains(body, diary) != (fields == opens) {
				t.Errorf("%s%s: %d %v %s, but for a wrong guess %d %v", form, fields, status, header, body, wrongStatus, wrongHeader)
			}
		}
	}
	if status, _, _ := ask(t, g.address, "CONNECT diary.wick:80 HTTP/1.1\r\nHost: x"); status != http.StatusForbidden {
		t.Errorf("a WebSocket got %d", status)
	}
	_, _, body := ask(t, g.address, "GET http://www.diary.wick:81/5%|?<b>\" HTTP/1.1\r\nHost: x"+opens)
	if !strings.Contains(body, `href="http://www.`+diary+`:81/5%|?&lt;b&gt;&#34;"`) {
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
		if _, header, _ := ask(t, g.address, "GET http://"+address+" HTTP/1.1\r\nHost: x"); len(header["Content-Security-Policy"]) != want {
			t.Errorf("%s: %v", address, header)
		}
	}
}

func TestAPageUnderASecretLinkAsksForNoReports(t *testing.T) {
	const policy = "Report-URI /a http://other.wick/b; img-src /report-uri; report-to c, default-src 'self';report-uri /d"
	g := gateTo(t, "", func(w http.ResponseWriter, _ *http.Request) {
		for _, field := range []string{"Content-Security-Policy", "Content-Security-Policy-Report-Only", "Reporting-Endpoints", "Report-To"} {
			w.Header().Set(field, policy)
		}
	})
	for address, want := range map[string]string{diary: "; img-src /report-uri;, default-src 'self';", other: policy} {
		_, header, _ := ask(t, g.address, "GET http://"+address+"/ HTTP/1.1\r\nHost: x")
		if header.Get("Content-Security-Policy") != want || header.Get("Content-Security-Policy-Report-Only") != want ||
			(header.Get("Reporting-Endpoints")+header.Get("Report-To") == "") != (address == diary) {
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
	if status, _, heard := ask(t, g.address, get+"\r\nProxy-Authorization: Basic OnRlbiBsZXR0ZXJz"); status != http.StatusOK || strings.Contains(heard, "Authorization") {
		t.Errorf("with the password: %d %s", status, heard)
	}
	for _, request := range []string{get, "GET http://diary.wick/ HTTP/1.1\r\nHost: x\r\nUpgrade-Insecure-Requests: 1", "CONNECT " + other + ":80 HTTP/1.1\r\nHost: x"} {
		if status, header, _ := ask(t, g.address, request); status != http.StatusProxyAuthRequired || len(header["Proxy-Authenticate"]) != 1 {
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
	client := http.Client{Transport: &http.Transport{Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: g.address.String()})}}
	if answer, err := client.Get("http://" + other + "/"); err == nil {
		defer answer.Body.Close()
		if body, err := io.ReadAll(answer.Body); err == nil && answer.StatusCode == http.StatusOK {
			t.Errorf("%q looked whole", body)
		}
	}
}

func TestTheGatePassesAnAddressAsItWasSent(t *testing.T) {
	listener, router, err := listen()
	must(t, err)
	go relay.Accept(t.Context(), listener, func(_ context.Context, conn net.Conn) {
		if part, err := message.Requests(bufio.NewReader(conn)).Next(nil); err == nil {
			fmt.Fprint(conn, "HTTP/1.1 204 OK\r\nHeard: "+part.Head.Target+"\r\n\r\n")
		}
	})
	g, err := openGate(router, false)
	must(t, err)
	defer g.close()
	for _, path := range []string{"/search?", "/100%_cotton", "/%/%25%2|"} {
		address := "http://" + other + path
		_, passed, _ := ask(t, g.address, "GET "+address+" HTTP/1.1\r\nHost: x")
		if _, own, err := g.askRouter(address, nil); passed.Get("Heard") != address || own.Get("Heard") != address {
			t.Errorf("%s became %v, and in the gate's own request %v (%v)", path, passed, own, err)
		}
	}
}
