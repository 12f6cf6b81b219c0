package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// claiming is one run of claim, rekey or publish.
type claiming struct {
	*app
	cmd      *cobra.Command
	rekey    bool
	all      bool
	legs     int
	stayDark bool
	patience *patience
	lender   *lender
	adjust   func(*home.Block) // a further change to each block
}

func newClaiming(a *app, cmd *cobra.Command) *claiming {
	c := &claiming{app: a, cmd: cmd}
	cmd.Flags().SortFlags = false
	cmd.Flags().IntVar(&c.legs, "legs", home.DefaultLegs, "`N` relays hide you: 0 shows everyone that the block is yours")
	cmd.Flags().BoolVar(&c.stayDark, "stay-dark", false, "do not serve while cut off with a few routers, who would learn of you")
	c.patience, c.lender = newPatience(a, cmd), newLender(a, cmd)
	return c
}

func claimCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "claim NAME...",
		Short: "Claim a block, and print its host name",
		Long: "Claim a block of addresses under a name that only you see, or look at the one already\n" +
			"there. Wait until a friend has saved the claim, then print the block's host name.",
		Example:           "wick claim essays\nwick serve essays 80 127.0.0.1:8080",
		Args:              arguments(1, unlimited),
		ValidArgsFunction: a.complete(0, unlimited, blockNames),
	}
	c := newClaiming(a, cmd)
	cmd.RunE = func(_ *cobra.Command, names []string) error { return c.run(names, "%s") }
	return cmd
}

func rekeyCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rekey NAME...",
		Short: "Sign a newer claim, so that only this router serves a block",
		Long: "Sign a newer claim, so that only this router serves the block. Its host name stays.\n" +
			"Use it when another router that served the block was lost or seized.",
		Example:           "wick restore blocks.age\nwick rekey --all",
		ValidArgsFunction: a.complete(0, unlimited, blockNames),
	}
	c := newClaiming(a, cmd)
	c.rekey = true
	cmd.Flags().BoolVar(&c.all, "all", false, "every block here that you have not given up")
	cmd.Args = func(cmd *cobra.Command, names []string) error {
		if c.all {
			return arguments(0, 0)(cmd, names)
		}
		return arguments(1, unlimited)(cmd, names)
	}
	cmd.RunE = func(_ *cobra.Command, names []string) error { return c.run(names, "%s") }
	return cmd
}

