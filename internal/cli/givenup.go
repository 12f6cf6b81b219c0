package cli

import (
	"context"
	"errors"
	"fmt"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// A block that is given up here may still be served elsewhere: it may have been claimed again since the backup was
// made, or have had a second holder. So "rekey --all" signs for it too, and holds it only until that claim is saved.

// awakened is a block that was given up, and is held for that moment.
type awakened struct {
	now      home.Block
	outdated bool // the mesh had a newer claim
}

// everyBlock names the blocks that "rekey --all" is to serve, and those that are given up.
func (c *claiming) everyBlock(owner home.Owner) (names, idle []string, _ error) {
	for _, name := range owner.OwnNames() {
		switch _, err := owner.Key(name); {
		case !givenUp(owner, name) && owner.State.Awake(owner.State.Block(name)) == nil:
			names = append(names, name)
		case err == nil:
			idle = append(idle, name)
		case c.newLinks:
			return nil, nil, fmt.Errorf("%w. If you will never serve it again, run \"wick block forget %s\"", err, home.Quote(name))
		}
	}
	if len(names)+len(idle) == 0 {
		return nil, nil, errors.New("no block of yours is here: bring them back with \"wick restore FILE\" or \"wick keys recover\", or add --phrase to take over one that this router follows")
	}
	return names, idle, nil
}

// awaken signs for given-up blocks, and holds them fully hidden with no port. Outside a seizure it leaves
// out those whose newest claim is the one whose serving key was erased.
func (c *claiming) awaken(owner home.Owner, idle []string, newest map[claim.Address]claim.Claim) (awake []awakened, _ error) {
	sign := owner.Reclaim
	if c.newLinks {
		sign = owner.Renew
	}
	for _, name := range idle {
		b := owner.State.Block(name)
		unsaved := b != nil && owner.State.Rest(b.Address, b.Claim)
		if !givenUp(owner, name) {
			return nil, errChanged(name)
		}
		known := newest[b.Address]
		outdated := known.Beats(&b.Claim)
		if !outdated && !unsaved && !c.newLinks {
			continue
		}
		if err := sign(name, &known, home.AsBefore); err != nil {
			return nil, err
		}
		owner.State.Awaken(b, !outdated)
		awake = append(awake, awakened{b.Clone(), outdated})
	}
	return awake, nil
}

// giveUpAgain gives up each awakened block whose claim is saved, as the router also does. With no hope of that, it only tells of them.
func (c *claiming) giveUpAgain(ctx context.Context, awake []awakened, hope bool) (err error) {
	for _, b := range awake {
		if hope && err == nil {
			if err = c.awaitSaved(ctx, []home.Block{b.now}); c.rests(b.now) {
				err = nil
			}
		}
		if hope && err == nil {
			err = c.change(ctx, func(s *home.State) error { s.Rest(b.now.Address, b.now.Claim); return nil })
		}
		switch name := home.Quote(b.now.Name); {
		case !hope || err != nil:
			c.sayf("%s was given up. It is held, with every port paused, until a friend has saved its new claim. The router then gives it up again.", b.now.Name)
		case b.outdated:
			c.sayf("%s is given up here, but another router had claimed it since. That one is now shut off. To serve it, run \"wick claim %s\".", b.now.Name, name)
		default:
			c.sayf("%s stays given up%s.", b.now.Name, either(c.newLinks, ", and its old links are dead too", ""))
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
