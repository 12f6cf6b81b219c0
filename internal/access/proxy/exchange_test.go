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
	"lanternwick.org/wick/internal/access/relay"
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

// RFC 9112, 2.2.
func TestEmptyLinesBetweenRequestsAreSkipped(t *testing.T) {
	const request = "GET http://mirror.wick/ HTTP/1.1\r\nHost: x\r\n\r\n"
	in := bufio.NewReader(send(t, start(t), request+"\r\n"+request))
	for range 2 {
		if status, _, body := readResponse(t, in); status != http.StatusOK {
			t.Errorf("got %d %q", status, body)
		}
	}
}
