package proxy

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/server"
)

func listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

func background(t testing.TB, run func(context.Context)) {
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		run(t.Context())
	}()
	t.Cleanup(func() { <-stopped })
}

// mirror is a site that answers with the request it got.
func mirror(w http.ResponseWriter, r *http.Request) {
	w.Header()["Content-Type"] = nil
	w.Header().Set("Keep-Alive", "timeout=5")
	fmt.Fprintf(w, "%s %s of %s\n", r.Method, r.RequestURI, r.Host)
	_ = r.Header.Write(w)
	_, _ = io.Copy(w, r.Body)
}

// start runs a proxy for a make-believe mesh, and returns its address.
func start(t testing.TB) string {
	sites := map[string]net.Listener{}
	for host, handle := range map[string]func(context.Context, net.Conn){
		"mirror.wick": func(ctx context.Context, c net.Conn) { server.ServeHTTP(ctx, c, http.HandlerFunc(mirror)) },
		"echo.wick":   func(_ context.Context, c net.Conn) { _, _ = io.Copy(c, c) },
		"chat.wick": func(_ context.Context, c net.Conn) {
			in := bufio.NewReader(c)
			if r, err := http.ReadRequest(in); err == nil {
				fmt.Fprintf(c, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", r.Header.Get("Upgrade"))
				_, _ = io.Copy(c, in)
			}
		},
		"hints.wick": func(_ context.Context, c net.Conn) {
			_, _ = http.ReadRequest(bufio.NewReader(c))
			_, _ = io.WriteString(c, "HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")
		},
		"broken.wick": func(_ context.Context, c net.Conn) {
			_, _ = http.ReadRequest(bufio.NewReader(c))
			_, _ = io.WriteString(c, "HTTP/1.0 200 OK\r\n\r\nhalf a docu")
			time.Sleep(50 * time.Millisecond)
			relay.Abort(c)
		},
	} {
		site := listen(t)
		sites[host] = site
		background(t, func(ctx context.Context) { relay.Accept(ctx, site, handle) })
	}
	sites["fd77::1"], sites["other.wick"] = sites["echo.wick"], sites["mirror.wick"]
	failures := map[string]error{"unknown.wick": control.ErrUnknown, "off.wick": control.ErrUnreachable, "closed.wick": control.ErrRefused}

	listener := listen(t)
	background(t, func(ctx context.Context) {
		proxyFor(func(_ context.Context, host string, _ uint16) (control.Stream, error) {
			if err := failures[host]; err != nil {
				return nil, err
			}
			if sites[host] == nil {
				return nil, fmt.Errorf("%s: %w", host, control.ErrBadHost)
			}
			return dialSite(sites[host])
		}).Serve(ctx, listener)
	})
	return listener.Addr().String()
}

func dialSite(site net.Listener) (control.Stream, error) {
	conn, err := net.Dial("tcp", site.Addr().String())
	if err != nil {
		return nil, err
	}
	return relay.Guard(conn).(control.Stream), nil
}

func send(t testing.TB, proxy, text string) net.Conn {
	conn, err := net.Dial("tcp", proxy)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(10 * time.Second))
	_, _ = io.WriteString(conn, text)
	return conn
}

func connectTo(host string) string {
	return "\x05\x01\x00" + "\x05\x01\x00\x03" + string([]byte{byte(len(host))}) + host + "\x00\x50"
}

func socksAnswer(code byte) string {
	return "\x05\x00" + "\x05" + string(code) + "\x00\x01\x00\x00\x00\x00\x00\x00"
}

