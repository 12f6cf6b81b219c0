package daemon

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
)

func TestAnHTTPAnswerGetsFillerHoweverItEnds(t *testing.T) {
	owner, reader := pair(t, Options{})
	body := strings.Repeat("x", 33<<10)
	answers := [][]string{
		{fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n", len(body)), body},
		{"HTTP/1.1 200 OK\r\n", "Set-Cookie: a", fmt.Sprintf("=b\r\nContent-Length: %d\r\n\r", len(body)), "\n" + body},
		{"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n", fmt.Sprintf("%x\r\n%s\r\n", len(body), body), "0\r\n\r\n"},
		{"HTTP/1.0 200 OK\r\n\r\n", body},
	}
	host := owner.hold(0)
	listener, err := owner.Listen(t.Context(), "tcp", "library", 80)
	check(t, err)
	received := func() (n uint64) {
		reader.With(func(time.Duration, *node.Node) { n = reader.wire.received.bytes })
		return n
	}
	for i, pieces := range answers {
		near, err := reader.Dial(t.Context(), "tcp", host, 80)
		check(t, err)
		far, err := listener.Accept()
		check(t, err)
		before, want := received(), strings.Join(pieces, "")
		for _, piece := range pieces {
			_, err = io.WriteString(far, piece)
			check(t, err)
		}
		limit := int64(len(want))
		if i == len(answers)-1 {
			check(t, far.Close())
			limit++
		}
		got, err := io.ReadAll(io.LimitReader(near, limit))
		if took := received() - before; err != nil || string(got) != want || took < 64<<10 {
			t.Errorf("%q: %d bytes and %v have come in %d", pieces[0], len(got), err, took)
		}
		near.Abort()
		far.Abort()
	}
}
