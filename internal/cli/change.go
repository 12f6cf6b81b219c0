package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// change updates the state, and has a running router take it up.
func (a *app) change(ctx context.Context, change func(*home.State) error) error {
	dir, err := a.open()
	if err != nil {
		return err
	}
	taken := a.beforeChange()
	var onlyHere []string
	var unboxed int
	if err := dir.Update(func(s *home.State) error {
		if err := a.checkPremise(s); err != nil {
			return err
		}
		had, shared, restored := breadths(s), s.ServedElsewhere(), restoredPorts(s)
		unboxed = s.UnboxedLinks()
		spares := len(s.Spares)
		err := change(s)
		if len(s.Spares) > spares { // the notice of a spare link takes nothing back
			taken.withdrawn = len(s.Withdrawn)
		}
		taken.elsewhere = s.NoLongerServed(shared)
		for name, has := range breadths(s) {
			if was, ok := had[name]; ok && (has.parts < was.parts || has.main != was.main) {
				taken.narrowed = append(taken.narrowed, name)
			}
		}
		left := restoredPorts(s)
		onlyHere = slices.DeleteFunc(blockNames(s), func(name string) bool { return left[name] >= restored[name] })
		return err
	}); err != nil {
		return err
	}
	for _, name := range onlyHere {
		a.sayf("This holds on this router only. %s came from a backup, so the router that made it, and any second router of that one, may go on serving it.\n"+
			"To shut them off, run \"wick rekey %s\".", name, naming.Quote(name))
	}
	if err := a.end(ctx, taken); err != nil || a.onlyHere {
		return err
	}
	if state, err := a.state(); err == nil && state.UnboxedLinks() > unboxed {
		a.sayf("The secret link is only on this disk until a friend whom you have confirmed is up.")
	}
	return nil
}

// checkPremise asks only once, since the command's own change alters what the member saw.
func (a *app) checkPremise(s *home.State) error {
	premise := a.premise
	if a.premise = nil; premise == nil {
		return nil
	}
	return premise(s)
}

// A breadth is what a block can lose: so many ports, readers and holders, and its main link.
type breadth struct {
	parts int
	main  home.Link
}

// breadths returns that of each block, by its name.
func breadths(s *home.State) map[string]breadth {
	counts := map[string]breadth{}
	for i := range s.Blocks {
		b := &s.Blocks[i]
		counts[b.Name] = breadth{len(b.Services) + len(b.Paused) + len(b.Links.Readers) + len(b.Holders), b.Links.Successor}
	}
	return counts
}

// restoredPorts counts the ports of each block that has a backup's claim. The routers that had that claim before do not follow this one.
func restoredPorts(s *home.State) map[string]int {
	counts := map[string]int{}
	for i := range s.Blocks {
		if b := &s.Blocks[i]; b.Copied && b.Standing == home.Held && s.Following(b.Address) == nil {
			counts[b.Name] = len(b.Services) + len(b.Paused)
		}
	}
	return counts
}

// apply has a running router read its directory again. One that starts later reads it anyway.
// A router applies all that it can, so if it still answers, its complaint is about
// something else, such as a forward whose port is taken, and fails no command.
func (a *app) apply(ctx context.Context) error {
	err := a.applyAll(ctx)
	if err == nil || errors.Is(err, control.ErrSilent) || errors.Is(err, control.ErrNoSocket) || errors.Is(err, control.ErrStale) {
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

// applyAll is apply for a change that the router may refuse.
func (a *app) applyAll(ctx context.Context) error {
	if err := a.reload(ctx); err != nil && !errors.Is(err, control.ErrNotRunning) {
		return fmt.Errorf("the change is written, but not all is in effect: %w", err)
	}
	return nil
}

// checkNetwork keeps a claim of one network from a router that has yet to leave another.
func (a *app) checkNetwork(ctx context.Context, settings config.Config) error {
	if state, err := a.state(); err != nil || len(state.Blocks) > 0 { // no command changes the network of those
		return nil
	}
	if status, err := a.status(ctx); err == nil && status.Network != settings.Network {
		return fmt.Errorf("nothing was changed, since the router still runs on the network %q, and not on %q: restart it, and run this again", status.Network, settings.Network)
	}
	return nil
}

// changeBlocks updates blocks and their keys, and has a running router take that up.
func (a *app) changeBlocks(ctx context.Context, change func(home.Owner) error) error {
	dir, config, err := a.settings()
	if err != nil {
		return err
	}
	if err := a.checkNetwork(ctx, config); err != nil {
		return err
	}
	taken := a.beforeChange()
	if err := dir.UpdateOwner(config.Network, change); err != nil {
		return err
	}
	return a.end(ctx, taken)
}

func (a *app) changeBlock(ctx context.Context, typed string, change func(*home.Block) error) error {
	return a.changeNamed(ctx, typed, func(_ *home.State, b *home.Block) error { return change(b) })
}

func (a *app) changeNamed(ctx context.Context, typed string, change func(*home.State, *home.Block) error) error {
	name, err := naming.Clean("site", typed)
	if err != nil {
		return err
	}
	return a.change(ctx, func(s *home.State) error {
		if b := s.Block(name); b != nil {
			return change(s, b)
		}
		return home.NoSuchBlock(name, blockNames(s))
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
