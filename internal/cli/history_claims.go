package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/history"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// This file has what becomes of erasures when a new claim shuts second routers off.

// stopErasures comes after a rekey. A copy stops its own erasures then, but one that is retired or put back needs their notices.
// An order that no copy is known to have begun is still repeated, and the member is told so.
func (c *claiming) stopErasures(ctx context.Context, blocks []home.Block) error {
	if !c.Rekey || c.Retiring != "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, followerWait+time.Duration(len(blocks))*time.Second)
	defer cancel()
	var stopped []string
	for _, b := range blocks {
		book, begun, standing := c.keeperAt(b.Address.Host(), ""), []string{}, 0
		orders, _ := history.Orders(ctx, book) // without the router, the copies still stop their own
		for _, o := range orders {
			if o.Waits > time.Now().UnixMilli() {
				begun = append(begun, o.Token)
			} else if o.Waits == 0 {
				standing++
			}
		}
		if len(begun) > 0 {
			_ = history.Amend(ctx, book, history.Amendment{Cancel: begun}) // no follower takes an order that has a notice
			c.sayf("Of %s, this cancels %s that had begun to wait.", b.Name, plural(len(begun), "erasure"))
		}
		if stopped = append(stopped, begun...); standing > 0 {
			c.sayf("This router still repeats %s of %s to any second router that has never had that. To stop it, run \"wick history erase %s / --cancel\".",
				plural(standing, "erasure"), b.Name, naming.Quote(b.Name))
		}
	}
	if len(stopped) == 0 {
		return nil
	}
	return cmp.Or(c.noteCancelled(stopped), c.apply(ctx))
}

// upholdErasures comes before the claim that retires a second router, which would otherwise stop that router's erasures as a rekey does.
// It returns what to tell the member once the router is retired. No failure keeps it from being so.
func (c *claiming) upholdErasures(ctx context.Context, owner home.Owner, name string) (told func()) {
	b := owner.State.Block(name)
	key, err := owner.Key(name)
	if c.Retiring == "" || b == nil || err != nil {
		return func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, followerWait)
	defer cancel()
	source, upheld := c.keeperAt(b.Address.Host(), c.Retiring), map[string][]byte{}
	var all []history.Recollection
	if err = errors.New("it was out of reach"); c.followersThat(ctx, control.Holder.IsUp)[follower{name, c.Retiring}] {
		all, err = history.Summaries(ctx, source)
	}
	waits := map[string]int64{} // for as long as that router is off, of which this one will hear nothing
	for _, r := range all {
		for _, e := range r.Erasures {
			upheld[e.Token], waits[e.Token] = history.Uphold(key.Key, e.Token), math.MaxInt64
		}
	}
	if len(upheld) > 0 {
		err = history.Amend(ctx, source, history.Amendment{Uphold: upheld})
	}
	ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), control.AnswerWait)
	defer cancel()
	book := c.keeperAt(b.Address.Host(), "")
	_ = history.Amend(ctx, book, history.Amendment{Waits: waits}) // or else only --cancel stops them
	orders, _ := history.Orders(ctx, book)                        // without the router, the member gets the general warning
	if err == nil && slices.ContainsFunc(all, func(r history.Recollection) bool { return slices.ContainsFunc(orders, r.Lacks) }) {
		err = errors.New("it had yet to take them all")
	}
	if err == nil {
		return func() { c.sayUpheld(b, all) }
	}
	return func() {
		if len(upheld)+len(orders) == 0 {
			c.sayf(erasuresStopped)
			return
		}
		c.unsaved = errors.Join(c.unsaved, unsavedError{fmt.Errorf("%q was not told that your erasures stand, since %w. %s", c.Retiring, err, erasuresStopped)})
	}
}

func (c *claiming) sayUpheld(b *home.Block, all []history.Recollection) {
	count := 0
	for _, r := range all {
		count += len(r.Erasures)
	}
	if count > 0 {
		c.sayf("It still carries out %s that you have ordered for %s.", plural(count, "erasure"), b.Name)
	}
	c.sayf(`Only its own member can now erase anything else there, with "wick history erase --now".`)
}