// Each client sends everything at once and half-closes.
var conversations = []struct{ name, sent, want string }{
	{"name", connectTo("echo.wick") + "hello", socksAnswer(0) + "hello"},
	{"IPv6", "\x05\x02\x01\x00\x05\x01\x00\x04\xfd\x77" + strings.Repeat("\x00", 13) + "\x01\x00\x50hello", socksAnswer(0) + "hello"},
	{"IPv4", "\x05\x01\x00\x05\x01\x00\x01\xc0\x00\x02\x01\x00\x50", socksAnswer(2)},
	{"ordinary name", connectTo("example.org"), socksAnswer(2)},
	{"empty name", connectTo(""), socksAnswer(2)},
	{"unclaimed", connectTo("unknown.wick"), socksAnswer(4)},
	{"refused", connectTo("closed.wick"), socksAnswer(5)},
	{"refused, with data under way", connectTo("closed.wick") + strings.Repeat("x", 4000), socksAnswer(5)},
	{"BIND", "\x05\x01\x00\x05\x02\x00\x01\x00\x00\x00\x00\x00\x00", socksAnswer(7)},
	{"UDP ASSOCIATE", "\x05\x01\x00\x05\x03\x00\x01\x00\x00\x00\x00\x00\x00", socksAnswer(7)},
	{"address type", "\x05\x01\x00\x05\x01\x00\x09", socksAnswer(8)},
	{"GSSAPI only", "\x05\x01\x01", "\x05\xff"},
	{"password only", "\x05\x01\x02" + "\x01\x03ada\x01x" + connectTo("echo.wick")[3:] + "hello", "\x05\x02" + "\x01\x00" + socksAnswer(0)[2:] + "hello"},
	{"password of another version", "\x05\x01\x02" + "\x05\x01a\x01x", "\x05\x02" + "\x01\x01"},
	{"SOCKS4", "\x04\x01\x00\x50\x00\x00\x00\x01\x00", "\x00\x5b\x00\x00\x00\x00\x00\x00"},
	{"CONNECT", "CONNECT echo.wick:7 HTTP/1.1\r\nHost: echo.wick:7\r\n\r\nhello", "HTTP/1.1 200 Connection established\r\n\r\nhello"},
}

func TestConversations(t *testing.T) {
	proxy := start(t)
	for _, c := range conversations {
		conn := send(t, proxy, c.sent)
		_ = relay.CloseWrite(conn)
		if got, err := io.ReadAll(conn); string(got) != c.want || err != nil {
			t.Errorf("%s: got %q and %v, want %q", c.name, got, err, c.want)
		}
	}
}

