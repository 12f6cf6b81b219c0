package daemon

import (
	"bufio"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/member/home"
)

func TestCredentialsNeverTravelAsEarlyData(t *testing.T) {
	const start = "GET / HTTP/1.1\r\nHost: a\r\n"
	for _, request := range []string{
		start + "\r\n",
		"HEAD / HTTP/1.0\n\n",
		"GET http://a.wick/ HTTP/1.1\r\n\r\n",
		start + "user-agent: Mozilla/5.0\r\nAccept: */*\r\nAccept-Encoding: gzip\r\nSec-Fetch-Mode: navigate\r\n" +
			"sec-ch-ua-mobile: ?0\r\nReferer: http://a/\r\nIf-None-Match: \"7\"\r\nConnection: keep-alive\r\n\r\n",
	} {
		if got := earlyPart([]byte(request)); string(got) != request {
			t.Errorf("of %q, only %q is early", request, got)
		}
	}
	for _, request := range []string{
		"SSH-2.0-OpenSSH_9.2\r\n",
		"GET /?token=1 HTTP/1.1\r\nHost: a\r\n\r\n",
		"GET http://a.wick?token=1 HTTP/1.1\r\n\r\n",
		start + "referer: http://a/?token=1\r\n\r\n",
		start + "Cookie: s=1\r\n\r\n",
		start + "cOOKIE: s=1\r\nAccept: */*\r\n\r\n",
		start + "Authorization: Basic YTpi\r\n\r\n",
		start + "Proxy-Authorization: Basic YTpi\r\n\r\n",
		start + "X-Api-Key: 1\r\n\r\n",
		start + "Sec-WebSocket-Protocol: bearer, 1\r\n\r\n",
		start + "Cookie: cut off before its end",
		start + "Accept: */*\r\n Cookie: folded\r\n\r\n",
		start + "Accept: */*\rCookie: s=1\r\n\r\n",
		"GET / HTTP/1.0\nCookie : s=1\n\n",
		"GET http://anna:secret@a.wick/ HTTP/1.1\r\n\r\n",
	} {
		if got := earlyPart([]byte(request)); len(got) > 0 {
			t.Errorf("of %q, %q is early", request, got)
		}
	}
}

func TestNoPathIsEarlyData(t *testing.T) {
	site := "http://" + strings.Repeat("a2", 31) + "a.wick"
	for path, early := range map[string]bool{
		"/": true, "/invite/seven-lamps-on-the-quay": false, "/a": false, "//": false, "/?a": false, "/#a": false, "/ a": false, "/reset/4f9c2e71d0": false,
	} {
		for _, request := range []string{
			"GET " + path + " HTTP/1.1\r\n\r\n", "HEAD " + site + path + " HTTP/1.1\r\n\r\n", "GET / HTTP/1.1\r\nreferer: " + site + path + "\r\n\r\n",
		} {
			if got := len(earlyPart([]byte(request))) > 0; got != early {
				t.Errorf("%q is early: %v", request, got)
			}
		}
	}
}

// The reader stands still once its hello has left, so the holder has no more than a recording would give it.
func TestAHelloAloneReachesNoProgram(t *testing.T) {
	const request = "GET / HTTP/1.0\r\n\r\n"
	var paused atomic.Pointer[router]
	early := make(chan bool, 1)
	owner, reader := pair(t, Options{Configure: func(config *node.Config) {
		accept := config.Accept
		config.Accept = func(s *session.Stream) {
			if s.EarlyStamp() != 0 {
				paused.Load().mu.Lock()
			}
			early <- s.EarlyStamp() != 0
			accept(s)
		}
	}})
	paused.Store(reader)
	requests := make(chan string, 1)
	host := owner.hold(0, home.Service{Port: 80, Target: programAt(t, func(conn net.Conn) {
		line, _ := bufio.NewReader(conn).ReadString('\n')
		requests <- line
	})})
	eventually(t, "early data, a few seconds after the start", func() bool {
		time.Sleep(200 * time.Millisecond)
		conn, err := reader.open(t.Context(), host, 80)
		check(t, err)
		defer conn.Abort()
		_, err = io.WriteString(conn, request)
		check(t, err)
		wasEarly := <-early
		if wasEarly {
			time.Sleep(500 * time.Millisecond)
			if len(requests) > 0 {
				t.Error("the program has a request that only a hello has brought")
			}
			reader.mu.Unlock()
		}
		if got := <-requests; got != "GET / HTTP/1.0\r\n" {
			t.Errorf("the program got %q", got)
		}
		return wasEarly
	})
}
