package program

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/web/serve"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// local returns a program whose visitors may pass for local users, as they must on a machine without routes for them.
const field = "Unguessed-Wick-Reader"

func TestAProgramThatHasNoSecretFieldYetGetsNoVisitor(t *testing.T) {
	p := local(home.Service{TellReader: home.ByHeader, Target: backOffice(t, "127.0.0.1:0")})
	if _, err := p.Connect(t.Context(), wiki); !errors.Is(err, ErrNoReaderField) || !errors.Is(p.Check(t.Context()), ErrNoReaderField) {
		t.Errorf("a visit gives %v", err)
	}
}

func local(service home.Service) *Program { return New(service.Lifting(home.LocalVisitors)) }

func listen(t *testing.T, network, address string) net.Listener {
	listener, err := net.Listen(network, address)
	if err != nil {
		t.Skipf("cannot listen on %s here: %v", address, err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func onLocalhost(address net.Addr) string {
	_, port, _ := net.SplitHostPort(address.String())
	return net.JoinHostPort("localhost", port)
}

// onlyOnIPv6 returns an address on ::1 whose port refuses connections on 127.0.0.1: one end of a connection holds it there.
func onlyOnIPv6(t *testing.T) string {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}}
	conn, err := dialer.Dial("tcp", listen(t, "tcp", "127.0.0.1:0").Addr().String())
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	return fmt.Sprintf("[::1]:%d", conn.LocalAddr().(*net.TCPAddr).Port)
}

func webServer(t *testing.T, network, address string, handle http.HandlerFunc) net.Addr {
	listener := listen(t, network, address)
	go func() { _ = http.Serve(listener, handle) }()
	return listener.Addr()
}

// begin starts a visit.
func begin(t *testing.T, p *Program, v Visitor) (net.Conn, error) {
	conn, err := p.Connect(t.Context(), v)
	if err != nil {
		return nil, err
	}
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	err = near.SetDeadline(time.Now().Add(time.Minute)) // before the visit can end
	go p.Serve(t.Context(), v, far, conn)
	return near, err
}

// visit returns all that a visitor gets.
func visit(t *testing.T, p *Program, v Visitor, request string) string {
	conn, err := begin(t, p, v)
	if err != nil {
		return ""
	}
	go func() { _, _ = io.WriteString(conn, request) }()
	reply, _ := io.ReadAll(conn)
	return string(reply)
}

func TestLocalhostOnIPv6AndUnixSockets(t *testing.T) {
	hello := func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "hello") }
	for _, target := range []string{
		home.SocketPrefix + webServer(t, "unix", filepath.Join(t.TempDir(), "s"), hello).String(),
		onLocalhost(webServer(t, "tcp", onlyOnIPv6(t), hello)),
	} {
		p := local(home.Service{Target: target})
		check(t, p.Check(t.Context()))
		if got := visit(t, p, Visitor{}, "GET / HTTP/1.0\r\n\r\n"); !strings.HasSuffix(got, "hello") {
			t.Errorf("%s: %q", target, got)
		}
	}
}

func TestAStatusPageKeepsVisitorsOutUntilItIsClosed(t *testing.T) {
	long.Test(t)
	var closed atomic.Bool
	service := home.Service{Port: 80, Target: webServer(t, "tcp", "127.0.0.1:0", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Server", "Apache")
		if r.URL.Path == "/server-status" && !closed.Load() {
			fmt.Fprint(w, statusPage)
		}
	}).String()}
	const request = "GET /server-status HTTP/1.0\r\n\r\n"
	if _, err := local(service).Examine(t.Context()); err == nil || !strings.Contains(err.Error(), "/server-status") {
		t.Errorf("examined: %v", err)
	}
	unexamined := local(service)
	if got := visit(t, unexamined, Visitor{}, request); got != "" {
		t.Errorf("the first visitor got %q", got)
	}
	if _, ok := errors.AsType[*serve.PrivatePageError](unexamined.Check(t.Context())); !ok {
		t.Error("the check does not tell")
	}
	service.Insist = true
	if got := visit(t, local(service), Visitor{}, request); !strings.Contains(got, "marta") {
		t.Errorf("the member insisted, and a visitor got %q", got)
	}
	closed.Store(true)
	time.Sleep(serve.ClosedFor)
	if got := visit(t, unexamined, Visitor{}, request); !strings.Contains(got, "200 OK") {
		t.Errorf("with the page closed, a visitor got %q", got)
	}
}

func TestAMailServerIsRefusedOnAnyPort(t *testing.T) {
	for greeting, want := range map[string]error{"220 mail ESMTP Postfix\r\n": ErrMailServer, "220 FTP is ready\r\n": nil} {
		listener := listen(t, "tcp", "127.0.0.1:0")
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				fmt.Fprint(conn, greeting)
				conn.Close()
			}
		}()
		p := local(home.Service{Port: 2525, Target: listener.Addr().String()})
		if got, err := visit(t, p, Visitor{}, ""), p.Check(t.Context()); (got == greeting) != (want == nil) || !errors.Is(err, want) {
			t.Errorf("of %q a visitor got %q, and the check gives %v", greeting, got, err)
		}
	}
}