func readResponse(t *testing.T, in *bufio.Reader) (status int, header http.Header, body string) {
	t.Helper()
	response, err := http.ReadResponse(in, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	raw, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response.StatusCode, response.Header, string(raw)
}

func TestEachRequestGoesToTheHostInItsAddress(t *testing.T) {
	proxy, requests := start(t), []string{
		"GET http://mirror.wick/a%2Fb?x=1;y=%zz HTTP/1.1\r\nHost: wrong.wick\r\n" +
			"Proxy-Connection: keep-alive\r\nProxy-Authorization: Basic c2VjcmV0\r\nConnection: X-Hop\r\nX-Hop: 1\r\nX-Kept: 1\r\n\r\n",
		"POST http://other.wick:8080/ HTTP/1.1\r\nHost: other.wick:8080\r\nContent-Length: 4\r\n\r\nbody",
		"OPTIONS http://mirror.wick/ HTTP/1.1\r\nHost: mirror.wick\r\nMax-Forwards: 2\r\n\r\n",
	}
	for i, want := range []string{
		"GET /a%2Fb?x=1;y=%zz of mirror.wick\nX-Kept: 1\r\n",
		"POST / of other.wick:8080\nContent-Length: 4\r\nbody",
		"OPTIONS / of mirror.wick\nMax-Forwards: 1\r\n",
	} {
		// RFC 9112, 9.3.2: a client that pipelines sends again what has had no answer.
		_, header, body := readResponse(t, bufio.NewReader(send(t, proxy, strings.Join(requests[i:], ""))))
		if body != want {
			t.Errorf("the site got\n%q, want\n%q", body, want)
		}
		if header.Get("Content-Type")+header.Get("Keep-Alive") != "" || header.Get("Via") != "1.1 wick" {
			t.Errorf("the client got %v", header)
		}
	}
}

// RFC 9110, 7.6.2, 7.7 and 10.1.4; RFC 9112, 3.2.4.
func TestRequestsReachTheSiteAsTheyMust(t *testing.T) {
	proxy := start(t)
	for _, c := range []struct{ line, header, want string }{
		{"GET http://mirror.wick", "", "GET / of"},
		{"GET http://mirror.wick?a/b", "", "GET /?a/b of"},
		{"GET http://mirror.wick/a%2Fb|{c}?d", "", "GET /a%2Fb|{c}?d of"},
		{"GET http://mirror.wick//a/../b?", "", "GET //a/../b? of"},
		{"OPTIONS http://mirror.wick", "", "OPTIONS * of"},
		{"OPTIONS http://mirror.wick?a", "", "OPTIONS /?a of"},
		{"TRACE http://mirror.wick/", "Max-Forwards: 99999999999\r\n", "Max-Forwards: 4294967294\r\n"},
		{"TRACE http://mirror.wick/", "Max-Forwards: 0\r\n", "used up"},
		{"GET http://mirror.wick/", "TE: trailers\r\nConnection: TE\r\n", "Connection: TE\r\n"},
	} {
		_, _, body := readResponse(t, bufio.NewReader(send(t, proxy, c.line+" HTTP/1.1\r\nHost: x\r\n"+c.header+"\r\n")))
		if !strings.Contains(body, c.want) {
			t.Errorf("%s: got %q, want %q", c.line, body, c.want)
		}
	}
}

// A proxy in front of this one may have written the member's address into them.
func TestForwardingFieldsStayBehind(t *testing.T) {
	request := "GET http://mirror.wick/ HTTP/1.1\r\nHost: x\r\nX-Kept: yes\r\n"
	for _, name := range []string{"Forwarded", "X-Forwarded-For", "x-forwarded-host", "X-Forwarded-Proto", "X-Forwarded-Server"} {
		request += name + ": 192.0.2.7\r\n"
	}
	_, _, seen := readResponse(t, bufio.NewReader(send(t, start(t), request+"\r\n")))
	if !strings.Contains(seen, "X-Kept: yes") || strings.Contains(seen, "Forwarded") {
		t.Errorf("the site saw\n%s", seen)
	}
}

// RFC 9110, 7.8 and 15.2; RFC 9112, 6.1 and 9.3.
func TestDoubtfulFramingEndsTheConnection(t *testing.T) {
	proxy := start(t)
	for _, request := range []string{
		"GET http://hints.wick/ HTTP/1.0\r\nConnection: keep-alive\r\n\r\n",
		"GET http://mirror.wick/ HTTP/1.0\r\nConnection: keep-alive, Upgrade\r\nUpgrade: websocket\r\n\r\n",
		"POST http://mirror.wick/ HTTP/1.1\r\nHost: x\r\nContent-Length: 99\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
	} {
		in := bufio.NewReader(send(t, proxy, request))
		status, _, body := readResponse(t, in)
		if _, err := in.ReadByte(); status != http.StatusOK || strings.Contains(body, "Upgrade") || !errors.Is(err, io.EOF) {
			t.Errorf("%q: got %d %q, and then %v", request, status, body, err)
		}
	}
}

func TestUpgradeBecomesATwoWayStream(t *testing.T) {
	conn := send(t, start(t), "GET http://chat.wick/ HTTP/1.1\r\nHost: chat.wick\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
	in := bufio.NewReader(conn)
	if status, _, body := readResponse(t, in); status != http.StatusSwitchingProtocols {
		t.Fatalf("got %d %s", status, body)
	}
	_, _ = io.WriteString(conn, "hello\n")
	if got, err := in.ReadString('\n'); got != "hello\n" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestErrorPagesNameTheCause(t *testing.T) {
	proxy := start(t)
	for _, c := range []struct {
		request string
		status  int
		want    string
	}{
		{"GET http://example.org/", 403, "never the ordinary Internet"},
		{"CONNECT example.org:443", 403, "never the ordinary Internet"},
		{"CONNECT echo.wick", 400, "HOST:PORT"},
		{"GET http://mirror.wick:70000/", 400, "1 to 65535"},
		{"GET http://unknown.wick/", 502, "no site with that link"},
		{"GET http://closed.wick/", 502, "Check the port"},
		{"GET http://off.wick/", 504, "switched off"},
		{"GET ftp://mirror.wick/", 501, "only http://"},
		{"GET /", 400, "not a site"},
	} {
		status, header, body := readResponse(t, bufio.NewReader(send(t, proxy, c.request+" HTTP/1.1\r\nHost: x\r\n\r\n")))
		if status != c.status || !strings.Contains(body, c.want) || !strings.HasPrefix(header.Get("Content-Type"), "text/plain") {
			t.Errorf("%s: got %d %q, want plain text with %d and %q", c.request, status, body, c.status, c.want)
		}
		if strings.Contains(body, `"wick `) {
			t.Errorf("%s: the page names a command: %q", c.request, body)
		}
	}
}

func TestBrokenDownloadNeverLooksComplete(t *testing.T) {
	proxy := start(t)
	for _, request := range []string{
		connectTo("broken.wick") + "GET / HTTP/1.0\r\n\r\n",
		"CONNECT broken.wick:80 HTTP/1.0\r\n\r\nGET / HTTP/1.0\r\n\r\n",
		"GET http://broken.wick/ HTTP/1.0\r\n\r\n",
		"GET http://broken.wick/ HTTP/1.1\r\nHost: broken.wick\r\n\r\n",
	} {
		if got, err := io.ReadAll(send(t, proxy, request)); err == nil && !bytes.Contains(got, []byte("502 Bad Gateway")) {
			t.Errorf("%q ended in good order with %q", request, got)
		}
	}
}

// script is a client that sends fixed bytes and ignores the answers.
type script struct {
	net.Conn
	io.Reader
}

func (s script) Read(p []byte) (int, error)  { return s.Reader.Read(p) }
func (s script) Write(p []byte) (int, error) { return len(p), nil }

// reportPanics fails the test on a panic, which net/http would swallow, unless its cause is the expected one.
func reportPanics(t *testing.T, handler http.Handler, expected any) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer func() {
			switch cause := recover(); cause {
			case nil:
			case expected:
				panic(cause)
			default:
				t.Errorf("panic: %v", cause)
			}
		}()
		handler.ServeHTTP(w, r)
	})
}

