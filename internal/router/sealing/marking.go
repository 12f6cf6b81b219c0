package sealing

import (
	"context"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/sealed"
)

// marking counts the calls of WaitMarked by how far each has come.
type marking struct {
	// Under the lock. Only Run writes the second, which is by the friends' ids.
	asked uint64
	kept  [tunnel.MaxPeers]uint64

	// The rest is Run's own. mark is the first that was made after so many were read.
	read, sent uint64
	mark       sealed.Mark
}

// markStep outlasts two pages, so that it hides one friend's receipt even if that is held back. Doubled five times, it outlasts thriftyGap.
const markStep = 4*steadyGap + 2*time.Second

// WaitMarked waits until one of some friends has a page that would show any snapshot from before the call for what it is.
// If the router has none of them any more, any friend does.
//
// It ends only after markStep, or that doubled some times. A follower sees the moment, and could match it with a friend's receipt.
func (e *Exchange) WaitMarked(ctx context.Context, friends []home.Key) error {
	began := time.Now()
	e.Changed()
	e.router.Engine.Lock()
	e.marking.asked++
	turn := e.marking.asked
	e.router.Engine.Unlock()
	if err := e.router.Engine.Await(ctx, func() bool {
		state, _, _ := e.router.Look()
		return e.marking.has(turn, state.Friends, friends)
	}); err != nil {
		return err
	}
	wait := markStep
	for wait < time.Since(began) {
		wait *= 2
	}
	return sleepUntil(ctx, began.Add(wait))
}

func (m *marking) has(turn uint64, friends []home.Friend, wanted []home.Key) bool {
	isWanted := func(f home.Friend) bool { return slices.Contains(wanted, f.Key) }
	anyDoes := !slices.ContainsFunc(friends, isWanted)
	return slices.ContainsFunc(friends, func(f home.Friend) bool { return m.kept[f.ID] >= turn && (anyDoes || isWanted(f)) })
}

// made is told the mark that each page should have.
func (m *marking) made(mark sealed.Mark) {
	if m.sent < m.read {
		m.sent, m.mark = m.read, mark
	}
}

func (e *Exchange) releaseMarked() {
	m := &e.marking
	for id, l := range e.links {
		if l != nil && m.kept[id] < m.sent && e.copies.Marked(l.friend, m.mark) {
			e.router.Engine.With(func(time.Duration, *node.Node) { m.kept[id] = m.sent })
		}
	}
}
