package folder

import (
	"context"
	"net"
	"net/http"
	"regexp"
	"sync/atomic"

	"lanternwick.org/wick/internal/access/relay"
)

// Serve answers one visitor's requests, and returns once it has closed conn.
func (h Handler) Serve(conn net.Conn) {
	visit := &undated{Conn: conn}
	relay.ServeHTTP(context.Background(), visit, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		visit.handling.Store(true)
		defer visit.handling.Store(false)
		h.ServeHTTP(w, r)
		_ = http.NewResponseController(w).Flush() // the visitor may have left
	}))
}

// undated takes the date out of the answers that net/http gives without asking the handler,
// as it does to an unknown Expect. Any visitor could read this machine's clock from them.
type undated struct {
	net.Conn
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

func (c *undated) CloseWrite() error { return relay.CloseWrite(c.Conn) }
func (c *undated) Abort()            { relay.Abort(c.Conn) }
