package server

import (
	"io"
	"net"
	"net/http"
	"strconv"

	"lanternwick.org/wick/internal/stream/relay"
)

// counted knows how much of its stated length an answer still owes. net/http would close in good order behind a short one.
type counted struct {
	http.ResponseWriter
	bodiless bool
	begun    bool
	owed     int64
}

func (w *counted) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *counted) begin(status int) {
	if w.begun || status < http.StatusOK {
		return
	}
	w.begun = true
	if !w.bodiless && status != http.StatusNoContent && status != http.StatusNotModified {
		w.owed, _ = strconv.ParseInt(w.Header().Get("Content-Length"), 10, 64) // without one, nothing is owed
	}
}

func (w *counted) WriteHeader(status int) {
	w.begin(status)
	w.ResponseWriter.WriteHeader(status)
}

func (w *counted) Write(p []byte) (int, error) {
	w.begin(http.StatusOK)
	n, err := w.ResponseWriter.Write(p)
	w.owed -= int64(n)
	return n, err
}

func (w *counted) Flush() {
	w.begin(http.StatusOK)
	_ = http.NewResponseController(w.ResponseWriter).Flush() // the client may have left
}

// IsCut reports whether a handler of ServeHTTP has written less of a body than it has stated.
func IsCut(w http.ResponseWriter) bool {
	for {
		if answer, ok := w.(*counted); ok {
			return answer.owed > 0
		}
		outer, wraps := w.(interface{ Unwrap() http.ResponseWriter })
		if !wraps {
			return false
		}
		w = outer.Unwrap()
	}
}

// BreakOff is BreakBeforeHead for a handler that has written nothing.
func BreakOff(w http.ResponseWriter) {
	client, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	BreakBeforeHead(client)
}

// BreakBeforeHead fails a request with no answer that could be kept. One begins, since a browser repeats a request that has got no byte.
func BreakBeforeHead(client net.Conn) {
	_, _ = io.WriteString(client, "HTTP/1.1 502 Bad Gateway\r\n") // the client may have left
	relay.Break(client)
}
