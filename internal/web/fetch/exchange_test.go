package fetch

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"

	"lanternwick.org/wick/internal/web/server"
)

// deaf is a client that takes no answer, and shows no other sign of a break.
type deaf struct{ net.Conn }

func (deaf) Write([]byte) (int, error) { return 0, errors.New("broken") }

// telling says whether it was reset or closed.
type telling struct {
	net.Conn
	reset chan bool
}

func (c telling) Abort()       { c.reset <- true }
func (c telling) Close() error { c.reset <- false; return nil }

func TestASiteIsResetIfItsAnswerCannotBeDelivered(t *testing.T) {
	client, visit := net.Pipe()
	program, conn := net.Pipe()
	defer client.Close()
	defer program.Close()
	site := telling{conn, make(chan bool, 4)}
	go server.ServeHTTP(t.Context(), deaf{visit}, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		Exchange{Target: "/", Header: http.Header{}, EditAnswer: func(*Answer) {}}.Run(w, r, site)
	}))
	_, _ = io.WriteString(client, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
	_, _ = http.ReadRequest(bufio.NewReader(program))
	_, _ = io.WriteString(program, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")
	if !<-site.reset {
		t.Error("the site saw an orderly end")
	}
}
