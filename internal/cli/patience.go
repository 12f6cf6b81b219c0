package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
)

const (
	friendGrace   = 10 * time.Second // enough for a router that has just started to reach a distant friend, even by TCP
	linkGrace     = 5 * time.Second  // how long a command that can do without friends waits for their news
	startGrace    = time.Second      // enough for "wick run &" to start
	longestWait   = 5 * time.Minute
	checkInterval = time.Second
	startInterval = 50 * time.Millisecond
)

var (
	errNoFriends   = errors.New("you have no friends yet; add one with \"wick friend add NAME CARD\"")
	errNoFriendUp  = errors.New("no friend is up; \"wick doctor\" tells why")
	errUnconfirmed = errors.New("no friend whom you have confirmed is up; see \"wick friend list\"")
)

// patience decides how long one command waits for the mesh, over all that it waits for.
type patience struct {
	*app
	limit   time.Duration // 0: while a friend is up
	began   time.Time
	hadHope time.Time
}

func newPatience(a *app, cmd *cobra.Command) *patience {
	p := &patience{app: a}
	cmd.Flags().DurationVar(&p.limit, "wait", 0, "wait this long (`TIME`: 90s, 10m), even with no router or friend up")
	return p
}

// wait returns the result of a request to the router, or the reason to stop hoping for one.
func (p *patience) wait(ctx context.Context, what string, request func(context.Context) error) error {
	if p.began.IsZero() {
		p.began, p.hadHope = time.Now(), time.Now()
	}
	limit, routerLimit := longestWait, startGrace
	if p.limit > 0 {
		limit, routerLimit = p.limit, p.limit
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		giveUp(p.watch(ctx, what, limit))
	}()
	defer func() {
		giveUp(nil)
		<-watched
	}()
	for {
		err := request(ctx)
		if !errors.Is(err, control.ErrNotRunning) || time.Since(p.began) >= routerLimit {
			return withCause(ctx, err)
		}
		time.Sleep(startInterval)
	}
}

// forNews waits until the router has a friend up, and knows the claims that its friends do.
func (p *patience) forNews(ctx context.Context) error {
	return p.wait(ctx, "to learn the mesh's claims", func(ctx context.Context) error {
		for {
			if err := p.router().WaitCaughtUp(ctx); err != nil {
				return err
			}
			// A router that has lost its friends may still count as caught up.
			if status, err := p.router().Status(ctx); err != nil || status.CaughtUp && friendUp(status) {
				return err
			}
			time.Sleep(startInterval)
		}
	})
}

var friendUp = control.Status.FriendUp

func (a *app) onlyUnconfirmedUp(status control.Status) bool {
	state, err := a.state()
	return err == nil && !slices.ContainsFunc(status.Friends, func(f control.Friend) bool {
		stored := state.Friend(f.Name)
		return f.Up && (stored == nil || !stored.Unconfirmed)
	})
}

func (p *patience) watch(ctx context.Context, what string, limit time.Duration) error {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for ticks := 1; ; ticks++ {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		status, err := p.status(ctx)
		switch {
		case err != nil:
		case len(status.Friends) == 0:
			err = errNoFriends
		case !friendUp(status):
			err = errNoFriendUp
		case p.onlyUnconfirmedUp(status):
			err = errUnconfirmed
		default:
			p.hadHope = time.Now()
		}
		overdue := time.Since(p.began) >= limit
		if err != nil && (overdue || p.limit == 0 && (time.Since(p.hadHope) >= friendGrace || errors.Is(err, errNoFriends))) {
			return err
		} else if overdue {
			return fmt.Errorf("the mesh has not answered in %v; \"wick doctor\" may tell why", limit)
		}
		if ticks == 2 {
			p.sayf("Waiting %s...", what)
			if err == nil && slices.ContainsFunc(status.Blocks, func(b control.Block) bool { return b.Dark }) {
				p.sayf("Most of the mesh is out of reach, and a dark site's changes wait for it. \"wick status\" tells what you can do.")
			}
		}
	}
}
