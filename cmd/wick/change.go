package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/member/home"
)

// change updates the state, and has a running router take it up.
func (a *app) change(ctx context.Context, change func(*home.State) error) error {
	dir, err := a.open()
	if err != nil {
		return err
	}
	if err := dir.Update(change); err != nil {
		return err
	}
	return a.apply(ctx)
}

// apply has a running router read its directory again. One that starts later reads it anyway.
// A router applies all that it can, so if it still answers, its complaint is about
// something else, such as a forward whose port is taken, and fails no command.
func (a *app) apply(ctx context.Context) error {
	defer a.awaitWithdrawals(ctx)
	err := a.applyAll(ctx)
	if err == nil || errors.Is(err, errNoAnswer) || errors.Is(err, control.ErrStale) {
		return err
	}
	if status, silent := a.status(ctx); silent != nil {
		return err
	} else if status.OtherRelease {
		return errors.New("the change is written, but not in effect, because another release of wick runs the router: restart it")
	}
	a.sayf("Note: %v", errors.Unwrap(err))
	return nil
}

// tellWait is how long a command waits for the mesh to save what it has withdrawn. The router keeps trying after that.
const tellWait = 5 * time.Second

func (a *app) awaitWithdrawals(ctx context.Context) {
	if state, err := a.state(); err != nil || len(state.Withdrawn) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, tellWait)
	defer cancel()
	for status, err := a.status(ctx); err == nil && status.Untold > 0 && friendUp(status); status, err = a.status(ctx) {
		time.Sleep(startInterval)
	}
}

// applyAll is apply for a change that the router may refuse.
func (a *app) applyAll(ctx context.Context) error {
	if err := a.reload(ctx); err != nil && !errors.Is(err, control.ErrNotRunning) {
		return fmt.Errorf("the change is written, but not all is in effect: %w", err)
	}
	return nil
}

// changeBlocks updates blocks and their keys, and has a running router take that up.
func (a *app) changeBlocks(ctx context.Context, change func(home.Owner) error) error {
	dir, config, err := a.settings()
	if err != nil {
		return err
	}
	if err := dir.UpdateOwner(config.Network, change); err != nil {
		return err
	}
	return a.apply(ctx)
}

func (a *app) changeBlock(ctx context.Context, typed string, change func(*home.Block) error) error {
	return a.changeNamed(ctx, typed, func(_ *home.State, b *home.Block) error { return change(b) })
}

func (a *app) changeNamed(ctx context.Context, typed string, change func(*home.State, *home.Block) error) error {
	name, err := home.CleanName("block", typed)
	if err != nil {
		return err
	}
	return a.change(ctx, func(s *home.State) error {
		if b := s.Block(name); b != nil {
			return change(s, b)
		}
		return home.NoSuchBlock(name)
	})
}

// changeOwnBlock is changeBlock for what only a block's first holder decides.
func (a *app) changeOwnBlock(ctx context.Context, typed string, change func(*home.State, *home.Block) error) error {
	return a.changeNamed(ctx, typed, func(s *home.State, b *home.Block) error {
		if err := s.CheckFirst(b); err != nil {
			return err
		}
		return change(s, b)
	})
}
