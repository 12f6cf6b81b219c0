package sealing

import (
	"context"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/member/sealed"
)

// Pages cannot leave sooner because the member has added much. So the commands that add readers keep to the pages' pace instead.

// WaitSealable implements control.Sealer.
func (e *Exchange) WaitSealable(ctx context.Context) error {
	var turn uint64
	e.router.Engine.With(func(time.Duration, *node.Node) {
		e.waits++
		turn, e.news = e.waits, true
	})
	for range sealed.Pages {
		sent, over := e.sent.Load(), false
		if err := e.router.Engine.AwaitFor(ctx, 3*leastGap, func() bool {
			over = e.released >= turn
			return over || e.sent.Load() != sent
		}); err != nil || over {
			return err
		}
	}
	return nil
}

// release ends the waits that had begun when Run last read the state, unless waiting helps.
func (e *Exchange) release() {
	if e.waitsRead == e.released {
		return
	}
	soon := false
	e.router.Engine.With(func(_ time.Duration, n *node.Node) {
		for id, l := range e.links {
			if l != nil {
				info := n.Link(tunnel.PeerID(id))
				soon = soon || info.Up && !info.Thrifty
			}
		}
	})
	if !soon || !e.copies.Backlogged(e.presentItems(), sealed.Reader) {
		e.router.Engine.With(func(time.Duration, *node.Node) { e.released = e.waitsRead })
	}
}
