package folder

import (
	"context"
	"net"

	"lanternwick.org/wick/internal/relay"
)

// Serve answers one visitor's requests, and returns once it has closed conn.
func (h Handler) Serve(conn net.Conn) { relay.ServeHTTP(context.Background(), conn, h) }
