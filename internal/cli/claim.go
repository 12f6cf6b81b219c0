package cli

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
	cmd              *cobra.Command
	rekey            bool
	all, newLinks    bool
	retiring         string // the one holder that a rekey is to shut off, if it keeps the others
	legs             int
	stayDark         bool
	allGuards        bool
	public, unlisted bool
	patience         *patience
	lender           *lender
	unsigned         []string                // blocks for which --unlisted could sign no claim
	mesh             home.Mesh               // what the router knew before the change
	publishes        *publication            // on the one block
	choose           func(home.Owner) string // picks the one name again, under the lock
	notes            []string                // for the member, once the claims are written
	current          []string                // see currentCopies
}

func newClaiming(a *app, cmd *cobra.Command) *claiming {
	c := &claiming{app: a, cmd: cmd}
	cmd.Flags().SortFlags = false
	cmd.Flags().BoolVar(&c.public, "public", false, "let every member find and visit the block")
	cmd.Flags().BoolVar(&c.unlisted, "unlisted", false, "let in only those who have its secret link, as for a new block")
	cmd.MarkFlagsMutuallyExclusive("public", "unlisted")
	cmd.Flags().IntVar(&c.legs, "legs", home.DefaultLegs, "`N` steps hide you: 0 shows everyone that the block is yours")
	cmd.Flags().BoolVar(&c.stayDark, "stay-dark", false, "do not serve while you are cut off with a few routers")
	cmd.Flags().BoolVar(&c.allGuards, "all-guards", false, "carry more visitors, and be much easier to find")
	c.patience, c.lender = newPatience(a, cmd), newLender(a, cmd)
	return c
}

func claimCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "claim NAME...",
		Short: "Claim a block for a site, and print its link",
		Long: "Claim a block, which is the address at which a site lives, or look at the one already\n" +
			"there. Only you see its NAME. wick waits until a friend has saved the claim, then prints\n" +
			"the block's link. A new block is unlisted: its link is a secret that readers need.",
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
		Long: "Sign a newer claim, so that only this router serves the block. Its links stay, which\n" +
			"suits a router that was lost. One that was seized shows them all, so then add --new-links.\n" +
			"It signs nothing until a friend has told this router of the claim to beat.\n" +
			"Members can see which blocks are rekeyed together, and guess that they share an owner.",
		Example:           "wick restore blocks.age\nwick rekey --all",
		ValidArgsFunction: a.complete(0, unlimited, blockNames),
	}
	c := newClaiming(a, cmd)
	c.rekey = true
	cmd.Flags().BoolVar(&c.all, "all", false, "every block here; one that you have given up stays so")
	cmd.Flags().BoolVar(&c.newLinks, "new-links", false, "also replace the main link and every reader's")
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

// run writes the claims, waits until they are saved, and prints each link in a format.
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
	if err := c.checkNetwork(ctx, config); err != nil {
		return err
	}
	if owner.Lent, err = c.lender.lend(); err != nil {
		return err
	}
	var idle []string
	if c.all {
		if names, idle, err = c.everyBlock(owner); err != nil {
			return err
		}
	}
	newest, err := c.newestClaims(ctx, owner, slices.Concat(names, idle))
	if err != nil {
		return err
	}
	unasked := c.addUnlisted(ctx, owner, names, newest)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	c.mesh, c.current = c.news(ctx), c.currentCopies(ctx, owner.State)
	if owner.Claimed = c.mesh.Has; len(newest) > 0 {
		if owner.Claimed, err = c.claimed(ctx); err != nil {
			return err
		}
	}
	up := c.followersUp(ctx, owner, names)
	var awake []awakened
	var blocks []home.Block
	firstEver := false
	err = dir.UpdateOwner(config.Network, func(locked home.Owner) (err error) {
		if c.choose != nil {
			names = []string{c.choose(locked)}
		}
		locked.Lent, locked.Claimed = owner.Lent, owner.Claimed
		seeds := len(locked.Ring.Seeds)
		if awake, err = c.awaken(locked, idle, newest); err != nil {
			return err
		}
		blocks, err = c.write(locked, names, newest)
		firstEver = len(locked.Ring.Seeds) > seeds
		return err
	})
	if err != nil {
		return err
	}
	if err = c.applySince(ctx, len(owner.State.Withdrawn)); err == nil {
		err = c.awaitSaved(ctx, blocks)
	}
	if err == nil {
		c.awaitFollowers(ctx, up, owner.State, blocks)
	}
	err = errors.Join(err, c.giveUpAgain(ctx, awake, err == nil), unasked)
	if firstEver {
		c.sayf("Only this disk proves that the block is yours. If it is lost or seized, so is the block.\nMove the keys onto paper with \"wick keys remove\".")
		c.sayBeyond(owner.Names())
	} else if c.lender.paper && !c.rekey {
		c.sayBeyond(owner.BeyondPhrases(owner.Lent.Seeds...))
	}
	c.sayShutOff(owner.State, blocks)
	for _, note := range c.notes {
		c.sayf("%s", note)
	}
	for i := range blocks {
		c.sayPaused(&blocks[i])
		c.sayWhoVisits(owner.State, &blocks[i])
		c.printf(format, blocks[i].Host())
	}
	return err
}

