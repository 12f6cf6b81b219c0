package cli

import (
	"context"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/member/card"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// news returns what the router knows of the mesh now. A stopped router knows nothing.
func (a *app) news(ctx context.Context) home.Mesh { return a.newsWithin(ctx, 0) }

// newsWithin is news that gives a running router some time to catch up.
func (a *app) newsWithin(ctx context.Context, patience time.Duration) (mesh home.Mesh) {
	_, config, err := a.settings()
	mesh.Network = claim.NetworkNamed(config.Network)
	if err != nil {
		return mesh
	}
	for began := time.Now(); ; time.Sleep(startInterval) {
		status, err := a.status(ctx)
		if err != nil {
			return mesh
		}
		if current := status.CaughtUp && friendUp(status); current || len(status.Friends) == 0 || time.Since(began) >= patience {
			mesh.Has, err = a.claimed(ctx)
			mesh.Current = current && err == nil
			return mesh
		}
	}
}

// printLosses shows what the mesh's notices have taken from this router.
func (a *app) printLosses(state *home.State) {
	if len(state.Losses) > 0 {
		a.printf("\nTaken back on another router, or on a later copy of this disk (add again what you still want)")
	}
	for _, loss := range state.Losses {
		what := printable(loss.What) + either(loss.Paused, " (only paused here)", "")
		if b := state.BlockAt(loss.Block.Block); b != nil {
			what = b.Name + ": " + what
		}
		a.printf("  %s", what)
		if loss.IsFriend() {
			a.printf("    Until this router heard of that, they may have had a tunnel to it, and seen its address.")
		}
		if loss.LastFriend != nil {
			a.printWayBack(loss.LastFriend)
		}
	}
}

// printWayBack shows the card of a friend who was removed. That of one who was never confirmed may be a stranger's.
func (a *app) printWayBack(f *home.Friend) {
	_, config, _ := a.settings() // a warning tells of those that cannot be read
	if line, err := (card.Card{Network: config.Network, Key: tunnel.PublicKey(f.Key), Addresses: f.Addresses}).Encode(); err == nil && !f.Unconfirmed {
		a.printf("    If you had added them again since, run: wick friend add %s %s", naming.Quote(f.Name), line)
	}
}

// printRemarks shows what friends have given back, other than what is paused.
func (a *app) printRemarks(state *home.State) {
	_, config, _ := a.settings() // a warning tells of those that cannot be read
	remarks := slices.DeleteFunc(state.Remarks(config), func(remark string) bool { return remark == home.KeysAgain && !a.hasKeys() })
	if len(remarks) > 0 {
		a.printf("\nFrom a later copy of this disk, as your friends have kept it")
	}
	for _, remark := range remarks {
		a.printf("%s", wrap("  ", remark))
	}
}
