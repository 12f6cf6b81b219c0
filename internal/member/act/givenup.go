package act

import (
	"errors"
	"fmt"

	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// A block that is given up here may still be served elsewhere: it may have been claimed again since the backup was
// made, or have had a second holder. So "rekey --all" signs for it too, and holds it only until that claim is saved.

// Awakened is a block that was given up, and is held for that moment.
type Awakened struct {
	Block    home.Block
	Outdated bool // the mesh had a newer claim
}

// EveryBlock names the blocks that "rekey --all" is to serve, and those that are given up.
func (c *Claim) EveryBlock(owner home.Owner) (names, idle []string, _ error) {
	for _, name := range owner.OwnNames() {
		switch _, err := owner.Key(name); {
		case !givenUp(owner, name) && owner.State.Awake(owner.State.Block(name)) == nil:
			names = append(names, name)
		case err == nil:
			idle = append(idle, name)
		case c.NewLinks:
			return nil, nil, fmt.Errorf("%w. If you will never serve it again, run \"wick site forget %s\"", err, naming.Quote(name))
		}
	}
	if len(names)+len(idle) == 0 {
		return nil, nil, errors.New("no site of yours is here: bring them back with \"wick restore FILE\" or \"wick keys recover\", or add --phrase to take over one that this router follows")
	}
	return names, idle, nil
}

// Awaken signs for given-up blocks, and holds them fully hidden with no port. Outside a seizure it leaves
// out those whose newest claim is the one whose serving key was erased.
func (c *Claim) Awaken(owner home.Owner, idle []string) (awake []Awakened, _ error) {
	sign := owner.Reclaim
	if c.NewLinks {
		sign = owner.Renew
	}
	for _, name := range idle {
		b := owner.State.Block(name)
		unsaved := b != nil && owner.State.Rest(b.Address, b.Claim)
		if !givenUp(owner, name) {
			return nil, errChanged(name)
		}
		known := c.Newest[b.Address]
		outdated := known.Beats(&b.Claim)
		if !outdated && !unsaved && !c.NewLinks {
			continue
		}
		if err := sign(name, &known, home.AsBefore); err != nil {
			return nil, err
		}
		owner.State.Awaken(b, !outdated)
		awake = append(awake, Awakened{b.Clone(), outdated})
	}
	return awake, nil
}