// sayWhoVisits is sayListing that promises no more than an unlisting has done.
func (c *claiming) sayWhoVisits(before *home.State, b *home.Block) {
	if slices.Contains(c.unsigned, b.Name) || c.listing() == home.Unlisted && b.Standing == home.Superseded {
		c.sayf("%s needs a secret link at this router, as before. Another holder may have made it public:\n"+
			"to end that, run this on its first holder while a friend is up, with --phrase or --keys FILE if the keys are not there.", b.Name)
		return
	}
	if was := before.BlockAt(b.Address); was != nil && was.Claim != b.Claim && !c.rekey && c.listing() == home.Unlisted {
		c.sayf("%s has a newer claim, so that no copy of it stays public. That shuts off %s.", b.Name,
			either(was.Copied, "every other holder, also the first", "any holder that was set up from a backup"))
	}
	c.sayListing(b)
}

func errChanged(name string) error {
	return fmt.Errorf("another command has just changed %s: run this one again", name)
}

func givenUp(owner home.Owner, name string) bool {
	b := owner.State.Block(name)
	return b != nil && b.Standing == home.GivenUp
}

func (c *claiming) listing() home.Listing {
	switch {
	case c.public:
		return home.Public
	case c.unlisted || c.cmd.Flags().Changed("public"):
		return home.Unlisted
	}
	return home.AsBefore
}

// takesOver reports whether an existing block needs a claim that beats whatever the mesh has.
func (c *claiming) takesOver(owner home.Owner, name string) bool {
	return c.rekey || owner.State.Block(name) == nil || givenUp(owner, name)
}

// unlists reports whether a block needs a newer claim so that no copy of it stays public.
// Going public leaves no mark, so another holder may have done so although this router has not.
func (c *claiming) unlists(owner home.Owner, name string) bool {
	b := owner.State.Block(name)
	return b != nil && b.Standing == home.Held && c.listing() == home.Unlisted
}

// maySign reports whether a block's key is at hand, and the router follows no other.
func maySign(owner home.Owner, b *home.Block) bool {
	_, err := owner.Key(b.Name)
	return err == nil && owner.State.CheckFirst(b) == nil
}

// unlist signs that claim. A block that is public here needs no news, as it must be shut at once. For any other the followers
// carry on, so no newer claim may have retired one. A holder from a backup shuts the first off only if the block is known to be open.
func (c *claiming) unlist(owner home.Owner, b *home.Block, newest *claim.Claim, asked bool) error {
	if b.Public() {
		return owner.Reclaim(b.Name, newest, home.Unlisted)
	}
	if !asked || !maySign(owner, b) || newest.Beats(&b.Claim) || b.Copied && !b.OpenedIn(owner.Mesh()) {
		c.unsigned = append(c.unsigned, b.Name)
		return nil
	}
	kept, tagKey := b.Holders, b.TagKey()
	err := owner.Reclaim(b.Name, newest, home.Unlisted)
	if b.Holders = kept; slices.ContainsFunc(kept, home.Holder.Joined) {
		b.Links.KeptTagKey = tagKey
	}
	return err
}

