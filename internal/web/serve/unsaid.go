package serve

import (
	"context"
	"net"
	"sync"
	"time"

	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/message"
)

// questionWait lets a busy web server answer. A program that only listens has its visitor reset after that.
const questionWait = 30 * time.Second

// mayEdit is for a program that the member has not said to speak HTTP. What a visitor sends shows nothing about that,
// so the router asks the program in its own name, and only an answer in HTTP counts. One to a visitor counts for that visit alone.
func (v *visit) mayEdit() bool {
	s := v.site
	v.mu.Lock()
	web := v.web
	v.mu.Unlock()
	web = web || s.shownWeb.Load() || v.line.lend(v.ctx, func() bool {
		web, _ := s.askForHTTP(v.ctx, v.who.Link.Block.Host(), v.inFrames.Load(), questionWait)
		s.shownWeb.Store(web)
		return web
	}, func() (net.Conn, error) { return s.Dial(v.ctx, v.who.Reader) })
	s.refusedEdit.Store(!web)
	return web
}

// Replaced says that another program may have taken the place of the one that was asked.
func (s *Site) Replaced() { s.shownWeb.Store(false) }

// HasRefusedEdit reports whether the last visit that needed an edit was reset for it.
func (s *Site) HasRefusedEdit() bool { return s.refusedEdit.Load() }

// A line is a connection to a program that can be hung up and made anew, until the program has spoken or may have acted.
type line struct {
	lent chan struct{} // holds a token meanwhile; a mutex would stop virtual time

	mu   sync.Mutex
	conn net.Conn
	used bool
	sent []byte // until then
}

func newLine(conn net.Conn) *line { return &line{lent: make(chan struct{}, 1), conn: conn} }

// lend hangs up if it can while a call is kept waiting, since a program may take one connection at a time.
// It returns what the call does, which is whether the visit goes on.
func (l *line) lend(ctx context.Context, call func() bool, dial func() (net.Conn, error)) bool {
	verdict := make(chan bool, 1)
	go func() { verdict <- call() }()
	select {
	case goesOn := <-verdict:
		return goesOn
	case <-time.After(message.Silence):
	}
	l.lent <- struct{}{}
	l.mu.Lock()
	old, used, sent := l.conn, l.used, l.sent
	l.mu.Unlock()
	if used {
		<-l.lent
		return <-verdict
	}
	defer func() { <-l.lent }()
	relay.Abort(old)
	if !<-verdict {
		return false
	}
	if conn, err := dial(); err == nil { // else the visit meets the old one's end
		context.AfterFunc(ctx, func() { relay.Abort(conn) })
		l.mu.Lock()
		l.conn = conn
		l.mu.Unlock()
		if len(sent) > 0 {
			_, _ = conn.Write(sent) // a failure shows in the next
		}
	}
	return true
}

// use returns the connection, which stays if it is the one expected, or none is.
func (l *line) use(expected net.Conn) net.Conn {
	l.lent <- struct{}{}
	defer func() { <-l.lent }()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.used = l.used || expected == nil || expected == l.conn
	return l.conn
}

func (l *line) Read(p []byte) (int, error) {
	for {
		conn := l.NetConn()
		if n, err := conn.Read(p); l.use(conn) == conn {
			return n, err
		}
	}
}

// NetConn returns the present connection.
func (l *line) NetConn() net.Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.conn
}

func (l *line) Write(p []byte) (int, error) {
	l.mu.Lock()
	conn := l.conn
	if !l.used {
		l.sent = append(l.sent, p...)
	}
	l.mu.Unlock()
	return conn.Write(p)
}

func (l *line) CloseWrite() error                  { return relay.CloseWrite(l.use(nil)) }
func (l *line) Close() error                       { return l.NetConn().Close() }
func (l *line) Abort()                             { relay.Abort(l.NetConn()) }
func (l *line) Break()                             { relay.Break(l.NetConn()) }
func (l *line) LocalAddr() net.Addr                { return l.NetConn().LocalAddr() }
func (l *line) RemoteAddr() net.Addr               { return l.NetConn().RemoteAddr() }
func (l *line) SetDeadline(t time.Time) error      { return l.NetConn().SetDeadline(t) }
func (l *line) SetReadDeadline(t time.Time) error  { return l.NetConn().SetReadDeadline(t) }
func (l *line) SetWriteDeadline(t time.Time) error { return l.NetConn().SetWriteDeadline(t) }
