package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lanternwick.org/wick/internal/core/witness"
	"lanternwick.org/wick/internal/member/home"
)

// Rivals that have not seen each other are ordered by time, and either the machine's clock or its witnesses may be wrong.
// So a claim is dated by the earlier of the two, once that has passed what the later said as the command began.
// If either is right, the date lies within the command's run: journal/claims-by-the-clock.md.

// mostApart is the largest difference between the two that is waited out.
const mostApart = 30 * time.Second

var errUnordered = errors.New("the new claim is saved, but could lose to an earlier one that this router has not heard of")

var errOutOfTurn = errors.New("another claim has just taken this tick")

// firstTurn returns how far the machine's clock is ahead of its witnesses', and how long it is until a claim can be dated later than began.
func (c *claiming) firstTurn(ctx context.Context, began time.Time) (ahead, wait time.Duration) {
	for giveUp := time.Now().Add(witness.Patience); !c.clockIsRight; time.Sleep(startInterval) {
		status, err := c.status(ctx) // without it, there is only the machine's clock
		if err != nil || status.ClockChecked || !friendUp(status) || time.Now().After(giveUp) {
			ahead = -time.Duration(status.ClockBehind) * time.Second
			break
		}
	}
	wait = home.TickLength
	if ahead != 0 && ahead.Abs() <= mostApart {
		wait += ahead.Abs() + 2*time.Second // witnesses tell whole seconds
	}
	if wait -= time.Since(began); wait > home.TickLength {
		c.sayf("Waiting %v, since this machine's clock differs from other routers'...", wait.Round(time.Second))
	}
	return ahead, wait
}

// nextTurn returns how much longer claims on the named blocks must wait, because of others that were signed meanwhile.
func (c *claiming) nextTurn(owner home.Owner, names []string) (wait time.Duration) {
	for _, name := range names {
		address, _ := owner.Find(name)
		wait = max(wait, owner.UntilTurn(name, c.Newest[address]))
	}
	return wait
}

func awaitTurn(ctx context.Context, wait time.Duration) error {
	select {
	case <-time.After(wait):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// checkOrder fails if one of the claims that a command has signed may not have its place in time.
func checkOrder(before home.Owner, blocks []home.Block, ahead time.Duration) error {
	for i := range blocks {
		b := &blocks[i]
		if was := before.State.BlockAt(b.Address); was != nil && was.Claim == b.Claim {
			continue
		}
		key, err := before.Key(b.Name)
		if err != nil { // a new block has no rival
			continue
		}
		if ahead.Abs() > mostApart {
			return fmt.Errorf("%w, since this machine's clock is %v %s other routers'. Set it and rekey again, or rekey with --clock-is-right",
				errUnordered, ahead.Abs(), either(ahead > 0, "ahead of", "behind"))
		}
		if lead := key.Lead(&b.Claim, time.Now()); lead > 0 {
			return fmt.Errorf("%w, since the last claim on %s is dated ahead of this machine's clock. Rekey again in %v", errUnordered, b.Name, lead.Round(time.Second))
		}
	}
	return nil
}
