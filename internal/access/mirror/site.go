package mirror

import (
	"bufio"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"lanternwick.org/wick/internal/access/filelist"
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
	failure  error // of reading
	// first are the files whose contents are still to be read from unasked, before any further reply.
	first   []filelist.Entry
	unasked io.Reader
}

// connect dials, and sends a first request if there is one.
func (m *Mirror) connect(ctx context.Context, first string) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, m.patience())
	defer cancel()
	dial, unsent := m.Dial, first
	if m.Ask != nil && first != "" {
		dial, unsent = func(ctx context.Context) (net.Conn, error) { return m.Ask(ctx, []byte(first)) }, ""
	}
	conn, err := dial(ctx)
	if err != nil {
		return nil, &brokenError{err}
	}
	c := &connection{Conn: conn, patience: m.patience(), requests: bufio.NewWriterSize(conn, 16<<10)}
	c.limit.R, c.replies = c, bufio.NewReaderSize(&c.limit, 32<<10)
	c.ask(unsent)
	return c, nil
}

func (c *connection) Read(p []byte) (n int, err error) {
	_ = c.SetReadDeadline(time.Now().Add(c.patience)) // the read tells if the connection has gone
	n, c.failure = c.Conn.Read(p)
	return n, c.failure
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

// A listing is a site's list, named as in the copy.
type listing struct {
	mark
	all     []filelist.Entry // as the site names them
	entries []filelist.Entry
	prefix  string // what the site has before each name
	tag     string
	faulty  bool // the site cannot read some of the files
	stuck   bool // all that have no hash are among those
}

// noteFaults takes what a reply says of files that cannot be read.
func (l *listing) noteFaults(header http.Header) {
	unhashed, err := strconv.Atoi(header.Get(filelist.FaultHeader))
	for _, e := range l.all {
		if e.Pending() {
			unhashed--
		}
	}
	l.faulty, l.stuck = err == nil, err == nil && unhashed >= 0
}

func (l *listing) find(name string) filelist.Entry {
	if i, found := slices.BinarySearchFunc(l.entries, name, func(e filelist.Entry, name string) int { return strings.Compare(e.Name, name) }); found {
		return l.entries[i]
	}
	return filelist.Entry{}
}

// A lister fetches a site's list, again and again on one connection.
type lister struct {
	*Mirror
	conn    *connection
	last    *listing
	reached bool // a dial has succeeded
	wary    bool // a list that has no order with the copy's may only add to it
	empty   bool // the copy has no file, so the first may come with the list
}

func (l *lister) hangUp() {
	if conn := l.lend(); conn != nil {
		conn.Close()
	}
}

// lend gives the connection away, which saves a round trip before the first file.
func (l *lister) lend() (conn *connection) {
	conn, l.conn = l.conn, nil
	return conn
}

func (l *lister) fetch(ctx context.Context) (_ *listing, err error) {
	headers := "Accept-Encoding: gzip\r\n"
	if l.last != nil && l.last.tag != "" {
		headers += "If-None-Match: " + l.last.tag + "\r\n"
	}
	path, asked := filelist.ListPath, time.Now()
	if after := l.Edition(); after != "" && !l.Older {
		path += "?" + after
	} else if l.empty && l.last == nil {
		path += "?" + filelist.FirstQuery
	}
	if l.conn != nil {
		l.conn.ask(request(path, headers))
	} else if l.conn, err = l.connect(ctx, request(path, headers)); err != nil {
		return nil, err
	}
	conn := l.conn
	l.reached = true
	unwatch := context.AfterFunc(ctx, func() { conn.Close() })
	if err = l.read(asked); !unwatch() {
		err = context.Cause(ctx)
	}
	if err != nil {
		l.hangUp()
		return nil, err
	}
	return l.last, nil
}

func (l *lister) read(asked time.Time) error {
	if err := l.conn.requests.Flush(); err != nil {
		return &brokenError{err}
	}
	status, header, body, err := l.conn.reply()
	now := mark{asked, header.Get(filelist.EditionHeader)}
	if !filelist.IsEdition(now.edition) {
		now.edition = ""
	}
	switch {
	case err != nil && l.conn.failure == nil && l.last == nil: // it speaks something else
		return ErrNoList
	case err != nil:
		return err
	case status == http.StatusNotModified && l.last != nil:
		same := *l.last
		same.mark, l.last = now, &same
		same.noteFaults(header)
		return nil
	case status == http.StatusForbidden:
		return ErrNotListed
	case passingFault(status) != nil:
		return passingFault(status)
	case status != http.StatusOK:
		return ErrNoList
	}
	rest := body
	length, plain := strconv.ParseInt(header.Get(filelist.LengthHeader), 10, 64)
	if plain == nil {
		body = io.LimitReader(body, length)
	}
	if header.Get("Content-Encoding") == "gzip" {
		body, err = gzip.NewReader(body)
	}
	var entries []filelist.Entry
	if err == nil {
		entries, err = filelist.Read(body)
	}
	switch {
	case errors.Is(err, filelist.ErrNotAList):
		return ErrNoList
	case err != nil && l.conn.failure != nil:
		return &brokenError{fmt.Errorf("the site's list broke off: %w", l.conn.failure)}
	case err != nil:
		return fmt.Errorf("the site's list is refused: %w", err)
	}
	_, _ = io.CopyN(io.Discard, body, maxHeader) // if there is more, the next reply fails
	if plain == nil && l.empty && l.last == nil {
		l.conn.first, _ = filelist.First(slices.Values(entries))
		l.conn.unasked = rest
	}
	list := &listing{mark: now, all: entries, tag: header.Get("ETag")}
	list.noteFaults(header)
	if err = list.narrow(l.Within); err != nil {
		return err
	}
	if (l.wary || l.Wary != nil && l.Wary()) && l.Edition() != "" && (now.edition == "" || header.Get(filelist.UnorderedHeader) != "") {
		if err = l.onlyAdds(list); err != nil {
			return &brokenError{err}
		}
	}
	l.last = list
	return nil
}

// narrow leaves one folder's content, or one file.
func (l *listing) narrow(path string) error {
	if path, l.entries = norm.NFC.String(strings.Trim(path, "/")), l.all; path == "" {
		return nil
	}
	l.entries = slices.Clone(l.all)
	at := slices.IndexFunc(l.entries, func(e filelist.Entry) bool { return norm.NFC.String(strings.TrimSuffix(e.Name, "/")) == path })
	if at < 0 {
		return fmt.Errorf("the site has nothing at %q", "/"+path)
	}
	top := l.entries[at]
	if l.prefix = top.Name[:strings.LastIndexByte(top.Name, '/')+1]; top.IsFolder() {
		l.entries = slices.DeleteFunc(l.entries[at+1:], func(e filelist.Entry) bool { return !strings.HasPrefix(e.Name, l.prefix) })
	} else {
		l.entries = []filelist.Entry{top}
	}
	for i := range l.entries {
		l.entries[i].Name = l.entries[i].Name[len(l.prefix):]
	}
	return nil
}
