package control

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// maxChunk is the most that one length byte pair can announce.
const maxChunk = 1<<16 - 1

// Conn is a Stream over the control socket. A Unix socket cannot tell a reset
// from an end, so the bytes travel in chunks, each after a 2-byte length, and
// only an empty chunk means the end.
type Conn struct {
	net.Conn
	reader string
	speech claim.Speech

	reading sync.Mutex
	in      *bufio.Reader
	ration  *ration // under in, if that must not read ahead
	unread  int     // bytes left in the chunk being read
	ended   bool
	read    atomic.Uint64

	unreported bool  // it is from Open, and its second reply is still to come
	failure    error // in that

	writing  sync.Mutex
	header   []byte // what a timed-out Write left of the chunk's length
	unsent   int    // and of its bytes
	finished bool
	unmarked error // why the end could not be marked
	wrote    atomic.Uint64
}

func newConn(socket net.Conn, in *bufio.Reader) *Conn { return &Conn{Conn: socket, in: in} }

// A ration bounds each reading of a visitor's socket. The router gives a receipt once that is empty, so no byte may leave it before the program asks.
type ration struct {
	socket io.Reader
	most   int
}

func (r *ration) Read(p []byte) (int, error) { return r.socket.Read(p[:min(len(p), r.most)]) }

func (r *ration) allow(bytes int) {
	if r != nil {
		r.most = bytes
	}
}

// Speech is for relay.SpeechOf, and knows only of a connection from Dial.
func (c *Conn) Speech() claim.Speech { return c.speech }

// NetConn returns the socket, for package relay to look at.
func (c *Conn) NetConn() net.Conn { return c.Conn }

// Reader is for ReaderOf.
func (c *Conn) Reader() string { return c.reader }

// ReaderOf returns the member's name for the link by which an accepted stream came, or "" for the block's own.
func ReaderOf(conn net.Conn) string {
	if visit, ok := conn.(interface{ Reader() string }); ok {
		return visit.Reader()
	}
	return ""
}

func (c *Conn) Read(p []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	if err := c.awaitReport(); err != nil {
		return 0, err
	}
	if c.unread == 0 && !c.ended {
		c.ration.allow(2 - c.in.Buffered())
		header, err := c.in.Peek(2)
		if err != nil {
			return 0, asReset(err)
		}
		c.unread = int(binary.BigEndian.Uint16(header))
		c.ended = c.unread == 0
		_, _ = c.in.Discard(2) // cannot fail after Peek
	}
	if c.ended {
		return 0, io.EOF
	}
	if len(p) < c.unread {
		c.ration.allow(len(p))
	} else {
		c.ration.allow(c.unread + 2) // with the next length, which may be the end
	}
	n, err := c.in.Read(p[:min(len(p), c.unread)])
	c.unread -= n
	c.read.Add(uint64(n))
	return n, asReset(err)
}

func (c *Conn) Write(p []byte) (written int, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.finished {
		return 0, net.ErrClosed
	}
	for len(p) > 0 && err == nil {
		if c.unsent == 0 || len(c.header) == 2 {
			c.unsent = min(len(p), maxChunk)
			c.header = binary.BigEndian.AppendUint16(nil, uint16(c.unsent))
		}
		var sent int64
		sent, err = (&net.Buffers{c.header, p[:min(len(p), c.unsent)]}).WriteTo(c.Conn)
		ofHeader := min(int(sent), len(c.header))
		n := int(sent) - ofHeader
		c.header, c.unsent = c.header[ofHeader:], c.unsent-n
		p, written = p[n:], written+n
	}
	c.wrote.Add(uint64(written))
	return written, asReset(err)
}

// CloseWrite tells the other side that all has been written. As on TCP, no deadline applies to it.
// It fails after a Write that timed out midway and was not completed.
func (c *Conn) CloseWrite() error {
	c.writing.Lock()
	defer c.writing.Unlock()
	_ = c.SetWriteDeadline(time.Time{}) // fails only if the write does
	return c.finish()
}

// finish marks the end once, and says each time how that went.
func (c *Conn) finish() error {
	if c.finished {
		return c.unmarked
	}
	c.finished = true
	if c.unsent > 0 && len(c.header) < 2 {
		c.Abort()
		c.unmarked = ErrReset
	} else {
		_, err := c.Conn.Write([]byte{0, 0})
		c.unmarked = asReset(err)
	}
	return c.unmarked
}

// roomForTheEnd is more than any system gives a socket at first.
const roomForTheEnd = 1 << 20

// closeWait is how long Close waits for room to mark the end of the stream.
const closeWait = 30 * time.Second

// Close ends the stream in good order, unless it interrupts a Write.
func (c *Conn) Close() error {
	ending, unmarked := false, error(nil)
	if c.writing.TryLock() {
		if socket, ok := c.Conn.(interface{ SetWriteBuffer(int) error }); ok {
			_ = socket.SetWriteBuffer(roomForTheEnd) // the last Write may have filled it
		}
		_ = c.SetWriteDeadline(time.Now().Add(closeWait))
		ending = !c.finished
		unmarked = c.finish()
		c.writing.Unlock()
	}
	switch err := c.Conn.Close(); {
	case ending && errors.Is(unmarked, os.ErrDeadlineExceeded):
		return ErrReset
	case ending && unmarked == nil: // the end may already have led another goroutine to abort, which is no failure of this call
		return nil
	default:
		return err
	}
}

// Abort implements Stream.
func (c *Conn) Abort() { _ = c.Conn.Close() }

func asReset(err error) error {
	if err == nil || errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, net.ErrClosed) {
		return err
	}
	return ErrReset
}
