package engine

import (
	"context"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/stream"
	"lanternwick.org/wick/internal/web/hiding"
)

const (
	// openingWait is how long a connection waits for its program's first bytes,
	// so that they can travel with the hello. Only protocols in which the
	// server speaks first wait it out.
	openingWait = 100 * time.Millisecond
	// AnswerWait outlasts the 30 s within which the mesh repairs a failure.
	AnswerWait = 45 * time.Second
	// leftWait lets a request arrive whose program has never meant to read the answer.
	leftWait = 3 * time.Second
)

// Prepare returns a connection to a block whose claim is known. It starts with its first Write. A starved router waits first, or refuses.
func (e *Engine) Prepare(ctx context.Context, link claim.Link, service session.Service) (*Conn, error) {
	leave, err := e.awaitPlace(ctx, link)
	if err != nil {
		return nil, err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.counts.Dialled++
	c := e.newConn(link.Block, service)
	c.link, c.dialled, c.leavePlace = link, true, leave
	c.user, c.chosen = stream.VisitOf(ctx), stream.VisitIsChosen(ctx)
	c.away = stream.AwayOf(ctx)
	c.timer = time.AfterFunc(openingWait, c.Start)
	return c, nil
}

// start dials, if that is still to do, and returns how much of first it took along. It runs under the lock.
func (c *Conn) start(first []byte, opening session.Opening) int {
	if c.stream != nil {
		return 0
	}
	if opening.User = c.user; c.chosen {
		opening.Continues, opening.Apart = true, false
	}
	c.attach(c.e.node.Open(c.e.Now(), c.link, c.service, first, opening))
	if early := uint64(opening.Early); c.expected > early {
		c.stream.Expect(c.expected - early)
	}
	if c.wantsReceipt {
		c.stream.WantReceipt()
	}
	c.timer.Stop()
	c.expectAnswer(AnswerWait)
	return opening.Early
}

// expectAnswer ends the connection unless it is answered in time, and sooner if the router is offline. It runs under the lock.
func (c *Conn) expectAnswer(within time.Duration) {
	const step = AnswerWait / 5
	c.timer = time.AfterFunc(step, func() {
		var cause error
		c.e.mu.Lock()
		switch {
		case c.stream.Established() || c.failure != nil:
		case c.e.options.Offline != nil && c.e.options.Offline():
			cause = stream.ErrOffline
		case within <= step && c.away == stream.AwayAtLast && c.stream.LongAway():
			cause = stream.ErrAway
		case within <= step:
			cause = stream.ErrUnreachable
		default:
			c.expectAnswer(within - step)
		}
		c.e.mu.Unlock()
		if cause != nil {
			c.end(cause, (*session.Stream).Abort)
		}
	})
}

// giveUpSoon follows the program's close. If that has only asked for pages, an unanswered dial is not worth its retries. It runs under the lock.
func (c *Conn) giveUpSoon() {
	if !c.fetching || c.stream.Established() || c.stream.Err() != nil {
		return
	}
	time.AfterFunc(leftWait, func() {
		c.e.With(func(time.Duration, *node.Node) {
			if !c.stream.Established() && c.stream.Err() == nil {
				c.stream.Abort()
			}
		})
	})
}

// Start dials now, if the connection has not started yet.
func (c *Conn) Start() { c.startEmpty(session.Opening{}) }

// Connect dials for a program that waits for the handshake, and returns once the holder has answered.
func (c *Conn) Connect(ctx context.Context) error {
	c.startEmpty(session.Opening{Awaited: c.service.Kind == session.TCP})
	return c.AwaitHandshake(ctx)
}

func (c *Conn) startEmpty(opening session.Opening) {
	c.e.With(func(time.Duration, *node.Node) {
		if c.failure == nil {
			c.start(nil, opening)
		}
	})
}

// Ask starts with a question that is safe to repeat, and prefers the holder that pick selects.
func (c *Conn) Ask(question []byte, pick byte) error {
	c.e.With(func(time.Duration, *node.Node) {
		if c.failure == nil {
			question = question[c.start(question, session.Opening{Early: len(question)}):]
			c.stream.Prefer(pick)
		}
	})
	_, err := c.Write(question) // what the hello has not taken along
	return err
}

// AwaitHandshake returns once the other end of a started connection has answered.
func (c *Conn) AwaitHandshake(ctx context.Context) error {
	return c.waitUntil(ctx, func() bool { return c.stream.Established() })
}

// AwaitVisitor returns once a holder may act on what an accepted connection has brought.
func (c *Conn) AwaitVisitor(ctx context.Context) error {
	return c.waitUntil(ctx, func() bool { return hiding.MayServe(c.stream) })
}

// Named implements serve.Naming.
func (c *Conn) Named() (link claim.Link, named bool) {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	return c.stream.Link(), !c.stream.Unnamed()
}

// AwaitName implements serve.Naming.
func (c *Conn) AwaitName(ctx context.Context) error {
	return c.waitUntil(ctx, func() bool { return !c.stream.Unnamed() })
}

// Speech is for relay.SpeechOf. Only the holder knows that of any port but the web's own.
func (c *Conn) Speech() claim.Speech {
	if c.service.Port == claim.WebPort {
		return claim.HTTP
	}
	c.Start()
	_ = c.AwaitHandshake(context.Background()) // after a failure no byte passes
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	if c.stream == nil {
		return claim.Raw
	}
	return c.stream.Speech()
}
