package engine

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/owner"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/network"
	"lanternwick.org/wick/internal/router/udp"
	"lanternwick.org/wick/internal/web/fetch"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var web = session.Service{Kind: session.TCP, Port: 80}

// pair starts two friends. The second holds a block, and passes on its visitors.
func pair(t *testing.T) (reader *Engine, link claim.Link, visitors chan *Conn) {
	var engines [2]*Engine
	visitors = make(chan *Conn, 8)
	for i := range engines {
		e := New(t.Context(), Options{BeforeFlush: func(time.Duration) {}})
		_, err := e.Start(node.Config{
			Secret: [32]byte{1, byte(i)}, Rand: rand.NewChaCha8([32]byte{byte(i)}), Store: directory.NewMemoryStore(),
			Save: func([]byte) {}, Unix: func() int64 { return time.Now().Unix() },
			Published: func(claim.Address, session.Service) bool { return true },
			Accept:    func(s *session.Stream) { visitors <- e.Accept(s) },
		})
		check(t, err)
		socket, err := udp.Listen(network.Machine, "127.0.0.1:0")
		check(t, err)
		check(t, e.Bind(socket))
		go e.KeepFlushed()
		t.Cleanup(func() { e.Stop() })
		engines[i] = e
	}
	for i, e := range engines {
		e.With(func(now time.Duration, n *node.Node) {
			n.SetFriend(now, 0, node.TunnelKey([32]byte{1, byte(1 - i)}).Public(), []netip.AddrPort{engines[1-i].Addr()})
		})
	}
	reader, serving := engines[0], claim.ServingKey{2}
	held := claim.BlockKey{3}.Sign(claim.NetworkNamed(""), 1, serving)
	link.Block = held.Address(claim.NetworkNamed(""))
	engines[1].With(func(now time.Duration, n *node.Node) { n.Hold(now, owner.Holding{Claim: held, Key: serving}) })
	check(t, reader.AwaitFor(t.Context(), time.Minute, func() bool { return reader.node.CaughtUp() && reader.node.Directory().Has(link.Block) }))
	return reader, link, visitors
}

func TestAStarvedRouterHoldsConnectionsBack(t *testing.T) {
	long.Test(t)
	reader, link, _ := pair(t)
	var taken []*place
	reader.With(func(time.Duration, *node.Node) {
		reader.admission.starvedUntil = time.Now().Add(time.Hour)
		for range firstOpenings {
			taken = append(taken, reader.admission.ask(claim.Link{}, time.Now()))
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := reader.Prepare(ctx, link, web); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with all places taken, opening gave %v", err)
	}
	reader.With(func(time.Duration, *node.Node) { reader.admission.leave(taken[0], time.Now()) })
	stream, err := reader.Prepare(t.Context(), link, web)
	check(t, err)
	stream.Abort()
}

func TestAnAnswerEndsALinksSilence(t *testing.T) {
	long.Test(t)
	reader, link, _ := pair(t)
	reader.With(func(time.Duration, *node.Node) {
		now := time.Now()
		reader.admission.starvedUntil = now.Add(time.Hour)
		reader.admission.expire(reader.admission.ask(link, now), now)
	})
	isSilent := func() (silent bool) {
		reader.With(func(time.Duration, *node.Node) { silent = reader.admission.isSilent(&place{link: link}, time.Now()) })
		return silent
	}
	before := isSilent()
	c, err := reader.Prepare(t.Context(), link, web)
	check(t, err)
	defer c.Abort()
	c.Start()
	if check(t, c.AwaitHandshake(t.Context())); !before || isSilent() {
		t.Errorf("silent before the answer: %v, and after it: %v", before, isSilent())
	}
}

func TestAPageKeepsItsPlaceUntilItHasCome(t *testing.T) {
	long.Test(t)
	const aGet, anEmptyAnswer = "GET /film HTTP/1.1\r\nHost: a\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"
	reader, link, visitors := pair(t)
	for opening, keeps := range map[string]bool{aGet: true, "SSH-2.0-x\r\n": false, "PUT / HTTP/1.1\r\nContent-Length: 9\r\n\r\n": false} {
		near, err := reader.Prepare(t.Context(), link, web)
		check(t, err)
		followed := fetch.Follow(near)
		_, err = io.WriteString(followed, opening)
		check(t, errors.Join(err, near.AwaitHandshake(t.Context())))
		hasPlace := func() (has bool) {
			reader.With(func(time.Duration, *node.Node) { has = near.leavePlace != nil })
			return has
		}
		if hasPlace() != keeps {
			t.Errorf("once the holder has replied to %q, that it keeps its place is not %v", opening, keeps)
		}
		far := <-visitors
		_, err = io.WriteString(far, anEmptyAnswer)
		check(t, err)
		_, err = io.ReadFull(followed, make([]byte, len(anEmptyAnswer)))
		if check(t, err); hasPlace() {
			t.Errorf("%q keeps its place after a whole answer", opening)
		}
		near.Abort()
		far.Abort()
	}
}

func TestAHolderWaitsForAReaderThatHasHalfClosedToRead(t *testing.T) {
	long.Test(t)
	const size, most = 600 << 10, 512 << 10
	reader, link, visitors := pair(t)
	near, err := reader.Prepare(t.Context(), link, web)
	check(t, err)
	defer near.Abort()
	_, err = io.WriteString(near, "a request")
	check(t, errors.Join(err, near.CloseWrite()))
	far := <-visitors
	defer far.Abort()
	_, err = io.ReadAll(far)
	check(t, err)
	_, err = far.Write(make([]byte, 1000))
	check(t, err)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if far.AwaitUntaken(ended, 999) == nil {
		t.Error("the holder goes on, though its reader has read nothing")
	}
	go func() { _, _ = io.Copy(io.Discard, near) }()
	_, err = far.Write(make([]byte, size))
	check(t, errors.Join(err, far.AwaitUntaken(t.Context(), most)))
}
