package cli

import (
	"context"

	"lanternwick.org/wick/internal/member/act"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// giveUpAgain gives up each awakened block whose claim is saved, as the router also does. With no hope of that, it only tells of them.
func (c *claiming) giveUpAgain(ctx context.Context, awake []act.Awakened, hope bool) (err error) {
	for _, b := range awake {
		if hope && err == nil {
			if err = c.awaitSaved(ctx, []home.Block{b.Block}); c.rests(b.Block) {
				err = nil
			}
		}
		if hope && err == nil {
			err = c.change(ctx, func(s *home.State) error { s.Rest(b.Block.Address, b.Block.Claim); return nil })
		}
		switch name := naming.Quote(b.Block.Name); {
		case !hope || err != nil:
			c.sayf("%s was given up. It is held, with every port paused, until a friend has saved its new claim. The router then gives it up again.", b.Block.Name)
		case b.Outdated:
			c.sayf("%s is given up here, but another router had claimed it since. That one is now shut off. To serve it, run \"wick claim %s\".", b.Block.Name, name)
		default:
			c.sayf("%s stays given up%s.", b.Block.Name, either(c.NewLinks, ", and its old links are dead too", ""))
		}
	}
	return err
}

// rests reports whether the router has given an awakened block up already.
func (c *claiming) rests(awake home.Block) bool {
	state, err := c.state()
	if err != nil {
		return false
	}
	b := state.BlockAt(awake.Address)
	return b != nil && b.Claim == awake.Claim && b.Standing == home.GivenUp
}
