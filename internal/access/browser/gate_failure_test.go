package browser

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/relay"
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
	for _, request := range []string{"GET http://" + other + "/ HTTP/1.1", "GET http://diary.wick/ HTTP/1.1\r\nUpgrade-Insecure-Requests: 1"} {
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
