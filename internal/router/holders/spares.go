package holders

import (
	"context"
	"net"
	"sync"
	"time"

	"lanternwick.org/wick/internal/member/home"
)

// A connection for files takes three round trips, and as many again if its pick leads to another holder. That is longer than
// most edits take to copy. So during a run of edits, the next connections are dialled before they are needed. Each is used
// only once, since links send a new connection's bytes before those of one that has carried much. See journal/quick-copies.md.
const (
	mostSpares = 4 // as many as a copy uses at once
	// spareFor is how long an unused connection is kept. The other holder waits for its first request for 30 s.
	spareFor = 20 * time.Second
)

// spares are a meeting's unused connections to one of the other holder's folders.
type spares struct {
	offered chan net.Conn // has a waiting sender for each

	mu       sync.Mutex
	count    int // those that are offered, or are being dialled for nobody
	wantedAt time.Time
}

func (m *meeting) sparesAt(port home.Port) *spares {
	at, _ := m.spares.LoadOrStore(port, &spares{offered: make(chan net.Conn)})
	return at.(*spares)
}

// connect returns a spare connection for files, or else a new one, whichever it has first.
func (s *Site) connect(ctx context.Context, m *meeting, port home.Port) (net.Conn, error) {
	type dialled struct {
		conn net.Conn
		err  error
	}
	spares, own, done := m.sparesAt(port), make(chan dialled), make(chan struct{})
	defer close(done)
	if spares.wantsAnother() {
		go func() {
			conn, _ := s.dialFiles(s.running, m.Key, port) // whoever misses it dials again, and hears of the failure
			spares.offer(conn, m.over)
		}()
	}
	go func() {
		conn, err := s.dialFiles(s.running, m.Key, port)
		select {
		case own <- dialled{conn, err}:
		case <-done:
			spares.add(1)
			spares.offer(conn, m.over)
		}
	}()
	select {
	case conn := <-spares.offered:
		return conn, nil
	case d := <-own:
		return d.conn, d.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// wantsAnother notes that a connection is wanted. It counts a further spare if the last was wanted lately, and there are too few.
func (s *spares) wantsAnother() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	wants := time.Since(s.wantedAt) < spareFor && s.count < mostSpares
	if s.wantedAt = time.Now(); wants {
		s.count++
	}
	return wants
}

func (s *spares) add(n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.count += n
}

// offer returns when a counted connection has been taken or closed. That is nil if its dial has failed.
func (s *spares) offer(conn net.Conn, over <-chan struct{}) {
	defer s.add(-1)
	if conn == nil {
		return
	}
	select {
	case s.offered <- conn:
		return
	case <-time.After(spareFor):
	case <-over:
	}
	conn.Close()
}
