package cli

import (
	"context"
	"slices"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

const erasuresStopped = `Any erasure that waited there is cancelled. Only a second router's own member can now erase, with "wick history erase --now".`

// reachOfAClaim is all that a router can know of its new claim. The threat model has the reasons.
const reachOfAClaim = "The new claim beats every one that this router has heard of. A router that is cut off from here can still reach the old holders, until it hears of it."

// sayShutOff tells which routers the new claims have shut off.
func (c *claiming) sayShutOff(before *home.State, blocks []home.Block) {
	if c.Rekey {
		c.sayf(reachOfAClaim)
	}
	if c.Retiring != "" {
		c.sayf("The second router %q is retired. It keeps its copy, and still knows the links: to replace those, run \"wick rekey %s --new-links\".", c.Retiring, naming.Quote(blocks[0].Name))
		return
	}
	for i := range blocks {
		if was := before.BlockAt(blocks[i].Address); was != nil && len(was.Holders) > len(blocks[i].Holders) {
			c.sayf("These second routers of %s are now shut off: %s.", was.Name, orElse(collect(was.Holders, func(h home.Holder) string { return h.Name }), ""))
			c.sayf(erasuresStopped)
		}
	}
	relinked := slices.ContainsFunc(blocks, func(b home.Block) bool {
		was := before.BlockAt(b.Address)
		return was != nil && !was.Public() && !b.Public() && was.Links.Main != b.Links.Main
	})
	if relinked && !c.NewLinks {
		c.sayf("The links are not those that this router had, since an earlier \"wick rekey --new-links\" has replaced them. \"wick link list\" shows the new ones.")
	}
	if !c.Rekey {
		return
	}
	name := "NAME"
	if len(blocks) == 1 {
		name = naming.Quote(blocks[0].Name)
	}
	c.sayf("Any second router is now shut off. To bring it back, run \"wick second-router invite %s\".", name)
	unlisted := false
	for i := range blocks {
		if b, was := &blocks[i], before.BlockAt(blocks[i].Address); c.Listing == home.AsBefore && !b.Public() && (was == nil || was.Public()) {
			unlisted = true
			c.sayf("If you had made %s public, its public link is shut until you run \"wick claim %s --public\".", b.Name, naming.Quote(b.Name))
		}
	}
	switch {
	case c.NewLinks:
		c.saySeized(before, blocks)
	case relinked:
		c.sayf("If the other router was seized, whoever has it may still read: run this again with --new-links.")
	default:
		c.sayf("The %slinks stay. If the other router was seized, whoever has it can still read: run this again with --new-links.", either(unlisted, "secret ", ""))
	}
}

// sayLeftBehind counts the sites that "wick rekey --all" has missed because they are not here, such as those made after a backup.
func (c *claiming) sayLeftBehind(ctx context.Context, owner home.Owner) {
	ctx, cancel := context.WithTimeout(ctx, control.AnswerWait)
	defer cancel()
	seeds, missed := owner.Ring.Seeds, map[claim.Address]bool{}
	if owner.Lent != nil {
		seeds = slices.Concat(seeds, owner.Lent.Seeds)
	}
	for _, seed := range seeds {
		keys, _, err := c.findKeys(ctx, owner.Network, seed)
		if err != nil {
			c.sayf("The router could not say whether your phrase owns further sites: %v. \"wick keys recover --check\" lists them.", err)
		}
		for _, key := range keys {
			missed[key.Address()] = true
		}
	}
	for _, name := range owner.Names() {
		address, _ := owner.Find(name)
		delete(missed, address)
	}
	if len(missed) > 0 {
		c.sayf("Not rekeyed: %s that your phrase owns, and that this router lacks. Run \"wick keys recover\", and then this again.", plural(len(missed), "further site"))
	}
}

// saySeized tells what new links have ended, and what only other people can end.
func (c *claiming) saySeized(state *home.State, blocks []home.Block) {
	for i := range blocks {
		b := &blocks[i]
		if b.Public() {
			c.sayf("%s keeps its name, as a public site has no secret link.", b.Name)
			continue
		}
		c.sayf("Every old link to %s is dead. Send these readers their new ones, from \"wick link list %s\": %s.",
			b.Name, naming.Quote(b.Name), orElse(collect(b.Links.Readers, func(r home.Reader) string { return r.Name }), "none is listed here"))
	}
	c.sayf("This helps only if your keys were not on the old router. If they were, the thief can work out the new\nlinks too: publish nothing more here, and start again on a new router, with a new phrase.")
	if names := othersLinks(state); len(names) > 0 {
		c.sayf("The old router also had secret links to other people's sites: %s.", orElse(names, ""))
	}
	c.sayf("Only a site's owner can revoke a link to it. Tell everyone who has sent you one, also since your last backup.")
}

// othersLinks names the nicknames and forwards that hold a secret link to somebody else's block.
func othersLinks(state *home.State) (names []string) {
	secret := func(host string) bool {
		link, err := claim.ParseLink(host)
		return err == nil && !link.Bare() && state.BlockAt(link.Block) == nil
	}
	for _, n := range state.Nicknames {
		if secret(n.Host) {
			names = append(names, "the nickname "+n.Name)
		}
	}
	for _, f := range state.Forwards {
		if secret(f.Host) {
			names = append(names, "the forward on "+f.Listen)
		}
	}
	return names
}
