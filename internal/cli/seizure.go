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

// rekeyNext is the step after "wick restore" or "wick keys recover", as docs/keys.md and the status name it.
const rekeyNext = `"wick rekey NAME" moves a site to this router. After a seizure, run "wick rekey --all --new-links".`

// reachOfAClaim is all that a router can know of its new claim. The threat model has the reasons.
const reachOfAClaim = "The new claim beats every one that this router has heard of. A router that is cut off from here can still reach the old holders, until it hears of it."

// sayShutOff tells which routers the new claims have shut off.
func (c *claiming) sayShutOff(owner home.Owner, blocks []home.Block) {
	before := owner.State
	rekeyed := c.Rekey || slices.ContainsFunc(blocks, func(b home.Block) bool { return isKeyOnly(owner, b.Name) })
	if rekeyed {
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
	if !rekeyed {
		return
	}
	name := "NAME"
	if len(blocks) == 1 {
		name = naming.Quote(blocks[0].Name)
	}
	c.sayf("Any second router is now shut off. To bring it back, run \"wick second-router invite %s\".", name)
	unlisted, unknown, exposed := false, false, false
	for i := range blocks {
		b, was := &blocks[i], before.BlockAt(blocks[i].Address)
		if c.Listing == home.AsBefore && !b.Public() && c.mayHaveBeenPublic(owner, b.Address) {
			unlisted = true
			why := "If you had made %s public,"
			if was != nil && was.Public() {
				why = "Another router had a newer claim on %s, and may have unlisted it. So"
			}
			c.sayf(why+" its public link is shut until you run \"wick claim %s --public\".", b.Name, naming.Quote(b.Name))
		}
		moved := was == nil || was.Copied
		unknown = unknown || moved && !b.Public() && before.Following(b.Address) == nil
		exposed = exposed || moved && (!b.StayDark || !b.NoSlotKeys)
	}
	if exposed {
		c.sayf("If you had chosen --stay-dark or --after-handshake, \"wick site list\" shows whether that holds here. \"wick claim %s\" takes either again.", name)
	}
	if unknown && !c.NewLinks {
		c.sayf("A reader's own link is shut if \"wick link list %s\" lacks it. \"wick link add %[1]s READER\" opens it again, given the same name as before.", name)
	}
	switch {
	case c.NewLinks:
		c.saySeized(before, blocks)
	case relinked:
		c.sayf("If the other router was seized, whoever has it may still read: run \"wick rekey %s --new-links\".", name)
	default:
		c.sayf("The %slinks stay. If the other router was seized, whoever has it can still read: run \"wick rekey %s --new-links\".", either(unlisted, "secret ", ""), name)
	}
}

// isKeyOnly reports whether the router has a site's key and no claim, so that any claim on it is a rekey.
func isKeyOnly(owner home.Owner, name string) bool {
	_, exists := owner.Find(name)
	return exists && owner.State.Block(name) == nil
}

// mayHaveBeenPublic reports whether the claim that a rekey has beaten was public, or is one that this router knew nothing of.
func (c *claiming) mayHaveBeenPublic(before home.Owner, block claim.Address) bool {
	was := before.State.BlockAt(block)
	return was == nil || was.Public() || was.OpenedIn(before.Mesh()) || new(c.Newest[block]).Beats(&was.Claim)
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
