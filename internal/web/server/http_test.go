package server

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/stream/relay"
)

func TestAHeaderIsBoundedInFieldsAndABodyIsNot(t *testing.T) {
	client := serve(t, func(http.ResponseWriter, *http.Request) {})
	in, lines := bufio.NewReader(client), strings.Repeat("a:\r\n", 4*maxFields)
	usual := fmt.Sprintf("PUT / HTTP/1.1\r\nHost: a\r\n%sContent-Length: %d\r\n\r\n%s", strings.Repeat("a:\r\n", maxFields-10), len(lines), lines)
	for i, request := range []string{usual, usual, "GET / HTTP/1.1\r\n" + lines} {
		_, _ = io.WriteString(client, request)
		answer, err := http.ReadResponse(in, nil)
		if err != nil {
			t.Fatalf("request %d: %v", i, err)
		}
		if answer.Body.Close(); (answer.StatusCode == http.StatusOK) != (request == usual) {
			t.Errorf("request %d: %s", i, answer.Status)
		}
	}
}

func TestAbortedResponseWithoutALengthIsAReset(t *testing.T) {
	client := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "half a docu")
		w.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	})
	_, _ = io.WriteString(client, "GET / HTTP/1.0\r\n\r\n")
	if got, err := io.ReadAll(client); err == nil {
		t.Fatalf("%q looked complete", got)
	}
}

// serve returns a client's connection to a handler.
func serve(t *testing.T, handler http.HandlerFunc) net.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go relay.Accept(t.Context(), listener, func(ctx context.Context, conn net.Conn) { ServeHTTP(ctx, conn, handler) })
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	_ = client.SetDeadline(time.Now().Add(20 * time.Second))
	t.Cleanup(func() { client.Close() })
	return client
}
