package browser

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/message"
)

func TestAFailureTellsAPageNoAddress(t *testing.T) {
	listener, router, err := listen()
	must(t, err)
	go relay.Accept(t.Context(), listener, func(_ context.Context, conn net.Conn) {
		_, _ = conn.Read(make([]byte, 1))
		relay.Abort(conn)
	})
	g, err := openGate(router, false)
	must(t, err)
	defer g.close()
	for _, request := range []string{"POST http://" + other + "/ HTTP/1.1", "GET http://" + other + "/ HTTP/1.1\r\nUpgrade-Insecure-Requests: 1", "GET http://diary.wick/ HTTP/1.1\r\nUpgrade-Insecure-Requests: 1"} {
		if status, _, body := ask(t, g.address, request+"\r\nHost: x"); status != http.StatusBadGateway || strings.ContainsAny(body, "0123456789") {
			t.Errorf("got %d %q", status, body)
		}
	}
}

// Firefox forgives a compressed body that is short, if it ends in good order.
func TestTheGatePassesABreakOnAsAReset(t *testing.T) {
	listener, router, err := listen()
	must(t, err)
	go relay.Accept(t.Context(), listener, func(_ context.Context, conn net.Conn) {
		_, _ = http.ReadRequest(bufio.NewReader(conn))
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nhalf")
		relay.Break(conn)
	})
	g, err := openGate(router, false)
	must(t, err)
	defer g.close()
	conn, err := net.Dial("tcp", g.address.String())
	must(t, err)
	defer conn.Close()
	_, _ = io.WriteString(conn, "GET http://"+other+"/ HTTP/1.1\r\nHost: x\r\n\r\n")
	if got, err := io.ReadAll(conn); err == nil {
		t.Errorf("%q ended in good order", got)
	}
}

// expectNoAnswer demands that an answer begins, and breaks before its head is whole.
func expectNoAnswer(t *testing.T, g *gate, line string) {
	t.Helper()
	conn, err := net.Dial("tcp", g.address.String())
	must(t, err)
	defer conn.Close()
	_, _ = io.WriteString(conn, line+"\r\nHost: x\r\n\r\n")
	if got, err := io.ReadAll(conn); err == nil || string(got) != "HTTP/1.1 502 Bad Gateway\r\n" {
		t.Errorf("%s got %q, and then %v", line, got, err)
	}
}

// Firefox saves any answer to a download that it retries.
func TestNoPageOfWicksOwnPassesForASitesFile(t *testing.T) {
	g := gateTo(t, "", func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/broken":
			panic(http.ErrAbortHandler)
		case "/holder":
			message.Excuse(w, "not just now", http.StatusServiceUnavailable)
		default:
			http.Error(w, "its own", http.StatusServiceUnavailable)
		}
	})
	listener, nowhere, err := listen()
	must(t, err)
	alone, err := openGate(nowhere, false)
	must(t, errors.Join(err, listener.Close()))
	defer alone.close()
	for address, g := range map[string]*gate{other + "/broken": g, other + "/holder": g, "example.invalid/": g, "dairy.wick/": g, other + "/": alone} {
		expectNoAnswer(t, g, "GET http://"+address+" HTTP/1.1")
		if status, _, page := ask(t, g.address, "GET http://"+address+" HTTP/1.1\r\nHost: x\r\nUpgrade-Insecure-Requests: 1"); status < 400 || page == "" {
			t.Errorf("a window at %s shows %d %q", address, status, page)
		}
	}
	if status, _, body := ask(t, g.address, "GET http://"+other+"/ HTTP/1.1\r\nHost: x"); status != http.StatusServiceUnavailable || body != "its own\n" {
		t.Errorf("a site's own failure became %d %q", status, body)
	}
}
