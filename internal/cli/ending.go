package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// Every command that changes a decision ends here. One that takes something back succeeds only once a friend has stored
// the news, since that is all that keeps an old disk from undoing it, and all that tells a site's other routers.
// One that adds something waits until a friend has that, or else says so. Losing it lets nobody in, so the command
// succeeds if the router will pass it on by itself.

// exitUnsaved is the status of a command whose change holds here, and that no friend has stored yet.
const exitUnsaved = 3

// savingWait is how long saving may take with a friend up: docs/promises.md.
const savingWait = 2 * time.Minute

// usualKeeping is how long a command waits for a sealed page without a word.
const usualKeeping = 9 * time.Second

var errReplaced = errors.New("an older copy of this directory has been put back meanwhile: run the command again")

// An unsavedError gives a command the status exitUnsaved.
type unsavedError struct{ error }

func (e unsavedError) Unwrap() error { return e.error }

// A takeBack is what the ending must know of a change.
type takeBack struct {
	// withdrawn is the number of the state's withdrawals before the change. None is ever dropped.
	withdrawn int
	// narrowed are the blocks that have lost a port, a reader or a holder, and elsewhere those whose other holders must serve less.
	narrowed, elsewhere []string
}

// beforeChange begins a takeBack.
func (a *app) beforeChange() takeBack {
	state, err := a.state()
	if err != nil {
		return takeBack{} // no change succeeds either
	}
	return takeBack{withdrawn: len(state.Withdrawn)}
}

// end puts a change into effect, and waits until it is saved.
func (a *app) end(ctx context.Context, t takeBack) error {
	if err := a.apply(ctx); err != nil {
		return err
	}
	return a.settle(ctx, t)
}

// settle is end for a change that is in effect. If that is not saved, the command still goes on to print its result, and Run reports a.unsaved.
func (a *app) settle(ctx context.Context, t takeBack) error {
	err := a.settleTakeBack(ctx, t)
	if err == nil && a.unkept != "" {
		a.sayf("%s is only on this disk. If you put an older copy of this directory back, run the command again.", a.unkept)
	} else if err == nil && a.unsaved == nil {
		a.awaitKept(ctx)
	}
	return err
}

// awaitKept waits until friends have all that the member has added, or says that they have not.
func (a *app) awaitKept(ctx context.Context) {
	if a.onlyHere {
		return
	}
	ctx, cancel := context.WithTimeoutCause(ctx, savingWait, fmt.Errorf("that has not happened in %v", savingWait))
	defer cancel()
	kept := make(chan error, 1)
	go func() { kept <- withCause(ctx, a.router().WaitKept(ctx)) }()
	var err error
	select {
	case err = <-kept:
	case <-time.After(usualKeeping):
		a.sayf("Waiting for a friend to store this change...")
		err = <-kept
	}
	if errors.Is(err, control.ErrNotRunning) {
		err = errors.New("the router is not running")
	}
	if a.onlyHere = err != nil; errors.Is(err, control.ErrNoRoomAtFriends) && (a.adds || !a.tookBack) {
		a.roomless = unsavedError{fmt.Errorf("this is in effect, but some of what you have added stays only on this disk, since %w.\n"+
			"Add a friend, or keep a backup with \"wick backup\". You need not repeat the command", err)}
	} else if a.onlyHere {
		a.sayf("What you add is only on this disk until a friend's router has stored it, and %v. You need not repeat the command.", err)
	}
}

func (a *app) settleTakeBack(ctx context.Context, t takeBack) error {
	state, err := a.state()
	if err != nil {
		return err
	}
	if !a.takesBack && len(t.narrowed)+len(t.elsewhere) == 0 && len(state.Withdrawn) <= t.withdrawn {
		return nil
	}
	a.tookBack = true
	if err := a.awaitTold(ctx, state, t); errors.Is(err, errReplaced) {
		return err
	} else if err != nil {
		if errors.Is(err, errNoFriends) {
			err = errors.New("you have no friends")
		}
		others := ""
		if len(t.elsewhere) > 0 {
			others = fmt.Sprintf("the other routers of %s go on as before, and ", strings.Join(t.elsewhere, ", "))
		}
		a.unsaved = unsavedError{fmt.Errorf("%w: %w.\n"+
			"Until one has, %san older copy of this directory would undo it.\n"+
			"The router tells the mesh as soon as it runs with a friend up, and \"wick status\" says so until then. You need not repeat the command", control.ErrUntold, err, others)}
	} else if site := state.Block(a.revokesAt); site != nil && state.Following(site.Address) != nil {
		a.awaitOthersWarned(ctx, site)
	} else if site != nil && len(site.Holders) > 0 {
		a.awaitWarned(ctx, site)
	}
	return a.checkNewest(ctx, t.narrowed)
}

