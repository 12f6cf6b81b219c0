package sealing

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/member/sealed"
)

// Pages cannot leave sooner because the member has added something. So commands keep to the pages' pace instead.

// patience is how long a wait lasts without progress. A router that starts has caught up by then, even beside a friend who is off.
const patience = 30 * time.Second

// longestBacklog is the longest that a command waits for the pages of many additions, such as hundreds of new sites.
const longestBacklog = time.Minute

// The reasons for which a wait fails. Each ends a sentence of a command's.
var (
	errNoFriendUp = errors.New("no friend is up")
	errThrifty    = fmt.Errorf("that takes %d minutes or more on a costly line", int(thriftyGap.Minutes()))
	errRefused    = errors.New("no friend who is up can write to their disk")
	errFewUp      = errors.New("the friends who are up have no room for all that you have")
	errUnknown    = errors.New("an earlier copy of this directory would not know the new friends who are up")
	errBehind     = errors.New("the router has yet to catch up")
	errSilent     = fmt.Errorf("none has done so in %v", patience)
)

// A wait is one call of WaitKept.
type wait struct {
	outcome chan error
	quietAt time.Time // before which the outcome is not told. The lock guards it.

	// lacking has the subjects of the decisions that no friend had when it began, and has had since. It is nil before that.
	lacking    map[sealed.Item]bool
	progressAt time.Time
}

// subject returns what stays of an item when a later command changes it.
func subject(item sealed.Item) sealed.Item {
	item.Data = ""
	return item
}

// WaitKept implements control.Sealer.
func (e *Exchange) WaitKept(ctx context.Context) error {
	w := &wait{outcome: make(chan error, 1)}
	e.router.Engine.With(func(time.Duration, *node.Node) { e.newWaits = append(e.newWaits, w) })
	if err := e.router.Engine.Await(ctx, func() bool { return len(w.outcome) > 0 }); err != nil {
		return err
	}
	_ = sleepUntil(ctx, w.quietAt) // the outcome holds either way
	return <-w.outcome
}

func sleepUntil(ctx context.Context, at time.Time) error {
	select {
	case <-time.After(time.Until(at)):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// release ends the waits that are over, or that nothing will end soon.
//
// Those that have lasted end at a random time before the next page. Otherwise a script's next command,
// and what the mesh sees of that, would follow just after a friend's receipt.
func (e *Exchange) release() {
	if len(e.waits) == 0 {
		return
	}
	items := e.presentItems(e.histories.After(e.config).Chosen(e.state))
	e.learnKnown(items)
	takers, hopeless := e.takers()
	if all := peersOf(e.state.Friends); len(all) > 0 && !e.copies.Fit(all, items) {
		hopeless = control.ErrNoRoomAtFriends
	} else if hopeless == nil && !e.copies.Fit(takers, items) {
		hopeless = errFewUp
	}
	unkept := slices.DeleteFunc(slices.Clone(items), func(item sealed.Item) bool { return item.IsNotice() || e.isKept(item) })
	if takes := e.pace.timeFor(e.copies.PagesFor(unkept)); hopeless == nil && e.current && e.fetchedAll(takers) && takes > longestBacklog {
		hopeless = fmt.Errorf("passing on all that you have added takes the router about %d minutes", int(takes.Minutes())+1)
	}
	lacking, now, silent := subjects(unkept), time.Now(), errSilent
	if !e.current {
		silent = errBehind
	}
	quietAt := e.pace.anyTimeBeforeNext(now)
	e.router.Engine.With(func(time.Duration, *node.Node) {
		e.waits = slices.DeleteFunc(e.waits, func(w *wait) bool {
			if w.lacking != nil {
				w.quietAt = quietAt
			}
			return w.end(lacking, now, hopeless, silent)
		})
	})
}

// end reports whether the wait is over, given the subjects that friends lack now.
func (w *wait) end(lacking map[sealed.Item]bool, now time.Time, hopeless, silent error) bool {
	had := len(w.lacking)
	if w.lacking == nil {
		w.lacking = maps.Clone(lacking)
	}
	if maps.DeleteFunc(w.lacking, func(item sealed.Item, _ bool) bool { return !lacking[item] }); len(w.lacking) != had {
		w.progressAt = now
	}
	switch {
	case len(w.lacking) == 0:
		w.outcome <- nil
	case hopeless != nil:
		w.outcome <- hopeless
	case now.Sub(w.progressAt) >= patience:
		w.outcome <- silent
	default:
		return false
	}
	return true
}

// takers returns the friends who may soon store a page, or why there is none.
func (e *Exchange) takers() (friends []sealed.Peer, _ error) {
	up := e.up()
	for _, l := range up {
		if !l.thrifty && !e.copies.Refuses(l.friend) {
			friends = append(friends, l.friend)
		}
	}
	switch {
	case slices.ContainsFunc(friends, e.isKnown):
		return friends, nil
	case len(friends) > 0:
		return nil, errUnknown
	case len(up) == 0:
		return nil, errNoFriendUp
	case slices.ContainsFunc(up, func(l *link) bool { return l.thrifty }):
		return nil, errThrifty
	}
	return nil, errRefused
}

// fetchedAll reports whether the router knows what some friends have.
func (e *Exchange) fetchedAll(friends []sealed.Peer) bool {
	return !slices.ContainsFunc(friends, func(friend sealed.Peer) bool { return !e.copies.Ready(friend) })
}

func subjects(items []sealed.Item) map[sealed.Item]bool {
	all := map[sealed.Item]bool{}
	for _, item := range items {
		all[subject(item)] = true
	}
	return all
}
