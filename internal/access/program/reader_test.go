package program

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"lanternwick.org/wick/internal/member/home"
)

func TestAVisitorCannotSwitchToHeadersOfItsOwn(t *testing.T) {
	p := New(home.Service{TellReader: home.ByHeader, Target: webServer(t, "tcp", "127.0.0.1:0", func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, "asked for <"+r.Header.Get("Upgrade")+">")
	}).String()})
	const upgrade = "GET / HTTP/1.1\r\nHost: a\r\nConnection: close, Upgrade\r\nUpgrade: "
	for request, want := range map[string]string{
		upgrade + "h2c\r\n\r\n":                               "<>",
		upgrade + "TLS/1.2, HTTP/1.1\r\n\r\n":                 "<>",
		upgrade + "h2c, WebSocket\r\nUpgrade: h2\r\n\r\n":     "<WebSocket>",
		upgrade + "websocket\r\nContent-Length: 3\r\n\r\nGET": "<>",
		"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n":                    " 501 ",
		"CONNECT a:80 HTTP/1.1\r\nHost: a\r\n\r\n":            " 501 ",
	} {
		if got := visit(t, p, Visitor{}, request); !strings.Contains(got, want) {
			t.Errorf("%q got %q", request, got)
		}
	}
}

// Go's own client repeats such a request when a used connection closes without an answer.
func TestAPostReachesTheProgramAtMostOnce(t *testing.T) {
	var posts atomic.Int64
	conn, err := begin(t, New(home.Service{TellReader: home.ByHeader, Target: webServer(t, "tcp", "127.0.0.1:0", func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			posts.Add(1)
			panic(http.ErrAbortHandler)
		}
	}).String()}), Visitor{})
	check(t, err)
	in := bufio.NewReader(conn)
	for _, c := range []struct {
		method string
		status int
	}{{http.MethodGet, http.StatusOK}, {http.MethodPost, http.StatusBadGateway}} {
		_, _ = io.WriteString(conn, c.method+" / HTTP/1.1\r\nHost: a\r\nIdempotency-Key: 1\r\n\r\n")
		answer, err := http.ReadResponse(in, nil)
		check(t, err)
		if answer.Body.Close(); answer.StatusCode != c.status {
			t.Errorf("%s: %s", c.method, answer.Status)
		}
	}
	if posts.Load() != 1 {
		t.Errorf("the POST arrived %d times", posts.Load())
	}
}