// untold counts what the mesh has yet to save, but for the notices that --stay-dark holds back and that are surely other commands'.
func (a *app) untold(status control.Status, state *home.State, t takeBack) int {
	n := status.AllUntold()
	fresh := state.Withdrawn[min(t.withdrawn, len(state.Withdrawn)):]
	if a.takesBack && a.revokesAt == "" {
		return n // it may repeat any earlier command
	} else if !slices.ContainsFunc(fresh, func(w home.Withdrawal) bool { return !w.Friend }) {
		n -= status.UntoldDark
	}
	for _, b := range status.Blocks {
		if b.Dark && b.Name != a.revokesAt && !slices.Contains(slices.Concat(t.narrowed, t.elsewhere), b.Name) {
			n -= b.Untold
		}
	}
	return n
}

// awaitTold waits until a friend has stored what a state owes the mesh, while there is hope of that.
func (a *app) awaitTold(ctx context.Context, state *home.State, t takeBack) error {
	ctx, cancel := context.WithTimeoutCause(ctx, savingWait, fmt.Errorf("the mesh has not answered in %v", savingWait))
	defer cancel()
	if err := (&patience{app: a}).wait(ctx, "for a friend to store this change", func(ctx context.Context) error {
		for ; ; time.Sleep(startInterval) {
			if status, err := a.status(ctx); err != nil || a.untold(status, state, t) == 0 && (status.CaughtUp || len(t.narrowed) == 0) {
				return err
			}
		}
	}); err != nil {
		return err
	}
	now, err := a.state()
	if err == nil && !now.OwesAllOf(state) { // and so the router has nothing to tell
		return errReplaced
	}
	return err
}

// checkNewest fails if something was taken from a block whose claim has been replaced. The
// router with the newer claim has its own ports and links, so it need not follow this one.
func (a *app) checkNewest(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	status, _ := a.status(ctx) // without it, the state says all that is known
	state, err := a.state()
	if err != nil {
		return err
	}
	for _, name := range names {
		if isSuperseded(state, status, name) || a.hasMovedOn(ctx, state.Block(name)) {
			return fmt.Errorf("that is done on this router only, which no longer serves %s. The router with the newer claim may go on as before:"+
				" run this command there, or take the site back with \"wick rekey %s\"", name, naming.Quote(name))
		}
	}
	return nil
}

// hasMovedOn reports whether the mesh has a newer claim or newer links than a given-up block, for which the router does not watch.
func (a *app) hasMovedOn(ctx context.Context, b *home.Block) bool {
	if b == nil || b.Standing != home.GivenUp {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, control.AnswerWait)
	defer cancel()
	known, err := a.router().Claims(ctx, []claim.Address{b.Address, b.Links.Ending.Block})
	return err == nil && len(known) == 2 && (known[0].Beats(&b.Claim) || known[1] != claim.Claim{})
}

// isSuperseded goes by the status too, since the router may have yet to store what it has heard.
func isSuperseded(state *home.State, status control.Status, name string) bool {
	b := state.Block(name)
	return b != nil && b.Standing == home.Superseded || slices.ContainsFunc(status.Blocks, func(b control.Block) bool { return b.Name == name && b.Superseded })
}

// outcome returns all that is amiss with a command that has returned err.
func (a *app) outcome(err error) error { return errors.Join(err, a.unsaved, a.roomless, a.unordered) }

// exit reports how a command has ended, and returns its status.
func (a *app) exit(err error) int {
	status := 1
	if err == nil && cmp.Or(a.unsaved, a.roomless) != nil || errors.As(err, new(unsavedError)) {
		status = exitUnsaved
	} else if err == nil || errors.Is(err, errUnchecked) || errors.Is(err, errAhead) {
		status = exitUnchecked
	}
	if err = a.outcome(err); err == nil {
		return 0
	}
	a.sayf("wick: %v", err)
	return status
}
