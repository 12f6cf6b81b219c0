package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/member/home"
)

const waitingForWarned = "Waiting until no second router can honour the link..."

var errUnwarned = errors.New("it is not sure that every second router will refuse the link")

// awaitWarned waits until no second router of a site can honour a revoked link to its folders, or else sets a.unsaved.
func (a *app) awaitWarned(ctx context.Context, site *home.Block) {
	var block control.Block
	var unwarned []control.Holder
	for began, told := time.Now(), false; ; time.Sleep(checkInterval / 4) {
		status, err := a.status(ctx)
		if err != nil {
			a.unsaved = unsavedError{fmt.Errorf("%w, since they could not be asked: %w", errUnwarned, err)}
			return
		}
		at := slices.IndexFunc(status.Blocks, func(b control.Block) bool { return b.Name == site.Name })
		if at < 0 {
			return
		}
		block = status.Blocks[at]
		unwarned = slices.DeleteFunc(slices.Clone(block.Holders), func(h control.Holder) bool { return !h.Unwarned })
		hopeful := slices.ContainsFunc(unwarned, func(h control.Holder) bool {
			return h.Obstacle != control.FollowerTooOld && h.Obstacle != control.FollowerOverruled || h.IsUp()
		})
		if !hopeful || time.Since(began) > control.WarningWait {
			break
		} else if !told && time.Since(began) > time.Second {
			told = true
			a.sayf(waitingForWarned)
		}
	}
	if len(unwarned) > 0 {
		a.unsaved = unsavedError{fmt.Errorf("%w.\n%s\n"+
			"The mesh passes the news on by itself. You need not repeat the command, and \"wick doctor\" warns of this for as long as it lasts", errUnwarned, describeUnwarned(unwarned))}
		return
	}
	hasProgram := slices.ContainsFunc(site.Services, func(s home.Service) bool { return s.Folder == "" })
	for _, h := range block.Holders {
		if hasProgram && h.Step != control.Invited && !h.HasLinks {
			a.sayf("Note: the second router %q is away. If it runs a program or takes deliveries for %s, it honours the link there until the news reaches it.", h.Name, site.Name)
		}
	}
}

// awaitOthersWarned is awaitWarned at a second router, which knows the others only by their number.
func (a *app) awaitOthersWarned(ctx context.Context, site *home.Block) {
	var unwarned int
	asked := make(chan error, 1)
	go func() {
		var err error
		unwarned, err = a.router().AwaitWarned(ctx, site.Address.Host())
		asked <- err
	}()
	var err error
	select {
	case err = <-asked:
	case <-time.After(time.Second):
		a.sayf(waitingForWarned)
		err = <-asked
	}
	if err != nil {
		a.unsaved = unsavedError{fmt.Errorf("%w, since they could not be asked: %w", errUnwarned, err)}
	} else if unwarned > 0 {
		a.unsaved = unsavedError{fmt.Errorf("%w.\n%d of the others did not confirm that, and nor did the first router.\n"+
			"The mesh passes the news on by itself, so you need not repeat the command", errUnwarned, unwarned)}
	}
}

func describeUnwarned(holders []control.Holder) string {
	return strings.Join(collect(holders, func(h control.Holder) string {
		if h.IsUp() {
			return fmt.Sprintf("%s has not stored the change.", h.Name)
		}
		return fmt.Sprintf("%s is away. %s.", h.Name, h.Obstacle.Explain(h.Name))
	}), "\n")
}

func (a *app) onlyFollows(site *home.Block) bool {
	state, err := a.state()
	return err == nil && state.Following(site.Address) != nil
}
