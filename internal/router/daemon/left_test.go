package daemon

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/memnet"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/stream/relay"
)

func TestOnlyAPageThatNobodyWaitsForIsGivenUp(t *testing.T) {
	long.Test(t)
	const page, upload = "GET /x HTTP/1.1\r\n\r\n", "PUT /x HTTP/1.1\r\nContent-Length: 1\r\n\r\nx"
	closes, halfCloses := func(c net.Conn) { _ = c.Close() }, func(c net.Conn) { _ = relay.CloseWrite(c) }
	for i, c := range []struct {
		sent    string
		end     func(net.Conn)
		arrives bool
	}{{page, closes, false}, {page, relay.Break, false}, {page, halfCloses, true}, {upload, closes, true}, {"a note /x\n", closes, true}} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				owner, reader := pair(t, Options{})
				arrived := make(chan struct{}, 1)
				host := owner.hold(0, home.Service{Port: 9, Target: programAt(t, func(conn net.Conn) {
					if got, _ := io.ReadAll(conn); strings.Contains(string(got), "/x") {
						arrived <- struct{}{}
					}
				})})
				stream, err := reader.Open(t.Context(), host, 9)
				check(t, err)
				owner.sockets.(*memnet.Process).CutOff(true)
				_, _ = io.WriteString(stream, c.sent)
				c.end(stream)
				time.Sleep(10 * time.Second)
				owner.sockets.(*memnet.Process).CutOff(false)
				time.Sleep(time.Minute)
				if c.arrives != (len(arrived) > 0) {
					t.Errorf("%q has arrived %d times", c.sent, len(arrived))
				}
				stream.Abort()
			})
		})
	}
}
