package proxy

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/message"
)

func TestAnAnswerWithEndlessFieldsIsGivenUp(t *testing.T) {
	conn := send(t, startWith(t, func(conn net.Conn, in *bufio.Reader, _ *http.Request) {
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\n"+strings.Repeat("a:\r\n", 2000))
		_, _ = io.Copy(io.Discard, in)
	}), plainRequest)
	if status, _, _ := readResponse(t, bufio.NewReader(conn)); status != http.StatusBadGateway {
		t.Errorf("got %d", status)
	}
}

func TestAnErrorPageQuotesNoErrorOfTheSystem(t *testing.T) {
	conn := send(t, startWith(t, func(conn net.Conn, _ *bufio.Reader, _ *http.Request) { relay.Abort(conn) }), plainRequest)
	if status, _, body := readResponse(t, bufio.NewReader(conn)); status != http.StatusBadGateway || strings.Contains(body, "tcp") {
		t.Errorf("got %d %q", status, body)
	}
}

func TestAnAcceptedUploadThatTheSiteDropsResetsTheClient(t *testing.T) {
	conn := send(t, startWith(t, answering("HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n")),
		"PUT http://a.wick/ HTTP/1.1\r\nHost: a.wick\r\nContent-Length: 200000\r\n\r\n")
	if status, _, _ := readResponse(t, bufio.NewReader(conn)); status != http.StatusAccepted {
		t.Fatalf("got %d", status)
	}
	for range 2000 {
		if _, err := conn.Write(make([]byte, 100)); err != nil {
			return
		}
		time.Sleep(time.Millisecond)
	}
	t.Error("all of the upload was taken")
}

// To a client, a used connection that ends without a byte was stale, and it sends its request again.
func TestTheHeaderOfAnAnswerThatBreaksArrives(t *testing.T) {
	proxy := startWith(t, answering("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"))
	for range 20 {
		got, err := io.ReadAll(send(t, proxy, "POST http://a.wick/ HTTP/1.1\r\nHost: a.wick\r\nContent-Length: 0\r\n\r\n"))
		if !strings.HasPrefix(string(got), "HTTP/1.1 200 ") || err == nil {
			t.Fatalf("got %q, and then %v", got, err)
		}
	}
}

// pausing is a connection that stays in each Write until its Read has failed.
type pausing struct {
	net.Conn
	failed chan struct{}
	fail   func()
}

func (c pausing) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.fail()
	}
	return n, err
}

func (c pausing) Write(p []byte) (int, error) {
	defer func() { <-c.failed }()
	return c.Conn.Write(p)
}

func TestLastWordsRightBehindASwitchArrive(t *testing.T) {
	site, proxy := listen(t), listen(t)
	defer site.Close()
	background(t, func(ctx context.Context) {
		relay.Accept(ctx, proxy, func(ctx context.Context, conn net.Conn) {
			failed := make(chan struct{})
			open := func(context.Context, string, uint16) (control.Stream, error) { return dialSite(site) }
			proxyFor(open).serveClient(ctx, pausing{conn, failed, sync.OnceFunc(func() { close(failed) })})
		})
	})
	client := send(t, proxy.Addr().String(), upgradeRequest)
	visit, err := site.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer visit.Close()
	in := bufio.NewReader(visit)
	_, _ = http.ReadRequest(in)
	_, _ = io.WriteString(visit, switching)
	_, _ = client.Read(make([]byte, 1))
	_, _ = io.WriteString(client, "bye")
	relay.Abort(client)
	if got, err := io.ReadAll(in); string(got) != "bye" || err == nil {
		t.Errorf("the site got %q, and then %v", got, err)
	}
}

