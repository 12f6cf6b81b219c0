package folder

import (
	"log/slog"
	"net"
	"net/http"
	"time"
)

const (
	maxHeaderBytes = 16 << 10
	// patience is long because a visitor's session waits out failures on its path.
	patience = 2 * time.Minute
)

// Serve answers one visitor's requests, and returns once it has closed conn.
func (h Handler) Serve(conn net.Conn) {
	listener := &oneVisitor{conn: conn, left: make(chan struct{})}
	server := http.Server{
		Handler:                      h,
		DisableGeneralOptionsHandler: true, // it would send a Date
		MaxHeaderBytes:               maxHeaderBytes,
		ReadTimeout:                  patience,
		IdleTimeout:                  patience,
		ErrorLog:                     slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				close(listener.left)
			}
		},
	}
	_ = server.Serve(listener) // always net.ErrClosed
}

// oneVisitor is a listener that yields one connection, and closes when that visitor has left.
type oneVisitor struct {
	conn     net.Conn
	accepted bool
	left     chan struct{}
}

func (l *oneVisitor) Accept() (net.Conn, error) {
	if l.accepted {
		<-l.left
		return nil, net.ErrClosed
	}
	l.accepted = true
	return l.conn, nil
}

func (l *oneVisitor) Close() error   { return nil }
func (l *oneVisitor) Addr() net.Addr { return l.conn.LocalAddr() }
