package proxy

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/server"
)

// startWith runs a proxy for a mesh in which one site has every name.
func startWith(t *testing.T, site func(conn net.Conn, in *bufio.Reader, r *http.Request)) string {
	listener, port := listen(t), listen(t)
	background(t, func(ctx context.Context) {
		relay.Accept(ctx, port, func(_ context.Context, conn net.Conn) {
			in := bufio.NewReader(conn)
			if r, err := http.ReadRequest(in); err == nil {
				site(conn, in, r)
			}
		})
	})
	background(t, func(ctx context.Context) {
		proxyFor(func(context.Context, string, uint16) (control.Stream, error) { return dialSite(port) }).Serve(ctx, listener)
	})
	return listener.Addr().String()
}

func answering(text string) func(net.Conn, *bufio.Reader, *http.Request) {
	return func(conn net.Conn, _ *bufio.Reader, _ *http.Request) { _, _ = io.WriteString(conn, text) }
}

const (
	plainRequest   = "GET http://a.wick/ HTTP/1.1\r\nHost: a.wick\r\nConnection: close\r\n\r\n"
	expectRequest  = "GET http://a.wick/ HTTP/1.1\r\nHost: a.wick\r\nConnection: close\r\nExpect: 100-continue\r\n\r\n"
	upgradeRequest = "GET http://a.wick/ HTTP/1.1\r\nHost: a.wick\r\nConnection: Upgrade\r\nUpgrade: websocket, IRC/6.9\r\n\r\n"
	switching      = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: irc/6.9\r\n\r\n"
)

var answers = []struct{ rule, request, answer, want, unwanted string }{
	{"RFC 9112, 5.1", plainRequest, "HTTP/1.1 200 OK\r\nlocation : /a\r\n\r\n", "\r\nLocation: /a\r\n", ""},
	{"RFC 9112, 5.1", plainRequest, "HTTP/1.1 200 OK\r\nTransfer-Encoding : chunked\r\n\r\n1\r\na\r\n0\r\n\r\n", "\r\n\r\n1\r\na\r\n0\r\n\r\n", " :"},
	{"RFC 9112, 6.1", plainRequest, "HTTP/1.1 200 OK\r\nTransfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n", "Transfer-Encoding: gzip, chunked\r\n", ""},
	{"RFC 9110, 7.6.1", plainRequest, "HTTP/1.1 204 OK\r\nConnection: close, X-Hop\r\nX-Hop: 1\r\n\r\n", "wick\r\n\r\n", "X-Hop"},
	{"RFC 9112, 6.3", plainRequest, "HTTP/1.1 200 OK\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nab", " 502 ", ""},
	{"RFC 9110, 15", plainRequest, "HTTP/1.1 099 Odd\r\n\r\n", " 502 ", ""},
	{"RFC 9110, 7.6.1", expectRequest, "HTTP/1.1 100 Continue\r\nConnection: X-Hop\r\nX-Hop: 1\r\nLink: </a>\r\n\r\nHTTP/1.1 204 OK\r\n\r\n", "Link: </a>", "X-Hop"},
	{"RFC 9110, 7.6.3", expectRequest, "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 204 OK\r\n\r\n", "Continue\r\nVia: 1.1 wick\r\n", ""},
	{"RFC 9110, 8.6", expectRequest, "HTTP/1.1 100 Continue\r\nContent-Length: 7\r\n\r\nHTTP/1.1 204 OK\r\nContent-Length: 7\r\nX-Last: 1\r\n\r\n", "X-Last", "Content-Length"},
	{"RFC 9110, 7.7", plainRequest, "HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\n<html>", "<html>", "Content-Type"},
	{"RFC 9110, 7.8", upgradeRequest, switching + "hello", "Upgrade: irc/6.9\r\nVia: 1.1 wick\r\n\r\nhello", ""},
	{"RFC 9110, 7.8", plainRequest, switching + "hello", " 502 ", "hello"},
}

func TestAnswersReachTheClientAsTheyMust(t *testing.T) {
	for _, c := range answers {
		conn := send(t, startWith(t, answering(c.answer)), c.request)
		var got []byte
		for buffer := make([]byte, 4096); !bytes.Contains(got, []byte(c.want)); {
			n, err := conn.Read(buffer)
			if got = append(got, buffer[:n]...); err != nil {
				break
			}
		}
		if !bytes.Contains(got, []byte(c.want)) || c.unwanted != "" && bytes.Contains(got, []byte(c.unwanted)) {
			t.Errorf("%s: %q became %q", c.rule, c.answer, got)
		}
	}
}

// RFC 9110, 7.5: an answer may begin before the request has ended.
func TestUploadGoesOnAfterTheAnswerHasBegun(t *testing.T) {
	conn := send(t, startWith(t, func(conn net.Conn, _ *bufio.Reader, r *http.Request) {
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\ngot ")
		_, _ = io.Copy(conn, r.Body)
	}), "POST http://a.wick/ HTTP/1.1\r\nHost: a.wick\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nfirs\r\n")
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	_, _ = io.WriteString(conn, "6\r\nt, end\r\n0\r\n\r\n")
	if got, err := io.ReadAll(response.Body); string(got) != "got first, end" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}

