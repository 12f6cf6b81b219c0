// Package serve is a holder's side of the web. It passes a visit to a member's program as a direct connection would, but keeps
// secret links from the program and its private pages from the visitor, and can tell it who is reading.
//
// The router never repeats a visitor's request, and changes no body. What it cannot read passes as it is, but gets no page from a web server.
package serve

import (
	"bufio"
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/message"
)

// headBuffer holds most heads. Bodies go past it, and every waiting visitor costs two.
const headBuffer = 1 << 10

// A Site is one published program. It remembers what it has seen of the program's private pages.
type Site struct {
	// Dial opens a connection to the program, in the name of a reader.
	Dial func(ctx context.Context, reader string) (net.Conn, error)
	// Port is the one that the program listens on.
	Port string

	// ReaderField, unless empty, is the field that it trusts to name the reader. It then gets nothing but HTTP/1 and what it upgrades to.
	ReaderField string

	ShowLink bool // the program may see secret links
	Insist   bool // visitors may see whatever it shows
	Unsaid   bool // it is not said to speak HTTP, so nothing is edited until it has shown that

	web                   atomic.Bool // it has answered a request in HTTP/1
	shownWeb, refusedEdit atomic.Bool // see mayEdit

	mu       sync.Mutex // held while the pages are tried, so that visitors wait for the verdict
	triedAt  time.Time
	exposure *PrivatePageError
	suspect  bool // an answer has shown a private page since the last try

	bare, link, shortLink string // see hosts
}

func (s *Site) tellsReader() bool { return s.ReaderField != "" }

// A Visitor is all that the router knows of one.
type Visitor struct {
	Link   claim.Link
	Reader string // the member's name for that link; empty for the site's own
	// Naming is nil unless Link is the common one, which stands in the first request for the visitor's own.
	Naming Naming
}

// Join passes a visit on over a connection from Dial, and closes both. Any further connection is reset when ctx ends.
func (s *Site) Join(ctx context.Context, who Visitor, visitor, program net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	v := &visit{site: s, ctx: ctx, who: who, mask: s.maskFor(who), visitor: visitor}
	source := v.renaming(visitor)
	switch {
	case s.Unsaid:
		v.line = newLine(program)
		program = v.line
		v.sameRequests = &message.Verbatim{Source: source, MayEdit: v.mayEdit}
		v.requests = message.EditRequests(v.sameRequests, headBuffer, v.lines())
	case !s.tellsReader():
		v.requests = message.EditRequests(source, headBuffer, v.lines())
	default:
		v.requests.Reader = message.Requests(bufio.NewReaderSize(source, headBuffer))
		// The program speaks second, so one that has tired of waiting for the first request can be called again.
		_, err := v.requests.In.Peek(1)
		if err == nil && hasHungUp(program) {
			relay.Abort(program)
			if program, err = s.Dial(ctx, who.Reader); err != nil {
				relay.Abort(visitor)
				return
			}
			defer context.AfterFunc(ctx, func() { relay.Abort(program) })()
		}
	}
	v.program, v.fromProgram.Reader, v.changed.L = program, program, &v.mu
	if s.Unsaid {
		v.sameAnswers = &message.Verbatim{Source: program, MayEdit: v.mayEdit}
		v.fromProgram.Reader = v.sameAnswers
	}
	v.requests.Edit, v.requests.Arrived, v.requests.Unreadable = v.editRequest, v.requestArrived, v.unreadableRequest
	v.answers = message.Filter{Reader: message.Answers(bufio.NewReaderSize(&v.fromProgram, headBuffer), v.method), Edit: v.editAnswer, Arrived: v.answerArrived, Unreadable: v.unreadableAnswer}
	relay.Join(end{relay.Wrapper{Conn: visitor}, v, v.readRequests}, end{relay.Wrapper{Conn: program}, v, v.readAnswers})
	if !v.web && v.latest != nil { // another program may have taken the web server's place
		s.shownWeb.Store(false)
	}
}

// hasHungUp is for a connection on which nothing has been asked.
func hasHungUp(program net.Conn) bool {
	_ = program.SetReadDeadline(time.Now().Add(time.Millisecond)) // at a deadline that has passed, nothing is read
	_, err := program.Read(make([]byte, 1))
	_ = program.SetReadDeadline(time.Time{})
	return !errors.Is(err, os.ErrDeadlineExceeded)
}