// acceptEarly returns a connection whose upload has been accepted with so much of a header, and still lacks four bytes.
func acceptEarly(t *testing.T, head string) (conn net.Conn, in *bufio.Reader, header http.Header, closes bool) {
	conn = send(t, startWith(t, func(conn net.Conn, _ *bufio.Reader, r *http.Request) {
		_, _ = io.WriteString(conn, "HTTP/1.1 "+head+"\r\nContent-Length: 0\r\n\r\n")
		_, _ = io.Copy(io.Discard, r.Body)
	}), "PUT http://a.wick/ HTTP/1.1\r\nHost: a.wick\r\nContent-Length: 4\r\n\r\n")
	in = bufio.NewReader(conn)
	response, err := http.ReadResponse(in, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return conn, in, response.Header, response.Close
}

// RFC 9112, 2.2.
func TestEmptyLinesBetweenRequestsAreSkipped(t *testing.T) {
	conn, in, _, _ := acceptEarly(t, "200 OK")
	_, _ = io.WriteString(conn, "body\r\n"+plainRequest)
	if status, _, body := readResponse(t, in); status != http.StatusOK {
		t.Errorf("got %d %q", status, body)
	}
}

// Told of a close, curl stops its upload. On a connection that stays open, wget takes the answer's length from Content-Range.
func TestAnAcceptedUploadKeepsItsConnectionAndGetsNoSecondLength(t *testing.T) {
	for _, status := range []string{"200 OK", "202 Accepted", "206 Partial Content"} {
		if _, _, header, closes := acceptEarly(t, status+"\r\nContent-Range: bytes 0-0/1"); closes || header["Content-Range"] != nil {
			t.Errorf("%s: closes is %v, with %v", status, closes, header)
		}
	}
}

// A client that takes an answer for shorter than it is would read the rest as the next site's.
func TestNoRequestFollowsASitesAnswerOnItsConnection(t *testing.T) {
	const next = "POST http://b.wick/ HTTP/1.1\r\nHost: b.wick\r\nContent-Length: 1\r\n\r\nb"
	for _, answer := range []string{
		"200 OK\r\nContent-Range: bytes 0-0/1\r\nContent-Length: 2\r\n\r\nab", "200 OK\r\nConnection: keep-alive\r\nContent-Length: 2\r\n\r\nab",
		"404 Not Found\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", "200 OK\r\n\r\nab", "304 Not Modified\r\n\r\n",
	} {
		proxy := startWith(t, func(conn net.Conn, _ *bufio.Reader, r *http.Request) {
			if r.Host != "a.wick" {
				t.Errorf("%q: a request that its client will send again has reached %s", answer, r.Host)
			}
			_, _ = io.Copy(io.Discard, r.Body) // or it would be an upload that is accepted early
			_, _ = io.WriteString(conn, "HTTP/1.1 "+answer)
		})
		for _, first := range []string{"GET http://a.wick/ HTTP/1.1\r\nHost: a.wick\r\n\r\n", strings.ReplaceAll(next, "b.wick", "a.wick")} {
			got, err := io.ReadAll(send(t, proxy, first+next))
			if text := string(got); err != nil || !strings.Contains(text, "\r\nConnection: close\r\n") || strings.Count(text, "HTTP/1.1 ") != 1 {
				t.Fatalf("%q became %q, %v", answer, got, err)
			}
		}
	}
}

// Only a client that still waits to be asked may leave its body out. Told of a close, any other stops an upload that the site has accepted.
func TestAnAcceptedUploadWithExpectIsToldOfACloseOnlyIfItMayStayAway(t *testing.T) {
	const request = "PUT http://a.wick/ HTTP/1.1\r\nHost: a.wick\r\nExpect: 100-continue\r\nContent-Length: 4\r\n\r\n"
	for _, c := range []struct {
		sent, interim string
		closes        bool // the site says so, and the client must hear it
	}{{"", "", true}, {"", "103 Early Hints", true}, {"", "", false}, {"", "103 Early Hints", false}, {"", "100 Continue", false}, {"b", "", false}} {
		in := bufio.NewReader(send(t, startWith(t, func(conn net.Conn, _ *bufio.Reader, r *http.Request) {
			if c.interim != "" {
				_, _ = io.WriteString(conn, "HTTP/1.1 "+c.interim+"\r\n\r\n")
			}
			_, _ = io.CopyN(io.Discard, r.Body, int64(len(c.sent)))
			_, _ = io.WriteString(conn, "HTTP/1.1 202 Accepted\r\n")
			if c.closes || r.Close {
				_, _ = io.WriteString(conn, "Connection: close\r\n")
			}
			_, _ = io.WriteString(conn, "Content-Length: 0\r\n\r\n")
			_, _ = io.Copy(io.Discard, r.Body)
		}), request+c.sent))
		if c.sent == "" && !c.closes {
			if asked, _, _ := readResponse(t, in); asked != http.StatusContinue {
				t.Fatalf("%+v: the client is not asked for its body, but gets %d", c, asked)
			}
		}
		response, err := http.ReadResponse(in, nil)
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.StatusCode != http.StatusAccepted || response.Close != c.closes {
			t.Errorf("%+v: got %+v", c, response)
		}
	}
}

// A chunked request ends its connection, but neither the answer nor a half-close may say so while it is being sent.
func TestAnAcceptedUploadInChunksEndsItsConnectionOnlyOnceItIsWhole(t *testing.T) {
	got := make(chan string, 1)
	conn := send(t, startWith(t, func(conn net.Conn, _ *bufio.Reader, r *http.Request) {
		_, _ = io.WriteString(conn, "HTTP/1.1 202 Accepted\r\nContent-Range: bytes 0-0/1\r\nContent-Length: 0\r\n\r\n")
		body, _ := io.ReadAll(r.Body)
		got <- string(body)
	}), "PUT http://a.wick/ HTTP/1.1\r\nHost: a.wick\r\nTransfer-Encoding: chunked\r\n\r\n")
	_ = conn.SetReadDeadline(time.Now().Add(time.Second))
	answer, err := io.ReadAll(conn)
	if !errors.Is(err, os.ErrDeadlineExceeded) || strings.Contains(string(answer), "close") || strings.Contains(string(answer), "Range") {
		t.Fatalf("got %q, %v", answer, err)
	}
	_ = conn.SetReadDeadline(time.Now().Add(10 * time.Second))
	_, _ = io.WriteString(conn, "4\r\nbody\r\n0\r\n\r\n"+plainRequest)
	if rest, err := io.ReadAll(conn); err != nil || strings.Count(string(answer)+string(rest), "HTTP/1.1 ") != 1 || <-got != "body" {
		t.Errorf("%q was followed by %q, %v", answer, rest, err)
	}
}

// keptOf returns what a site has of an upload that it answers first, if it reads on only when told, or not told, of a close.
func keptOf(t *testing.T, body string, needsClose bool) string {
	kept := make(chan string, 1)
	send(t, startWith(t, func(conn net.Conn, in *bufio.Reader, r *http.Request) {
		_, _ = io.WriteString(conn, "HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n")
		var got []byte
		if r.Close == needsClose {
			got, _ = io.ReadAll(r.Body)
			_, _ = io.Copy(io.Discard, in) // the proxy must end the connection itself
		}
		kept <- string(got)
	}), "PUT http://a.wick/ HTTP/1.1\r\nHost: a.wick\r\n"+body)
	return <-kept
}

// Node.js drops what it has not read of a request that says close, as soon as it has answered.
func TestAnUploadIsNotSaidToBeTheLastOnItsConnection(t *testing.T) {
	if got := keptOf(t, "Content-Length: 4\r\n\r\nbody", false); got != "body" {
		t.Errorf("the site has %q", got)
	}
}

const bodyInChunks = "Transfer-Encoding: chunked\r\n\r\n4\r\nbody\r\n0\r\n\r\n"

func TestASiteThatHeedsACloseKeepsAnUploadInChunks(t *testing.T) {
	if got := keptOf(t, bodyInChunks, false); got != "body" {
		t.Errorf("the site has %q", got)
	}
}

// RFC 9110, 7.7.
func TestAnAddressReachesTheSiteAsItWasSent(t *testing.T) {
	site, proxy := listen(t), listen(t)
	background(t, func(ctx context.Context) {
		relay.Accept(ctx, site, func(_ context.Context, conn net.Conn) {
			if part, err := message.Requests(bufio.NewReader(conn)).Next(nil); err == nil {
				_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n"+part.Head.Target+" "+part.Head.Get("Referer"))
			}
		})
	})
	background(t, func(ctx context.Context) {
		proxyFor(func(context.Context, string, uint16) (control.Stream, error) { return dialSite(site) }).Serve(ctx, proxy)
	})
	for _, path := range []string{"/search?", "/wiki/100%_cotton", "/a;b%2Fc", "/%", "/%25%2%zz%41?%", "/a|b^", "/" + strings.Repeat("%", 5000)} {
		for _, before := range []string{"", "GET / HTTP/1.1\r\nHost: a.wick\r\n\r\n"} {
			conn := send(t, proxy.Addr().String(), before)
			in := bufio.NewReader(conn)
			if before != "" {
				readResponse(t, in)
			}
			_, _ = io.WriteString(conn, "GET http://a.wick"+path)
			_, _ = io.WriteString(conn, " HTTP/1.1\r\nHost: a.wick\r\nReferer: http://a.wick"+path+"\r\n\r\n")
			if status, _, got := readResponse(t, in); got != path+" http://a.wick"+path {
				t.Errorf("%.40s became %d %.90q", path, status, got)
			}
		}
	}
}
