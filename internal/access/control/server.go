package control

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/discreet"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/stream"
	"lanternwick.org/wick/internal/stream/relay"
)

// requestWait is how long a connection may stay silent before its request.
const requestWait = 10 * time.Second

// A listener's number is drawn at random, or one that outlives a router would get the visitors of whichever
// has its number in the next. maxListenerID is the largest number that every reader of JSON keeps exactly.
const maxListenerID = 1<<53 - 1

type server struct {
	router Router

	mu        sync.Mutex
	listeners map[uint64]*lease
}

// lease is a port that stays published while its program stays connected.
type lease struct {
	visitors chan Stream
	over     <-chan struct{}
}

// Serve answers requests on the socket until ctx ends.
func Serve(ctx context.Context, socket net.Listener, router Router) {
	s := &server{router: router, listeners: map[uint64]*lease{}}
	relay.Accept(ctx, socket, s.handle)
}

func (s *server) handle(ctx context.Context, socket net.Conn) {
	conn := newConn(socket, bufio.NewReaderSize(socket, maxRequest))
	_ = conn.SetReadDeadline(time.Now().Add(requestWait))
	req, err := readRequest(conn.in)
	if err != nil {
		_ = writeLine(socket, reply{Error: newFailure(err)})
		return
	}
	_ = conn.SetReadDeadline(time.Time{})

	// Anything from the client before our reply means that it has given up.
	waiting, hungUp := context.WithCancel(ctx)
	defer hungUp()
	go func() {
		_, _ = conn.in.Peek(1)
		hungUp()
	}()

	r, site, err := s.answer(stream.WithStrictEnds(stream.WithVisit(waiting, cmp.Or(req.Visit, "control")), req.Strict), req, socket)
	if err != nil {
		r = reply{Error: newFailure(err)}
	}
	receipted, canTell := site.(stream.Receipted)
	_ = writeLine(socket, r) // a dead client shows in the relay too
	if program := (&afterPeek{conn, waiting.Done(), ctx}); req.Receipt && canTell {
		s.joinWithReceipt(req, program, site, receipted)
	} else if site != nil {
		s.join(req, socket, program, site)
	}
}

// join relays a stream, and keeps the nickname that a program has dialled out of its requests.
func (s *server) join(req request, socket, program, site net.Conn) {
	if req.Op == opOpen {
		site = &reporting{relay.Wrapper{Conn: site}, socket}
	}
	if names, ok := s.router.(interface{ Expand(host string) string }); ok && req.Network == "tcp" {
		program, site = discreet.NewVisit(req.Name, names.Expand).Filter(program, site)
	}
	relay.Join(program, site)
}

// afterPeek holds reads back until the hang-up watcher has let go of the reader.
type afterPeek struct {
	*Conn
	peeked <-chan struct{}
	ctx    context.Context
}

func (c *afterPeek) Read(p []byte) (int, error) {
	<-c.peeked
	if err := c.ctx.Err(); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

func (s *server) answer(ctx context.Context, req request, socket net.Conn) (r reply, stream Stream, err error) {
	switch req.Op {
	case opProbe:
	case opStatus:
		r.Release = Release
		r.Status, err = s.router.Status(ctx)
	case opWatch:
		err = s.watch(ctx, socket)
	case opReload:
		err = s.router.Reload(ctx)
	case opWaitSaved:
		err = s.router.WaitSaved(ctx, req.Name)
	case opWaitCaughtUp:
		err = s.router.WaitCaughtUp(ctx)
	case opBlocks:
		var blocks []claim.Address
		blocks, err = s.router.Blocks(ctx)
		r.Blocks = packBlocks(blocks)
	case opClaims:
		var claims []claim.Claim
		claims, err = s.router.Claims(ctx, unpackBlocks(req.Blocks))
		for i := range claims {
			r.Claims = append(r.Claims, claims[i][:])
		}
	case opPing:
		r.RTT, err = s.router.Ping(ctx, req.Name)
	case opDial:
		stream, err = s.router.Dial(ctx, req.Network, req.Name, req.Port)
		if err == nil {
			r.Speech = relay.SpeechOf(stream)
		}
	case opOpen:
		if opener, ok := s.router.(Opener); ok {
			stream, err = opener.Open(ctx, req.Name, req.Port)
		} else {
			err = errors.ErrUnsupported
		}
	case opConfirm:
		if confirmer, ok := s.router.(Confirmer); ok {
			r.WasHeld, err = confirmer.Confirm(ctx, string(req.Path))
		} else {
			err = errors.ErrUnsupported
		}
	case opWaitKept:
		if sealer, ok := s.router.(Sealer); ok {
			err = sealer.WaitKept(ctx)
		} else {
			err = errors.ErrUnsupported
		}
	case opWaitWarned:
		if warner, ok := s.router.(Warner); ok {
			r.Unwarned, err = warner.AwaitWarned(ctx, req.Name)
		} else {
			err = errors.ErrUnsupported
		}
	case opKeepers, opDialKeeper, opMending:
		return s.answerHistorian(ctx, req)
	case opDeliver, opCollect:
		r, err = s.answerPostman(ctx, req)
	case opReadRelease:
		if reader, ok := s.router.(ReleaseReader); ok {
			r.Bytes, err = reader.ReadRelease(ctx, req.Name, req.File, req.Offset)
		} else {
			err = errors.ErrUnsupported
		}
	case opListen:
		err = s.listen(ctx, req, socket)
	case opAccept:
		stream, err = s.accept(ctx, req.Listener)
		r.Reader = ReaderOf(stream)
	default:
		err = fmt.Errorf("this router does not know the request %q; restart it after an upgrade", req.Op)
	}
	return r, stream, err
}

// listen publishes a port until the client hangs up.
func (s *server) listen(ctx context.Context, req request, socket net.Conn) error {
	listener, err := s.router.Listen(ctx, req.Network, req.Name, req.Port)
	if err != nil {
		return err
	}
	l := &lease{visitors: make(chan Stream), over: ctx.Done()}
	id := 1 + rand.Uint64N(maxListenerID)
	s.mu.Lock()
	s.listeners[id] = l
	s.mu.Unlock()

	go l.fill(listener)
	if writeLine(socket, reply{Listener: id}) == nil {
		<-ctx.Done()
	}
	s.mu.Lock()
	delete(s.listeners, id)
	s.mu.Unlock()
	return listener.Close()
}

func (l *lease) fill(listener Listener) {
	for {
		visitor, err := listener.Accept()
		if err != nil {
			return
		}
		select {
		case l.visitors <- visitor:
		case <-l.over:
			if unread, ok := visitor.(interface{ Refuse() }); ok {
				unread.Refuse() // so that it goes on to any other holder
			} else {
				visitor.Abort()
			}
		}
	}
}

var errNoListener = errors.New("the port is no longer published")

func (s *server) accept(ctx context.Context, id uint64) (Stream, error) {
	s.mu.Lock()
	l := s.listeners[id]
	s.mu.Unlock()
	if l == nil {
		return nil, errNoListener
	}
	select {
	case visitor := <-l.visitors:
		return visitor, nil
	case <-l.over:
		return nil, errNoListener
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
