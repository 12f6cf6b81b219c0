package daemon

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
)

func TestAnHTTPAnswerGetsFillerHoweverItEnds(t *testing.T) {
	long.Test(t)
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
	for i, pieces := range answers {
		near, err := reader.Dial(t.Context(), "tcp", host, 80)
		check(t, err)
		far, err := listener.Accept()
		check(t, err)
		before, want := reader.bytesReceived(), strings.Join(pieces, "")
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
		if took := reader.bytesReceived() - before; err != nil || string(got) != want || took < 64<<10 {
			t.Errorf("%q: %d bytes and %v have come in %d", pieces[0], len(got), err, took)
		}
		near.Abort()
		far.Abort()
	}
}

func TestAnAnswerThatEndsLateTakesOneOfTheSizes(t *testing.T) {
	long.Test(t)
	owner, reader := pair(t, Options{})
	body := strings.Repeat("x", 33<<10)
	host := owner.hold(0)
	listener, err := owner.Listen(t.Context(), "tcp", "library", 80)
	check(t, err)
	for start, end := range map[string]string{
		"HTTP/1.0 200 OK\r\n\r\n" + body: "",
		fmt.Sprintf("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", len(body), body): "0\r\n\r\n",
	} {
		near, err := reader.Dial(t.Context(), "tcp", host, 80)
		check(t, err)
		far, err := listener.Accept()
		check(t, err)
		before := reader.bytesReceived()
		_, err = io.WriteString(far, start)
		check(t, err)
		_, err = io.ReadFull(near, make([]byte, len(start)))
		check(t, err)
		_, err = io.WriteString(far, end)
		check(t, errors.Join(err, far.Close()))
		got, err := io.ReadAll(near)
		if took := reader.bytesReceived() - before; err != nil || string(got) != end || took < 64<<10 {
			t.Errorf("%.17q: %q and %v have come in %d", start, got, err, took)
		}
		near.Abort()
	}
}

func TestAnAnswerWithATrailerGetsFiller(t *testing.T) {
	long.Test(t)
	owner, reader := pair(t, Options{})
	body := strings.Repeat("x", 33<<10)
	answer := fmt.Sprintf("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\nSum: 1\r\n\r\n", len(body), body)
	host := owner.hold(0)
	listener, err := owner.Listen(t.Context(), "tcp", "library", 80)
	check(t, err)
	near, err := reader.Dial(t.Context(), "tcp", host, 80)
	check(t, err)
	defer near.Abort()
	far, err := listener.Accept()
	check(t, err)
	before := reader.bytesReceived()
	_, err = io.WriteString(far, answer)
	check(t, err)
	_, err = io.ReadFull(near, make([]byte, len(answer)))
	check(t, err)
	if took := reader.bytesReceived() - before; took < 64<<10 {
		t.Errorf("an answer of %d bytes has come in %d", len(answer), took)
	}
}

func (r *router) bytesReceived() (n uint64) {
	r.With(func(time.Duration, *node.Node) { n = r.engine.Counts().Received.Bytes })
	return n
}