func cleanBlockNames(typed []string) (names []string, err error) {
	for _, name := range typed {
		if name, err = home.CleanName("block", name); err != nil {
			return nil, err
		}
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names, nil
}

// run writes the claims, waits until they are saved, and prints each host name in a format.
func (c *claiming) run(typed []string, format string) error {
	ctx := c.cmd.Context()
	if c.legs < 0 || c.legs > home.MaxLegs {
		return fmt.Errorf("--legs is 0 to %d", home.MaxLegs)
	}
	names, err := cleanBlockNames(typed)
	if err != nil {
		return err
	}
	dir, config, owner, err := c.owner()
	if err != nil {
		return err
	}
	if c.all {
		if names = slices.DeleteFunc(owner.Names(), func(name string) bool { return givenUp(owner, name) }); len(names) == 0 {
			return errors.New("there is no block here: bring yours back with \"wick restore FILE\" or \"wick keys recover\"")
		}
	}
	if owner.Lent, err = c.lender.lend(); err != nil {
		return err
	}
	newest, err := c.newestClaims(ctx, owner, names)
	if err != nil {
		return err
	}
	var blocks []home.Block
	firstEver := false
	err = dir.UpdateOwner(config.Network, func(locked home.Owner) (err error) {
		locked.Lent = owner.Lent
		seeds := len(locked.Ring.Seeds)
		blocks, err = c.write(locked, names, newest)
		firstEver = len(locked.Ring.Seeds) > seeds
		return err
	})
	if err != nil {
		return err
	}
	if err = c.apply(ctx); err == nil {
		err = c.awaitSaved(ctx, blocks)
	}
	if firstEver {
		c.sayf("Only this disk proves that the block is yours. Write down \"wick keys phrase\", or run \"wick backup FILE\".")
	}
	for i := range blocks {
		c.printf(format, blocks[i].Address.Host())
	}
	return err
}

func givenUp(owner home.Owner, name string) bool {
	b := owner.State.Block(name)
	return b != nil && b.Standing == home.GivenUp
}

// needsSigning reports whether an existing block needs a newer claim.
func (c *claiming) needsSigning(owner home.Owner, name string) bool {
	return c.rekey || owner.State.Block(name) == nil || givenUp(owner, name)
}

// newestClaims asks the mesh for the claims that the new ones must beat.
func (c *claiming) newestClaims(ctx context.Context, owner home.Owner, names []string) (map[claim.Address]claim.Claim, error) {
	var addresses []claim.Address
	var onlyKeys []string
	for _, name := range names {
		address, exists := owner.Find(name)
		if !exists && !c.rekey || !c.needsSigning(owner, name) {
			continue
		}
		if _, err := owner.Key(name); err != nil {
			return nil, err
		}
		if addresses = append(addresses, address); owner.State.Block(name) == nil {
			onlyKeys = append(onlyKeys, name)
		}
	}
	if len(addresses) == 0 {
		return nil, nil
	}
	// With a claim of our own to go on, we can sign without the mesh. If that was stale, the member is told so.
	if err := c.patience.wait(ctx, "to learn the mesh's claims", c.router().WaitCaughtUp); err != nil && len(onlyKeys) > 0 {
		return nil, fmt.Errorf("only the key of %s is here, so its newest claim must come from the mesh, but %w", onlyKeys[0], err)
	}
	asking, cancel := context.WithTimeoutCause(ctx, answerWait, errNoAnswer)
	defer cancel()
	claims, err := c.router().Claims(asking, addresses)
	if err != nil && (len(onlyKeys) > 0 || !errors.Is(err, control.ErrNotRunning)) {
		return nil, withCause(asking, err)
	}
	newest := map[claim.Address]claim.Claim{}
	for i, known := range claims {
		newest[addresses[i]] = known
	}
	return newest, nil
}

func (c *claiming) write(owner home.Owner, names []string, newest map[claim.Address]claim.Claim) ([]home.Block, error) {
	var blocks []home.Block
	for _, name := range names {
		var err error
		if address, exists := owner.Find(name); !exists && !c.rekey {
			err = owner.Mint(name)
		} else if known := newest[address]; c.needsSigning(owner, name) {
			err = owner.Reclaim(name, &known)
		}
		if err != nil {
			return nil, err
		}
		b := owner.State.Block(name)
		if c.cmd.Flags().Changed("legs") {
			b.Legs = c.legs
		}
		if c.cmd.Flags().Changed("stay-dark") {
			b.StayDark = c.stayDark
		}
		if c.adjust != nil {
			c.adjust(b)
		}
		blocks = append(blocks, *b)
	}
	return blocks, nil
}

func (c *claiming) awaitSaved(ctx context.Context, blocks []home.Block) error {
	var superseded []string
	for i := range blocks {
		b := &blocks[i]
		err := control.ErrSuperseded
		if b.Standing == home.Held {
			err = c.patience.wait(ctx, "for a friend to save the claim", func(ctx context.Context) error { return c.router().WaitSaved(ctx, b.Name) })
		}
		if errors.Is(err, control.ErrSuperseded) {
			superseded = append(superseded, b.Name)
		} else if err != nil {
			return fmt.Errorf("the claim on %s is written but not yet saved: %w.\nThe router saves it by itself once a friend is up; \"wick claim %s\" confirms that", b.Name, err, b.Name)
		}
	}
	if names := strings.Join(superseded, " "); names != "" {
		return fmt.Errorf("%s: %w. To take it back, run \"wick rekey %s\"", names, control.ErrSuperseded, names)
	}
	return nil
}
