package mirror

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/stream"
)

// Errors for a site that answers, but cannot be copied.
var (
	ErrNoList    = errors.New("the site has no list of its files, so it is a program and not a published folder")
	ErrNotListed = errors.New("the site does not let readers list its files")
)

var errUnavailable = errors.New("the site is not available just now")

// maxHeader bounds what a site can make us hold before a body.
const maxHeader = 64 << 10

// A brokenError is a fault of the connection, which another may not have.
type brokenError struct{ error }

func (e *brokenError) Unwrap() error { return e.error }

func isBroken(err error) bool {
	_, broken := errors.AsType[*brokenError](err)
	return broken
}

// A connection carries requests, and their replies in the same order.
type connection struct {
	net.Conn
	patience time.Duration
	limit    io.LimitedReader
	replies  *bufio.Reader
	requests *bufio.Writer
	heard    bool
	failure  error // of reading
	// first are the files whose contents are still to be read from unasked, before any further reply.
	first   []filelist.Entry
	unasked io.Reader
}

func (c *Copy) connect(ctx context.Context, source Source) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, c.patience())
	defer cancel()
	dialled, err := source.Dial(ctx)
	if err != nil {
		return nil, &brokenError{err}
	}
	conn := &connection{Conn: dialled, patience: c.patience(), requests: bufio.NewWriterSize(dialled, 16<<10)}
	conn.limit.R, conn.replies = conn, bufio.NewReaderSize(&conn.limit, 32<<10)
	return conn, nil
}

func (c *connection) Read(p []byte) (n int, err error) {
	_ = c.SetReadDeadline(time.Now().Add(c.patience)) // the read tells if the connection has gone
	n, c.failure = c.Conn.Read(p)
	c.heard = c.heard || n > 0
	return n, c.failure
}

// neverAnswered reports whether the first read has told of a dial's failure. A dial may return before the site has answered.
func (c *connection) neverAnswered() bool {
	return !c.heard && (errors.Is(c.failure, stream.ErrRefused) || errors.Is(c.failure, stream.ErrUnreachable) || errors.Is(c.failure, os.ErrDeadlineExceeded))
}

// request says nothing of this program or machine.
func request(path, headers string) string {
	return "GET " + path + " HTTP/1.1\r\nHost: wick\r\n" + headers + "\r\n"
}

// ask queues a request. Flush tells of any failure.
func (c *connection) ask(request string) { _, _ = c.requests.WriteString(request) }

// reply returns the next reply, whose body must be read to its end before another.
func (c *connection) reply() (status int, header http.Header, body io.Reader, err error) {
	c.limit.N = maxHeader
	reply, err := http.ReadResponse(c.replies, nil) //nolint:bodyclose // closing would read an endless body to its end
	if err != nil {
		return 0, nil, nil, &brokenError{fmt.Errorf("no answer from the site: %w", err)}
	}
	c.limit.N = math.MaxInt64
	return reply.StatusCode, reply.Header, reply.Body, nil
}

// passingFault returns the error for a status that another connection may not get.
func passingFault(status int) error {
	switch {
	case status == http.StatusConflict:
		return &brokenError{ErrOlder}
	case status == http.StatusTooEarly:
		return &brokenError{errCatchingUp}
	case status >= http.StatusInternalServerError:
		return &brokenError{errUnavailable}
	}
	return nil
}
