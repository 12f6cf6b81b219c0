package server

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"regexp"
	"slices"

	"lanternwick.org/wick/internal/web/message"
)

var requestLine = regexp.MustCompile(`^\s*\S+ (\S+) HTTP/1\.\d\r?\n`)

// ServeProxy is ServeHTTP for a handler that passes requests on. It also takes the targets that net/http refuses
// for a stray percent sign. A request's RequestURI is always as it was sent.
func ServeProxy(ctx context.Context, conn net.Conn, handler http.Handler) {
	serveOne(ctx, conn, handler, &target{})
}

// A target is that of the next request. A nil one is never escaped.
type target struct{ sent, escaped string }

// escapeTarget reads a request's first line ahead, and makes its target one that net/http takes. An error of the connection comes again behind it.
func (c *oneConn) escapeTarget() {
	var buffer [512]byte
	for err := error(nil); err == nil && len(c.unread) < maxHeaderBytes && !bytes.Contains(bytes.TrimLeft(c.unread, "\r\n"), []byte("\n")); {
		var n int
		n, err = c.readNoting(buffer[:])
		c.unread = append(c.unread, buffer[:n]...)
	}
	if at := requestLine.FindSubmatchIndex(c.unread); at != nil {
		sent := string(c.unread[at[2]:at[3]])
		*c.target = target{sent, message.EscapeStrays(sent)}
		c.unread = slices.Replace(c.unread, at[2], at[3], []byte(c.target.escaped)...)
	}
}

// restore undoes escapeTarget, unless that has seen another request's line.
func (t *target) restore(r *http.Request) {
	if t != nil && r.RequestURI == t.escaped {
		r.RequestURI, *t = t.sent, target{}
	}
}
