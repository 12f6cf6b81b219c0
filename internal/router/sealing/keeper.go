package sealing

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/sealed"
)

const (
	depotFolder = "sealed"
	sweepEvery  = time.Hour
)

// A keeper keeps friends' pages. It runs by itself, so that no receipt waits for work on the member's own copy, which would show.
type keeper struct {
	router     Router
	depot      depot
	custodyFor func(friend home.Key) home.Key
	inbox      mailbox

	// The rest is run's own.
	state   *home.State
	clients [tunnel.MaxPeers]client
}

// A client is one friend, as a keeper knows it.
type client struct {
	sequence node.Sequence
	file     *file         // nil until it has asked in that sequence
	writes   *rate.Limiter // lets it have the disk written no more often than an honest one does
}

func (k *keeper) run(ctx context.Context) {
	engine := k.router.Engine
	for sweepAt := time.Now(); ctx.Err() == nil; {
		engine.Lock()
		inbox, before := k.inbox.take(), k.state
		k.state, _, _ = k.router.Look()
		engine.Unlock()
		for _, f := range k.state.Friends {
			if box := inbox[f.ID]; box.sequence.Key == tunnel.PublicKey(f.Key) && len(box.messages) > 0 {
				k.router.send(box.sequence, k.answer(&k.clients[f.ID], box)...)
			}
		}
		if now := time.Now(); k.state != before || !now.Before(sweepAt) {
			sweepAt = now.Add(sweepEvery)
			k.depot.sweep(peersOf(k.state.Friends), now)
		}
		_ = engine.AwaitFor(ctx, time.Until(sweepAt), func() bool { // the clock and ctx say which it was
			state, _, _ := k.router.Look()
			return k.inbox.news || state != k.state
		})
	}
}

// answer does what some mail asks, and returns the messages that answer it.
func (k *keeper) answer(c *client, box mail) (answers [][]byte) {
	if c.writes == nil {
		c.writes = rate.NewLimiter(rate.Every(firstGap), 2*lastPages)
	}
	if c.sequence != box.sequence {
		c.sequence, c.file = box.sequence, nil
	}
	var pages []sealed.Page
	for _, message := range box.messages {
		if ask, asks := sealed.ReadAsk(message); asks && c.file == nil {
			c.file, answers = k.depot.answer(sealed.Peer(box.sequence.Key), ask)
			answers = slices.Insert(answers, 0, sealed.Custody(k.custodyFor(home.Key(box.sequence.Key))))
		} else if page := sealed.ReadPage(message); page != nil && c.file != nil && c.writes.Allow() {
			pages = append(pages, page)
		}
	}
	stored := len(pages) > 0 && k.depot.keep(c.file, pages...) == nil // a full disk shows elsewhere
	for _, page := range pages {
		answers = append(answers, page.Receipt(stored))
	}
	return answers
}
