package control

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// A request may take long because the mesh is slow, or because the router is paused, whose socket the system still answers.
// A second request, which needs no work, tells the two apart.

const (
	// AnswerWait is how long a router may take over a request that does not involve the mesh.
	AnswerWait = 30 * time.Second
	probeEvery = 2 * time.Second
)

// ErrSilent is the error of a Watchful client whose router takes connections, and answers none.
var ErrSilent = errors.New("the router does not answer: if it is paused or stuck, restart it")

// Watchful returns a client whose requests fail once the router has been silent for AnswerWait, and name its silence if they run out
// of time before. WaitSaved, WaitCaughtUp and listeners outlast any pause.
func (c Client) Watchful() Client {
	c.watchful = true
	return c
}

func (c Client) open(ctx context.Context, req request) (*Conn, reply, error) {
	if !c.watchful || req.Op == opWaitSaved || req.Op == opWaitCaughtUp || req.Op == opAccept {
		return c.send(ctx, req)
	}
	watched, giveUp := context.WithCancelCause(ctx)
	silence := make(chan time.Duration, 1)
	go func() {
		silence <- c.probe(watched)
		giveUp(ErrSilent)
	}()
	conn, r, err := c.send(watched, req)
	giveUp(nil)
	switch silent := <-silence; {
	case err == nil:
	case errors.Is(context.Cause(watched), ErrSilent):
		err = ErrSilent
	case errors.Is(err, context.DeadlineExceeded) && silent >= probeEvery:
		err = fmt.Errorf("%w%.0w", ErrSilent, err)
	}
	return conn, r, err
}

// probe returns for how long the router has been silent, once ctx ends or that is AnswerWait.
func (c Client) probe(ctx context.Context) time.Duration {
	for {
		select {
		case <-ctx.Done():
			return 0
		case <-time.After(probeEvery):
		}
		asked := time.Now()
		asking, cancel := context.WithTimeout(ctx, AnswerWait)
		conn, _, err := c.send(asking, request{Op: opProbe})
		unanswered := err != nil && asking.Err() != nil // a refusal is an answer too
		if cancel(); unanswered {
			return time.Since(asked)
		} else if err == nil {
			conn.Abort()
		}
	}
}
