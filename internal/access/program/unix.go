package program

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net"
	"regexp"
	"syscall"
	"time"

	"lanternwick.org/wick/internal/access/relay"
	"lanternwick.org/wick/internal/member/home"
)

// A Unix socket has no reset: however the router closes one, its program reads an orderly end. So unless the member insists,
// it gets only protocols that mark their own ends, in which the program can tell a cut upload from a whole one.

const (
	// longestOpening bounds a request's first line. Web servers allow about half of it.
	longestOpening = 16 << 10
	// maxEmptyLines may come before that line.
	maxEmptyLines = 4
)

var (
	// endsMarked matches the first bytes of HTTP, TLS and ssh.
	endsMarked = regexp.MustCompile(`^(\s*[A-Z-]+ \S+ HTTP/\d\.\d\r?\n|\x16\x03|SSH-2\.0-)`)
	// undecided matches what may yet become one of those.
	undecided = regexp.MustCompile(`^(\s*([A-Z-][^\n]*)?|\x16)$`)

	errEndsUnmarked = errors.New("the visitor's protocol is not known to mark its own ends")
)

// NeedsMarkedEnds reports whether a service resets the visitors who speak none of HTTP, TLS and ssh.
func NeedsMarkedEnds(s home.Service) bool {
	_, socket := s.Socket()
	return socket && !s.Insist && s.TellReader != home.ByHeader
}

// MayLackMarkedEnds reports whether a service NeedsMarkedEnds, and its port suggests none of those protocols.
func MayLackMarkedEnds(s home.Service) bool {
	p := New(s)
	return NeedsMarkedEnds(s) && !p.onPort(webPorts) && !p.onPort(tlsPorts) && !p.onPort(sshPorts)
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
		// The patterns cost a pass over all of it, so a line that trickles in waits for its end.
		if seen < len("SSH-2.0-") || bytes.IndexByte(first[seen:], '\n') >= 0 {
			if o.passed = endsMarked.Match(first); !o.passed && (!undecided.Match(first) || bytes.Count(first, []byte("\n")) > maxEmptyLines) {
				return 0, errEndsUnmarked
			}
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