func FuzzClient(f *testing.F) {
	for _, c := range conversations {
		f.Add([]byte(c.sent))
	}
	f.Add([]byte("TRACE http://a.wick:1/ HTTP/1.1\r\nHost: a\r\nMax-Forwards: 1\r\n\r\nGET http://[fd77::1]/ HTTP/1.0\r\n\r\n"))
	open := func(context.Context, string, uint16) (control.Stream, error) { return nil, control.ErrUnknown }
	proxy := proxyFor(open)
	f.Fuzz(func(t *testing.T, sent []byte) {
		conn, _ := net.Pipe()
		proxy.serveClient(t.Context(), script{conn, bytes.NewReader(sent)})
		server.ServeHTTP(t.Context(), script{conn, bytes.NewReader(sent)}, reportPanics(t, proxy, http.ErrAbortHandler))
	})
}

// The proxy's reply is then the first to be told of the reset, and the system tells nobody else.
func TestAClientThatResetsBeforeTheReplyNeverLooksComplete(t *testing.T) {
	for name, request := range map[string]string{
		"SOCKS":   "\x05\x01\x00\x05\x01\x00\x03\x06a.wick\x00\x50",
		"CONNECT": "CONNECT a.wick:80 HTTP/1.1\r\nHost: a.wick\r\n\r\n",
	} {
		for _, upload := range []string{"", "half an upload"} {
			site, proxy, clients := listen(t), listen(t), make(chan net.Conn, 1)
			defer site.Close()
			background(t, func(ctx context.Context) {
				proxyFor(func(context.Context, string, uint16) (control.Stream, error) {
					relay.Abort(<-clients)
					time.Sleep(20 * time.Millisecond) // for net/http's own read to be told, if it is waiting
					return dialSite(site)
				}).Serve(ctx, proxy)
			})
			clients <- send(t, proxy.Addr().String(), request+upload)
			visit, err := site.Accept()
			if err != nil {
				t.Fatal(err)
			}
			if got, err := io.ReadAll(visit); err == nil {
				t.Errorf("%s: %q looked complete", name, got)
			}
			visit.Close()
		}
	}
}
