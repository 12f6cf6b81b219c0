package daemon

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/stream/sockets"
)

// awaitClose reports whether the other end of conn is closed, so that the system itself answers a write with a reset. It writes nothing.
func awaitClose(conn net.Conn) bool {
	for begun := time.Now(); time.Since(begun) < playWait; time.Sleep(time.Millisecond) {
		peer, _ := sockets.Find("tcp", conn.RemoteAddr().(*net.TCPAddr).AddrPort(), conn.LocalAddr().(*net.TCPAddr).AddrPort())
		if peer.Listens || peer.Inode == 0 {
			return true
		}
	}
	return false
}

// Node.js closes 5 s after its answer, even during an upload. A sender that hears of it only after its last write reports success.
func TestAnAcceptedUploadIsEndedByACloseButNotByAHalfClose(t *testing.T) {
	long.Test(t)
	owner, reader := pair(t, Options{})
	stored := make(chan string, 1)
	handle := func(conn net.Conn) {
		request, err := http.ReadRequest(bufio.NewReader(conn))
		if err != nil || request.URL.Path != "/" {
			_, _ = io.WriteString(conn, "HTTP/1.0 404 Not Found\r\n\r\n")
			return
		}
		_, _ = io.ReadFull(request.Body, make([]byte, len("first")))
		_, _ = io.WriteString(conn, emptyReply)
		if request.Method == http.MethodPost {
			_ = relay.CloseWrite(conn)
			stored <- drain(request.Body)
		}
		_ = conn.Close()
	}
	socket := filepath.Join(t.TempDir(), "s")
	listener, err := net.Listen("unix", socket)
	check(t, err)
	go relay.Accept(t.Context(), listener, func(_ context.Context, conn net.Conn) { handle(conn) })
	target := programAt(t, handle)
	services := []home.Service{{Port: 1, Target: target}, {Port: 2, Target: target, TellReader: home.ByHeader, ReaderField: readerField}, home.Service{Port: 3, Target: "unix:" + socket}.Lifting(home.LocalVisitors)}
	host := owner.hold(0, services...)
	for _, name := range []string{"SOCKS", "CONNECT", "the HTTP proxy", "a forward"} {
		for _, service := range services {
			begin := func(method string) end {
				conn, origin := waysIn(reader)[name](t, host, service.Port)
				t.Cleanup(func() { conn.Close() })
				e := end{Conn: conn, in: bufio.NewReader(conn), origin: origin}
				e.ask(method, inChunks)
				e.say(chunk("first"))
				if got := e.answer(); got != "202 "+whole("") {
					t.Fatalf("%s, port %d: the client saw %s", name, service.Port, got)
				}
				return e
			}
			halfClosed := begin(http.MethodPost)
			if !awaitClose(begin(http.MethodPut).Conn) {
				t.Fatalf("%s, port %d: the client may still write to a program that has closed", name, service.Port)
			}
			halfClosed.say(chunk("rest") + "0\r\n\r\n")
			if got := <-stored; got != whole("rest") {
				t.Errorf("%s, port %d: behind its half-close, the program saw %s", name, service.Port, got)
			}
		}
	}
}