func TestTheReaderHeaderIsOursAndHoldsNoSecret(t *testing.T) {
	link := claim.BlockKey{1}.MainLink(claim.Network{})
	seen := make(chan string, 4)
	p := local(home.Service{TellReader: home.ByHeader, ReaderField: field, Target: webServer(t, "tcp", "127.0.0.1:0", func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.ReadAll(r.Body)
		seen <- fmt.Sprint(r.Host, r.Header, r.Trailer)
		w.Header()["Date"] = nil
		http.Redirect(w, r, "http://"+r.Host+"/next", http.StatusFound)
	}).String()})
	head := " HTTP/1.1\r\nHost: www." + link.Host() + "\r\nReferer: http://" + link.Host() + "/\r\nWick-Reader: eve\r\nwick_reader: eve\r\n" + field + ": eve\r\n"
	got := visit(t, p, Visitor{Link: link, Reader: "zoë"},
		"GET /"+head+"\r\nPOST /"+head+"Connection: close, "+field+"\r\nTransfer-Encoding: chunked\r\nTrailer: "+field+"\r\n\r\n0\r\n"+field+": eve\r\n\r\n")
	if strings.Count(got, "Location: http://www."+link.Host()+"/next") != 2 || strings.Contains(got, "Date:") {
		t.Fatalf("the visitor got %q", got)
	}
	for range 2 {
		if request := <-seen; !strings.Contains(request, field+":[zo%C3%AB]") || strings.Contains(request, "[eve]") || strings.Contains(request, link.Host()) {
			t.Errorf("the program got %s", request)
		}
	}
}

func TestAWebServerNeverSeesASecretLink(t *testing.T) {
	link, other := claim.BlockKey{1}.MainLink(claim.Network{}), claim.BlockKey{2}.MainLink(claim.Network{})
	secret, bare := link.Host(), link.Block.Host()
	service := home.Service{HTTP: true, Target: webServer(t, "tcp", "127.0.0.1:0", func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Header().Set("Location", "http://"+r.Host+"/next")
		w.Header().Set("Set-Cookie", "a=1; Domain="+r.Host)
		w.Header().Set("Content-Location", "http://other.wick/?from=http://"+bare)
		fmt.Fprintf(w, "saw %s, %s and %s", r.Host, r.Header.Get("Origin"), body)
	}).String()}
	request := fmt.Sprintf("PUT / HTTP/1.1\r\nHost: 7.%s\r\nOrigin: http://%s\r\nContent-Length: %d\r\n", secret, other.Host(), len(secret))
	requests := request + "\r\n" + secret + request + "Connection: close\r\n\r\n" + secret
	got := visit(t, local(service), Visitor{Link: link}, requests)
	for _, want := range []string{"saw 7." + bare + ", http://" + other.Block.Host() + " and " + secret, "Location: http://7." + secret + "/next", "Domain=7." + secret, "?from=http://" + bare} {
		if strings.Count(got, want) != 2 {
			t.Errorf("not twice %q in %q", want, got)
		}
	}
	service.ShowLink = true
	if got := visit(t, local(service), Visitor{Link: link}, requests); !strings.Contains(got, "saw 7."+secret) {
		t.Errorf("the member asked for the link, and the program answered %q", got)
	}
}

func TestUpgradesPassWithTheReaderHeader(t *testing.T) {
	p := local(home.Service{TellReader: home.ByHeader, ReaderField: field, Target: webServer(t, "tcp", "127.0.0.1:0", func(w http.ResponseWriter, _ *http.Request) {
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			defer conn.Close()
			fmt.Fprint(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
			_, _ = io.Copy(conn, conn)
		}
	}).String()})
	conn, err := begin(t, p, Visitor{})
	check(t, err)
	fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
	in := bufio.NewReader(conn)
	reply, err := http.ReadResponse(in, nil)
	check(t, err)
	defer reply.Body.Close()
	fmt.Fprintln(conn, "ping")
	if line, err := in.ReadString('\n'); line != "ping\n" {
		t.Errorf("after %s came %q, %v", reply.Status, line, err)
	}
}

func TestProxyProtocolNamesTheReader(t *testing.T) {
	listener := listen(t, "tcp", "127.0.0.1:0")
	conn, err := local(home.Service{Port: 80, TellReader: home.ByProxyProtocol, Target: listener.Addr().String()}).Connect(t.Context(), Visitor{Reader: "bo"})
	check(t, err)
	conn.Close()
	accepted, err := listener.Accept()
	check(t, err)
	defer accepted.Close()
	const want = "\r\n\r\n\x00\r\nQUIT\n\x21\x11\x00\x11" + "\xc0\x00\x02\x01\xc0\x00\x02\x02\xff\xff\x00\x50" + "\xe0\x00\x02bo"
	if got, _ := io.ReadAll(accepted); string(got) != want {
		t.Errorf("got %q", got)
	}
}

func get(web http.RoundTripper, address string) ([]byte, error) {
	answer, err := (&http.Client{Transport: web}).Get(address) //nolint:noctx // a visit has a deadline
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	return io.ReadAll(answer.Body)
}

func TestAWebServerThatTakesOneConnectionAtATimeNeedsNoWordOnItsProtocol(t *testing.T) {
	long.Test(t)
	listener := listen(t, "tcp", "127.0.0.1:0")
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if r, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
				fmt.Fprint(conn, "HTTP/1.0 200 OK\r\n\r\n", r.Host)
			}
			conn.Close()
		}
	}()
	p, link := local(home.Service{Port: 81, Target: listener.Addr().String()}), claim.BlockKey{1}.MainLink(claim.Network{})
	var visits sync.WaitGroup
	for range 6 {
		visits.Go(func() {
			if got := visit(t, p, Visitor{Link: link}, "GET / HTTP/1.1\r\nHost: "+link.Host()+"\r\n\r\n"); !strings.HasSuffix(got, link.Block.Host()) {
				t.Errorf("the visitor got %q", got)
			}
		})
	}
	visits.Wait()
}
