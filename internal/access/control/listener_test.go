package control

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"lanternwick.org/wick/internal/network"
)

// hosting is a router on which each listener has one visitor waiting, who sends the block's name.
type hosting struct {
	Router
	t *testing.T
}

type oneVisitor chan Stream

func (h hosting) Listen(_ context.Context, _, block string, _ uint16) (Listener, error) {
	near, far := connPair(h.t)
	_, err := far.Write([]byte(block))
	l := make(oneVisitor, 1)
	l <- near
	return l, errors.Join(err, far.Close())
}

func (l oneVisitor) Accept() (Stream, error) {
	if visitor, ok := <-l; ok {
		return visitor, nil
	}
	return nil, net.ErrClosed
}

func (l oneVisitor) Close() error {
	close(l)
	return nil
}

func TestAListenerGetsNoVisitorsFromTheNextRouter(t *testing.T) {
	dir := t.TempDir()
	listen := func(block string) (_ Listener, stopRouter func()) {
		socket, err := ListenSocket(network.Machine, dir)
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		stopped := make(chan struct{})
		go func() {
			defer close(stopped)
			Serve(ctx, socket, hosting{t: t})
		}()
		l, err := NewClient(dir).Listen(ctx, "tcp", block, 80)
		if err != nil {
			t.Fatal(err)
		}
		return l, func() { cancel(); <-stopped }
	}
	diary, stop := listen("diary")
	stop()
	poems, stop := listen("poems")
	defer stop()
	if visitor, err := diary.Accept(); err == nil {
		sent, _ := io.ReadAll(visitor)
		t.Fatalf("the old listener of diary got a visitor of %s", sent)
	}
	visitor, err := poems.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer visitor.Abort()
	if sent, err := io.ReadAll(visitor); string(sent) != "poems" {
		t.Errorf("the new listener got %q, %v", sent, err)
	}
}

func TestAHalfCloseIgnoresTheWriteDeadline(t *testing.T) {
	near, far := connPair(t)
	defer near.Abort()
	defer far.Abort()
	_ = near.SetWriteDeadline(time.Unix(1, 0))
	if err := near.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadAll(far); err != nil {
		t.Errorf("the other side got %v", err)
	}
}

func TestAFailedHalfCloseFailsAgain(t *testing.T) {
	near, far := connPair(t)
	defer far.Abort()
	near.Abort()
	if first, second := near.CloseWrite(), near.CloseWrite(); first == nil || second == nil {
		t.Errorf("got %v, then %v", first, second)
	}
}

// refusable is a visitor that says how it was ended.
type refusable struct {
	Stream
	refused *bool
}

func (r refusable) Abort()  {}
func (r refusable) Refuse() { *r.refused = true }

func TestTheNextVisitorOfAClosedListenerIsRefusedAndNotReset(t *testing.T) {
	over, visitors, refused := make(chan struct{}), make(oneVisitor, 1), false
	visitors <- refusable{refused: &refused}
	close(over)
	close(visitors)
	(&lease{visitors: make(chan Stream), over: over}).fill(visitors)
	if !refused {
		t.Error("it cannot go on to another holder")
	}
}