// addUnlisted adds the newest claims on the blocks that are to be unlisted again. If the mesh cannot be asked, the rest of the command goes on.
func (c *claiming) addUnlisted(ctx context.Context, owner home.Owner, names []string, newest map[claim.Address]claim.Claim) error {
	var addresses []claim.Address
	for _, name := range names {
		if b := owner.State.Block(name); !c.takesOver(owner, name) && c.unlists(owner, name) && !b.Public() && maySign(owner, b) {
			addresses = append(addresses, b.Address)
		}
	}
	return c.askClaims(ctx, addresses, newest)
}

// newestClaims asks the mesh for the claims that the new ones must beat.
func (c *claiming) newestClaims(ctx context.Context, owner home.Owner, names []string) (map[claim.Address]claim.Claim, error) {
	var addresses []claim.Address
	for _, name := range names {
		address, exists := owner.Find(name)
		if !exists && !c.rekey || !c.takesOver(owner, name) {
			continue
		}
		if _, err := owner.Key(name); err != nil {
			return nil, err
		}
		addresses = append(addresses, address)
	}
	newest := map[claim.Address]claim.Claim{}
	return newest, c.askClaims(ctx, addresses, newest)
}

// askClaims adds the mesh's claims on some addresses to newest.
func (c *claiming) askClaims(ctx context.Context, addresses []claim.Address, newest map[claim.Address]claim.Claim) error {
	if len(addresses) == 0 {
		return nil
	}
	if err := c.patience.forNews(ctx); err != nil {
		return fmt.Errorf("nothing was signed, since the claim to beat must come from the mesh, but %w.\nRun this again once a friend is up, or add --wait 10m", err)
	}
	asking, cancel := context.WithTimeoutCause(ctx, answerWait, errNoAnswer)
	defer cancel()
	claims, err := c.router().Claims(asking, addresses)
	for i, known := range claims {
		newest[addresses[i]] = known
	}
	return withCause(asking, err)
}

func (c *claiming) write(owner home.Owner, names []string, newest map[claim.Address]claim.Claim) ([]home.Block, error) {
	var blocks []home.Block
	for _, name := range names {
		var err error
		address, exists := owner.Find(name)
		var followed home.Following
		if f := owner.State.Following(address); f != nil {
			followed = *f
		}
		switch known, asked := newest[address]; {
		case !exists && !c.rekey:
			err = owner.Mint(name, c.listing())
		case c.takesOver(owner, name) && !asked:
			err = errChanged(name)
		case c.retiring != "":
			err = c.retire(owner, name, &known)
		case c.newLinks:
			err = owner.Renew(name, &known, c.listing())
		case c.takesOver(owner, name):
			err = owner.Reclaim(name, &known, c.listing())
		case c.unlists(owner, name):
			err = c.unlist(owner, owner.State.Block(name), &known, asked)
		}
		if err != nil {
			return nil, err
		}
		b := owner.State.Block(name)
		if owner.State.Following(b.Address) == nil {
			c.notes = append(c.notes, pauseDoubtfulCopies(b, &followed, c.current)...)
		}
		if c.cmd.Flags().Changed("legs") {
			b.Legs = c.legs
		}
		if c.cmd.Flags().Changed("stay-dark") {
			b.StayDark = c.stayDark
		}
		if c.cmd.Flags().Changed("all-guards") {
			b.AllGuards = c.allGuards
		}
		if c.public && !b.Public() {
			if err := owner.State.CheckFirst(b); err != nil {
				return nil, err
			}
			owner.State.Open(b)
		}
		owner.State.Keep(b)
		owner.State.ConfirmBlock(b, c.mesh)
		for _, exposure := range []home.Exposure{home.FewerLegs, home.AllGuards, home.CutOff} {
			if c.cmd.Flags().Changed(string(exposure)) {
				owner.State.ConfirmExposure(b, exposure, c.mesh)
			}
		}
		if c.publishes != nil {
			c.publish(owner.State, b, *c.publishes, c.mesh)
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
			superseded = append(superseded, home.Quote(b.Name))
		} else if err != nil {
			return fmt.Errorf("the claim on %s is written but not yet saved: %w.\nThe router offers it to the mesh once a friend is up; \"wick claim %s\" tells how that went", b.Name, err, home.Quote(b.Name))
		}
	}
	if names := strings.Join(superseded, " "); names != "" {
		return fmt.Errorf("%s: %w. To take it back, run \"wick rekey %s\"", names, control.ErrSuperseded, names)
	}
	return nil
}
