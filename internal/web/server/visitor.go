package server

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"regexp"
	"sync/atomic"

	"lanternwick.org/wick/internal/stream/relay"
)

// ServeVisitor is ServeHTTP for a visitor from the mesh, who must not learn this machine's clock:
// a clock's error is a fingerprint. Replies carry no date but one that the handler sets.
func ServeVisitor(conn net.Conn, handler http.Handler) {
	visit := &undated{Wrapper: relay.Wrapper{Conn: conn}}
	ServeHTTP(context.Background(), visit, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		visit.handling.Store(true)
		defer visit.handling.Store(false)
		reply := &undatedReply{ResponseWriter: w}
		handler.ServeHTTP(reply, r)
		if !reply.hijacked {
			reply.Flush()
		}
	}))
}

// undatedReply keeps net/http from adding a date to the handler's answer.
type undatedReply struct {
	http.ResponseWriter
	hijacked bool
}

func (w *undatedReply) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *undatedReply) undate() {
	if _, set := w.Header()["Date"]; !set {
		w.Header()["Date"] = nil
	}
}

func (w *undatedReply) WriteHeader(status int) {
	w.undate()
	w.ResponseWriter.WriteHeader(status)
}

func (w *undatedReply) Write(p []byte) (int, error) {
	w.undate()
	return w.ResponseWriter.Write(p)
}

func (w *undatedReply) Flush() {
	w.undate()
	_ = http.NewResponseController(w.ResponseWriter).Flush() // the visitor may have left
}

func (w *undatedReply) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	w.hijacked = true
	return http.NewResponseController(w.ResponseWriter).Hijack()
}

// undated takes the date out of the answers that net/http gives without asking the handler,
// as it does to an unknown Expect. Any visitor could read this machine's clock from them.
type undated struct {
	relay.Wrapper
	handling atomic.Bool // what is written is the handler's, and may be a file
}

var dateField = regexp.MustCompile(`\r\nDate: [^\r]*`)

func (c *undated) Write(p []byte) (int, error) {
	if c.handling.Load() {
		return c.Conn.Write(p)
	}
	if _, err := c.Conn.Write(dateField.ReplaceAll(p, nil)); err != nil {
		return 0, err
	}
	return len(p), nil
}
