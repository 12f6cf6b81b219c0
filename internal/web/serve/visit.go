package serve

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/message"
)

// A visit is one visitor's connection, joined to one of the program's. One goroutine reads each, through a filter.
type visit struct {
	site              *Site
	ctx               context.Context
	who               Visitor
	mask              mask
	visitor, program  net.Conn
	requests, answers message.Filter
	fromProgram       message.Input
	inFrames          atomic.Bool // the visitor speaks HTTP/2

	// These are nil unless the site is Unsaid.
	sameRequests, sameAnswers *message.Verbatim
	line                      *line

	mu         sync.Mutex
	changed    sync.Cond
	waiting    []*exchange // for the end of their answers, oldest first
	latest     *exchange   // whose request was the last to begin
	ending     bool        // the end of the last answer is still on its way to the visitor
	web        bool        // the program has answered in HTTP/1
	switched   bool        // and has agreed to go on in another protocol
	over       bool        // it is known to give no answer beyond those that are waited for, or none that could be told from a forged one
	unread     bool        // it has been sent bytes that are no request
	midway     bool        // it has been sent a part of a head
	adrift     bool        // it may divide the requests otherwise than the router does
	opening    []byte      // the start of their first word
	blind      bool        // its answers can no longer be told apart
	complained bool        // it has refused what the router has not read, which ends the visit
	broken     bool        // a write has failed, or the requests have ended
	refused    bool        // by the router
	explaining bool        // which is telling the visitor why

	upload      uploadWatch // the requests' goroutine alone uses these
	asksForPage bool        // the present request names a private page
	answer      answerState // and the answers' goroutine this
}

// An exchange is a request and what has come of it. The visit's lock guards the fields that change.
type exchange struct {
	method, host string
	askedAs      string      // the host as the visitor has named it
	offers       []string    // upgrades
	asked        *askedPages // nil unless it may lead to a private page

	expectation message.Expectation

	whole    bool // the body has ended
	closes   bool // the program has been told to take no further request
	accepted bool // the final answer is a success that still wants the body
	answered bool // some of the final answer has left
}

// An end is one of a visit's two connections, as relay.Join sees it.
type end struct {
	relay.Wrapper
	visit *visit
	read  func([]byte) (int, error)
}

func (e end) Read(p []byte) (int, error) { return e.read(p) }

func (e end) Write(p []byte) (int, error) {
	n, err := e.Conn.Write(p)
	if err != nil {
		e.visit.change(func() { e.visit.broken = true })
	}
	return n, err
}

func (v *visit) change(do func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	do()
	v.changed.Broadcast()
}
