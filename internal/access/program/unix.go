package program

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/net/http2"

	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/message"
)

// A Unix socket has no reset: however the router closes one, its program reads an orderly end. So unless the member insists,
// it gets only protocols that mark their own ends, in which the program can tell a cut upload from a whole one.

// longestOpening bounds a request's first line. Web servers allow about half of it.
const longestOpening = 16 << 10

// otherOpenings are the first bytes of HTTP/2, TLS and ssh.
var otherOpenings = []string{http2.ClientPreface, "\x16\x03", "SSH-2.0-"}

var errEndsUnmarked = errors.New("the visitor's protocol is not known to mark its own ends")

// NeedsMarkedEnds reports whether a service resets the visitors who speak none of HTTP, TLS and ssh.
func NeedsMarkedEnds(s home.Service) bool {
	_, socket := s.Socket()
	return socket && !s.Lifts(home.UnmarkedEnds) && s.TellReader != home.ByHeader
}

// MayLackMarkedEnds reports whether a service NeedsMarkedEnds, and its port suggests none of those protocols.
func MayLackMarkedEnds(s home.Service) bool {
	p := New(s)
	return NeedsMarkedEnds(s) && !s.SpeaksHTTP() && !p.onPort(webPorts) && !p.onPort(tlsPorts) && !p.onPort(sshPorts)
}

// withMarkedEnds returns a visit that breaks before its first byte unless its protocol marks its own ends.
func withMarkedEnds(visit net.Conn) net.Conn {
	return relay.Through(visit, &opening{in: bufio.NewReaderSize(visit, longestOpening)})
}

type opening struct {
	in     *bufio.Reader
	passed bool
}

func (o *opening) Read(p []byte) (int, error) {
	for seen := 0; !o.passed; {
		if _, err := o.in.Peek(seen + 1); err != nil && seen == 0 {
			return 0, err
		} else if err != nil {
			return 0, errEndsUnmarked
		}
		first, _ := o.in.Peek(o.in.Buffered())
		isRequest, decided := message.Sniff(first)
		o.passed = isRequest || slices.ContainsFunc(otherOpenings, func(start string) bool { return bytes.HasPrefix(first, []byte(start)) })
		if !o.passed && decided && !slices.ContainsFunc(otherOpenings, func(start string) bool { return strings.HasPrefix(start, string(first)) }) {
			return 0, errEndsUnmarked
		}
		seen = len(first)
	}
	return o.in.Read(p)
}

// dialSocket waits for room in the program's queue, as TCP does. Linux would fail at once, and offers nothing to wait on.
func dialSocket(ctx context.Context, path string) (net.Conn, error) {
	const longestPause = 50 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, acceptWait)
	defer cancel()
	for pause := time.Millisecond; ; pause = min(2*pause, longestPause) {
		conn, err := new(net.Dialer).DialContext(ctx, "unix", path)
		if !errors.Is(err, syscall.EAGAIN) {
			return conn, err
		}
		time.Sleep(pause) // the next try fails once ctx has ended
	}
}
