package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// A block that is given up here may still be served elsewhere: it may have been claimed again since the backup was
// made, or have had a second holder. So "rekey --all" signs for it too, and holds it only until that claim is saved.

// awakened is a block that was given up, and is held for that moment.
type awakened struct {
	was, now home.Block
	outdated bool // the mesh had a newer claim
}

// everyBlock names the blocks that "rekey --all" is to serve, and those that are given up.
func (c *claiming) everyBlock(owner home.Owner) (names, idle []string, _ error) {
	for _, name := range owner.OwnNames() {
		switch _, err := owner.Key(name); {
		case !givenUp(owner, name):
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
		if !givenUp(owner, name) {
			return nil, errChanged(name)
		}
		b := owner.State.Block(name)
		was, known := b.Clone(), newest[b.Address]
		outdated := known.Beats(&b.Claim)
		if !outdated && !c.newLinks {
			continue
		}
		if err := sign(name, &known, home.AsBefore); err != nil {
			return nil, err
		}
		b.PausePorts()
		b.Hide()
		awake = append(awake, awakened{was, b.Clone(), outdated})
	}
	return awake, nil
}

// giveUpAgain gives up each awakened block whose claim is saved. With no hope of that, it only tells of them.
func (c *claiming) giveUpAgain(ctx context.Context, awake []awakened, hope bool) (err error) {
	for _, b := range awake {
		if hope && err == nil {
			err = c.awaitSaved(ctx, []home.Block{b.now})
		}
		if hope && err == nil {
			err = c.change(ctx, b.giveUp)
		}
		switch name := home.Quote(b.now.Name); {
		case !hope || err != nil:
			c.sayf("%s was given up. It is held, with every port paused, so that its new claim gets out. Once \"wick status\" calls it saved, run \"wick block give-up %s\".", b.now.Name, name)
		case b.outdated:
			c.sayf("%s is given up here, but another router had claimed it since. That one is now shut off. To serve it, run \"wick claim %s\".", b.now.Name, name)
		default:
			c.sayf("%s stays given up, and its old links are dead too.", b.now.Name)
		}
	}
	return err
}

func (a awakened) giveUp(s *home.State) error {
	if b := s.BlockAt(a.now.Address); b != nil && b.Claim == a.now.Claim {
		if b.Standing = home.GivenUp; !a.outdated && len(b.Services) == 0 && slices.Equal(b.Paused, a.now.Paused) {
			b.Services, b.Paused, b.Legs, b.AllGuards = a.was.Services, a.was.Paused, a.was.Legs, a.was.AllGuards
		}
	}
	return nil
}
