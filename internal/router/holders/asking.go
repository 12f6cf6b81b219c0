package holders

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
)

// Bytes that somebody waits for travel within a meeting. A new connection would take a handshake, and
// may lead to any holder, whereas one that can tell of a file can also give it. See journal/bytes-in-meetings.md.
const (
	// maxGift is the most that one ask gets.
	maxGift = 128 << 10
	// maxAsked bounds the bytes behind which a meeting's news may have to wait.
	maxAsked = 4 * maxGift
	// leastAsk is what an ask counts for at least, which bounds their number.
	leastAsk = 4 << 10
	// After gifts of so much, links soon take a meeting for a download, and copies use connections of their own.
	mostCopied = 512 << 10
)

var errTooManyAsks = errors.New("another holder has asked for too much at once")

// An ask is for a part of a file.
type ask struct {
	ID   uint64    `json:"id"`
	Port home.Port `json:"port"`
	URL  string    `json:"url"`
	// Earlier asks instead what a follower shows at a name.
	Earlier home.Path `json:"earlier,omitempty"`
	// Revoked asks instead whether the holder has revoked these links. A first holder answers for its followers too.
	Revoked []home.Link `json:"revoked,omitempty"`
}

// A gift answers an ask. Its bytes follow in a frame of their own.
type gift struct {
	ID      uint64           `json:"id"`
	Status  int              `json:"status"`            // as in HTTP
	Version string           `json:"version,omitempty"` // of a file that has no hash yet
	Earlier *edition.Content `json:"earlier,omitempty"`
	bytes   []byte
	failure error // of the search for it
}

// asking is what a meeting needs for asks in both directions.
type asking struct {
	over    chan struct{}
	writing chan struct{} // has a token while a message is written
	room    *semaphore.Weighted
	count   atomic.Uint64
	open    sync.Map // what takes the gift, by the ask's ID
	owed    atomic.Int64
	got     atomic.Int64 // bytes of gifts
}

func newMeeting(conn net.Conn, peer replica.Peer) *meeting {
	m := &meeting{conn: conn, Peer: peer}
	m.over, m.writing, m.room = make(chan struct{}), make(chan struct{}, 1), semaphore.NewWeighted(maxAsked)
	return m
}

func (m *meeting) send(next *message) error {
	m.writing <- struct{}{}
	defer func() { <-m.writing }()
	return next.write(m.conn)
}

// ask returns the other holder's answer. One that is out of reach counts as unavailable.
func (m *meeting) ask(ctx context.Context, port home.Port, url string, size int64) *gift {
	return m.put(ctx, ask{Port: port, URL: url}, size)
}

func (m *meeting) put(ctx context.Context, a ask, size int64) *gift {
	id, weight, answered := m.count.Add(1), max(size, leastAsk), make(chan *gift, 1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		if m.room.Acquire(ctx, weight) != nil {
			return
		}
		m.open.Store(id, func(g *gift) {
			m.room.Release(weight)
			answered <- g
		})
		a.ID = id
		_ = m.send(&message{Ask: &a}) // a failure ends the meeting
	}()
	select {
	case g := <-answered:
		if g.Status != http.StatusOK || int64(len(g.bytes)) == size {
			return g
		}
	case <-m.over:
	case <-ctx.Done():
	}
	return &gift{Status: http.StatusServiceUnavailable}
}

// HasChanged reports whether the first holder is within reach, and has a change at a name that it has yet to stamp.
func (p *Part) HasChanged(ctx context.Context, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, replica.Overdue)
	defer cancel()
	v := p.view()
	m := v.WithFirst()
	return v.Fresh(m) && lineOf(m).ask(ctx, p.id.Port, filelist.StampedPrefix+filelist.Escape(name), 0).Status == http.StatusConflict
}

// hearAsking takes an ask or a gift, and waits for nothing.
func (s *Site) hearAsking(p *period, m *meeting, got *message) error {
	if got.Gift != nil {
		m.got.Add(int64(len(got.Gift.bytes)))
		if take, open := m.open.LoadAndDelete(got.Gift.ID); open {
			take.(func(*gift))(got.Gift)
		}
	}
	if got.Ask == nil {
		return nil
	} else if m.owed.Add(1) > maxAsked/leastAsk {
		return errTooManyAsks
	}
	go func() {
		g := s.give(p, got.Ask)
		m.owed.Add(-1)
		if s.lasts(m, s.block()) {
			_ = m.send(&message{Gift: g}) // a failure ends the meeting
		}
	}()
	return nil
}

func (s *Site) give(ctx context.Context, a *ask) (g *gift) {
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	g = &gift{ID: a.ID, Status: http.StatusServiceUnavailable}
	if len(a.Revoked) > 0 {
		if s.hasRevoked(a.Revoked) {
			g.Status = http.StatusOK
		}
		return g
	} else if a.Earlier != "" {
		if earlier, shown := s.showsAt(a.Port, string(a.Earlier)); shown {
			g.Status, g.Earlier = http.StatusOK, &earlier
		}
		return g
	}
	files := s.Files(s.Block)[a.Port]
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, a.URL, nil)
	if err != nil || files == nil {
		return g
	}
	defer func() {
		if cause := recover(); cause != nil && cause != any(http.ErrAbortHandler) {
			panic(cause)
		}
	}()
	reply := &giftWriter{header: http.Header{}}
	files.ServeHolder(reply, request)
	g.Status, g.Version = cmp.Or(reply.status, http.StatusOK), reply.header.Get(filelist.VersionHeader)
	if g.Status == http.StatusOK {
		g.bytes = reply.body.Bytes()
	}
	return g
}

// A giftWriter takes a reply of up to maxGift.
type giftWriter struct {
	header http.Header
	status int
	body   bytes.Buffer
}

func (w *giftWriter) Header() http.Header    { return w.header }
func (w *giftWriter) WriteHeader(status int) { w.status = cmp.Or(w.status, status) }

func (w *giftWriter) Write(p []byte) (int, error) {
	if w.body.Len()+len(p) > maxGift {
		return 0, io.ErrShortWrite
	}
	return w.body.Write(p)
}