// RFC 9112, 9.3: the rest of a body that nobody wanted must not pass for the next request.
func TestUnreadUploadEndsTheConnection(t *testing.T) {
	conn := send(t, startWith(t, answering("HTTP/1.1 413 Too Large\r\nContent-Length: 0\r\n\r\n")),
		"POST http://a.wick/ HTTP/1.1\r\nHost: a.wick\r\nContent-Length: 1000\r\n\r\nfirst")
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusRequestEntityTooLarge || !response.Close {
		t.Errorf("got %+v", response)
	}
}

func TestUpgradedStreamKeepsEarlyBytesAndBreaks(t *testing.T) {
	seen := make(chan struct{})
	conn := send(t, startWith(t, func(conn net.Conn, in *bufio.Reader, _ *http.Request) {
		_, _ = io.WriteString(conn, switching)
		line, _ := in.ReadString('\n')
		_, _ = io.WriteString(conn, line)
		<-seen
		relay.Abort(conn)
	}), upgradeRequest+"early\n")
	in := bufio.NewReader(conn)
	status, _, _ := readResponse(t, in)
	line, _ := in.ReadString('\n')
	close(seen)
	if rest, err := io.ReadAll(in); status != http.StatusSwitchingProtocols || line != "early\n" || err == nil {
		t.Errorf("got %d and %q, then %q and %v", status, line, rest, err)
	}
}

// A client that has switched to HTTP/2 or TLS goes on as with its proxy, and would send this site its requests for all others.
func TestNoSiteTakesOverAClientsConnectionToTheProxy(t *testing.T) {
	for offer, switches := range map[string]bool{"h2c": false, "H2C-14": false, "h2": false, "HTTP/2.0": false, "TLS/1.2": false, "SPDY/3.1": false, "websocket": true, "h2c, websocket": true} {
		proxy := startWith(t, func(conn net.Conn, _ *bufio.Reader, r *http.Request) {
			chosen := cmp.Or(r.Header.Get("Upgrade"), offer) // even if no offer has come
			_, _ = io.WriteString(conn, strings.Replace(switching, "irc/6.9", chosen, 1))
		})
		status, header, _ := readResponse(t, bufio.NewReader(send(t, proxy, strings.Replace(upgradeRequest, "websocket, IRC/6.9", offer, 1))))
		if (status == http.StatusSwitchingProtocols) != switches || switches && header.Get("Upgrade") != "websocket" {
			t.Errorf("an offer of %s gives %d and %v", offer, status, header)
		}
	}
}

// Browsers read no body after a 205, so one would pass for the next answer on that connection, which may be another site's.
func TestAnAnswerThatHasNoBodyBringsNoBytesForTheNext(t *testing.T) {
	const forged = "HTTP/1.1 200 OK\r\n\r\nforged"
	for _, status := range []string{"204", "205", "304"} {
		for _, rest := range []string{"Content-Length: 25\r\n\r\n" + forged, "Transfer-Encoding: chunked\r\n\r\n19\r\n" + forged + "\r\n0\r\n\r\n", "\r\n" + forged} {
			got, err := io.ReadAll(send(t, startWith(t, answering("HTTP/1.1 "+status+" OK\r\n"+rest)), plainRequest))
			head, body, _ := strings.Cut(string(got), "\r\n\r\n")
			if err != nil || body != "" || !strings.HasPrefix(head, "HTTP/1.1 "+status) || status == "205" && !strings.Contains(head, "Content-Length: 0\r") {
				t.Errorf("%s with %q became %q, %v", status, rest, got, err)
			}
		}
	}
}

// Python takes a 103 for the final answer, and would take the final one for that to its next request, which may be for another site.
func TestAClientGetsNoInterimAnswerThatItHasNotAskedFor(t *testing.T) {
	proxy := startWith(t, answering("HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 199 Odd\r\n\r\nHTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 204 OK\r\n\r\n"))
	for request, want := range map[string]string{plainRequest: "204", expectRequest: "100 204"} {
		got, err := io.ReadAll(send(t, proxy, request))
		var statuses []string
		for _, answer := range strings.Split(string(got), "HTTP/1.1 ")[1:] {
			statuses = append(statuses, answer[:3])
		}
		if strings.Join(statuses, " ") != want || err != nil {
			t.Errorf("%q gets %q, %v", request, got, err)
		}
	}
}

// scriptedSite is a stream that brings fixed bytes.
type scriptedSite struct{ script }

func (scriptedSite) CloseWrite() error { return nil }
func (s scriptedSite) Abort()          { _ = s.Close() }

// Any member can run a site, so its answers are as untrusted as a stranger's datagrams.
func FuzzSite(f *testing.F) {
	for _, c := range answers {
		f.Add(c.request == upgradeRequest, c.answer)
	}
	f.Fuzz(func(t *testing.T, upgrade bool, answer string) {
		request := plainRequest
		if upgrade {
			request = upgradeRequest
		}
		web := proxyFor(func(context.Context, string, uint16) (control.Stream, error) {
			conn, _ := net.Pipe()
			return scriptedSite{script{conn, strings.NewReader(answer)}}, nil
		})
		ours, theirs := net.Pipe()
		go func() {
			defer ours.Close()
			_, _ = io.WriteString(ours, request)
			// The connection stays open after a whole answer, and a switch leaves it to us.
			if response, err := http.ReadResponse(bufio.NewReader(ours), nil); err == nil {
				_, _ = io.Copy(io.Discard, response.Body)
				response.Body.Close()
			}
		}()
		server.ServeHTTP(t.Context(), theirs, reportPanics(t, web, http.ErrAbortHandler))
	})
}
