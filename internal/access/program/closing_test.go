package program

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/member/home"
)

// saysClose reports whether a request reaches a program that is told its reader as the last on its connection.
func saysClose(t *testing.T, request string) bool {
	said := make(chan bool, 1)
	p := New(home.Service{TellReader: home.ByHeader, Target: webServer(t, "tcp", "127.0.0.1:0", func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/asked" {
			said <- r.Close
		}
	}).String()})
	visit(t, p, Visitor{}, request)
	return <-said
}

const (
	lastGet    = "GET /asked HTTP/1.1\r\nHost: a\r\nConnection: close\r\n"
	lastUpload = "PUT /asked HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: 4\r\n\r\nnote"
)

// Jetty gives no chunks to a request that says close, and its death then looks like the answer's end.
func TestARequestWithoutABodySaysNothingOfAClose(t *testing.T) {
	if saysClose(t, lastGet+"\r\n") {
		t.Error("the program may leave its answer unframed")
	}
}

func TestNoBodyCanPassForARequestWithAnotherReader(t *testing.T) {
	for _, request := range []string{lastUpload, lastGet + "Content-Length: 1\r\n\r\nG", lastGet + "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n"} {
		if !saysClose(t, request) {
			t.Errorf("a program that ignores the body of %q may read on", request)
		}
	}
}

func TestAProgramThatIsToldItsReaderMayAnswerBeforeItReads(t *testing.T) {
	var breach error
	if saysClose(t, lastUpload) {
		breach = errors.New("the upload says close, so Node.js drops it once it has answered")
	}
	knownbug.Expect(t, "reader-header-closes-behind-an-upload", breach)
}

func TestALateFirstRequestReachesAProgramThatEndsIdleConnections(t *testing.T) {
	listener := listen(t, "tcp", "127.0.0.1:0")
	p := New(home.Service{TellReader: home.ByHeader, Target: listener.Addr().String(), Insist: true})
	visitor, err := begin(t, p, Visitor{})
	check(t, err)
	idle, err := listener.Accept()
	check(t, errors.Join(err, idle.Close()))
	go func() { _ = http.Serve(listener, http.NotFoundHandler()) }()
	_, err = io.WriteString(visitor, lastGet+"\r\n")
	check(t, err)
	var breach error
	if got, _ := io.ReadAll(visitor); !strings.HasPrefix(string(got), "HTTP/1.1 404") {
		breach = fmt.Errorf("the program is up, and the visitor gets %.30q", got)
	}
	knownbug.Expect(t, "reader-header-502-on-idle-connection", breach)
}
