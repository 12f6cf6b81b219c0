package server

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

type visitorAway struct {
	net.Conn
	until time.Time
}

func (v visitorAway) OutOfTouch() bool { return time.Now().Before(v.until) }

func TestTheWaitForARequestOutlastsAnOutage(t *testing.T) {
	handler := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	for _, c := range []struct {
		before       int // requests
		outage, wait time.Duration
		answered     bool
	}{
		{0, 200 * time.Second, 200 * time.Second, true}, {1, 200 * time.Second, 200 * time.Second, true},
		{0, 0, time.Minute, false}, {1, 0, 3 * time.Minute, false}, {0, time.Hour, 5 * time.Minute, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, visit := net.Pipe()
			defer client.Close()
			go ServeVisitor(visitorAway{visit, time.Now().Add(c.outage)}, handler)
			ask := func() bool {
				_, _ = io.WriteString(client, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
				answer, err := http.ReadResponse(bufio.NewReader(client), nil)
				return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
			}
			for range c.before {
				ask()
			}
			if time.Sleep(c.wait); ask() != c.answered {
				t.Errorf("%+v: it went the other way", c)
			}
		})
	}
}
