package program

import (
	"bytes"
	"context"
	"errors"
	"net"
	"regexp"
	"slices"
	"sync"

	"lanternwick.org/wick/internal/access/relay"
)

// watched holds back a program's first answer while its pages are tried, if that answer may come from one of the web
// servers that are installed with such pages. This covers a server that was started or changed after it was published,
// and sends no other kind of program anything that a visitor did not.
//
// A visitor chooses the host's name, and a page can appear at any time. So the answer to a request
// for one of the pages is held back too, while that page is tried under that name, and as the visitor asked for it.
type watched struct {
	net.Conn
	program  *Program
	reader   string
	answered bool
	web      bool // it has answered as a web server does
	frames   bool // it may have gone over to HTTP/2
	doubted  []page
	searched []byte // the end of what has been searched for those

	mu      sync.Mutex
	opening []byte // the visitor's first bytes, after any blank lines
	asking  asking
}

const openingSize = len("GET ")

func (c *watched) Write(p []byte) (int, error) {
	c.mu.Lock()
	if len(c.opening) < openingSize {
		c.opening = bytes.TrimLeft(append(c.opening, p...), "\r\n")
		c.opening = slices.Clone(c.opening[:min(len(c.opening), openingSize)])
	}
	c.asking.read(p)
	c.mu.Unlock()
	return c.Conn.Write(p)
}

func (c *watched) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		if err := c.judge(p[:n]); err != nil {
			c.Abort()
			return 0, err
		}
	}
	return n, err
}

// judge returns the reason to keep an answer from the visitor, if there is one.
func (c *watched) judge(answer []byte) error {
	if !c.answered {
		if err := c.program.judgeGreeting(context.Background(), answer); err != nil {
			return err
		}
		if !startsTLS(answer) {
			c.program.forgetTLS()
		} else if err := c.program.judgeTLS(context.Background()); err != nil {
			return err
		}
		stock := c.mayBeStockServer(answer)
		if c.answered, c.web = true, stock || bytes.HasPrefix(answer, []byte("HTTP/")); stock {
			if err := c.program.exposed(context.Background()); err != nil {
				return err
			}
		}
	}
	c.mu.Lock()
	asked, err := c.asking.take()
	lost, inFrames := c.asking.frames.lost, string(c.opening) == "PRI " // a server of HTTP/2 may have spoken first
	c.mu.Unlock()
	// Bytes that only look like HTTP/2, as in an uploaded file, must not get a visitor refused.
	c.web, c.frames = c.web || inFrames, c.frames || inFrames || bytes.Contains(answer, []byte("HTTP/1.1 101"))
	switch {
	case c.frames && lost:
		return errUnreadFrames
	case c.searchDoubted(answer) != nil:
		return errNotAdmitted
	case !c.web || len(asked.pages) == 0:
		return nil
	case err != nil:
		return err
	}
	if err := c.program.shows(context.Background(), asked.hosts, asked.pages); err != nil {
		return err
	}
	if err := c.program.showsTo(context.Background(), c.reader, asked); !errors.Is(err, errNotAdmitted) {
		return err
	}
	c.doubted = union(c.doubted, asked.pages, len(privatePages))
	return c.searchDoubted(answer)
}

// unsearchable are the fields of an answer that is packed, or only a part of its page.
var unsearchable = regexp.MustCompile(`(?im)^content-(?:encoding|range):`)

// searchDoubted looks in the answers themselves for the pages that the router was not let see.
func (c *watched) searchDoubted(answer []byte) error {
	if len(c.doubted) == 0 {
		return nil
	}
	const overlap = 64 // more than any page's words
	text := slices.Concat(c.searched, answer)
	if c.searched = slices.Clone(text[max(len(text)-overlap, 0):]); c.frames || unsearchable.Match(text) || holdsAny(text, c.doubted) {
		return errNotAdmitted
	}
	return nil
}

func (c *watched) mayBeStockServer(answer []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !bytes.HasPrefix(answer, []byte("HTTP/")) { // HTTP/0.9 and HTTP/2 have no such line
		return string(c.opening) == "GET " || string(c.opening) == "PRI "
	}
	head, _, _ := bytes.Cut(answer, []byte("\r\n\r\n"))
	return slices.ContainsFunc([]string{"\nServer: Apache", "\nServer: lighttpd", "\nServer: nginx", "HTTP/1.1 100", "Upgrade: h2c"},
		func(sign string) bool { return bytes.Contains(head, []byte(sign)) })
}

func (c *watched) NetConn() net.Conn { return c.Conn }
func (c *watched) CloseWrite() error { return relay.CloseWrite(c.Conn) }
func (c *watched) Abort()            { relay.Abort(c.Conn) }
func (c *watched) Break()            { relay.Break(c.Conn) }
