package main

import (
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// sayRekeyed tells what a rekey has ended, and after a seizure what only other people can end.
func (c *claiming) sayRekeyed(state *home.State, blocks []home.Block) {
	c.sayf("Any second router that served %s is now shut off. To bring it back, run \"wick holder invite %s\".",
		orElse(collect(blocks, func(b home.Block) string { return b.Name }), ""), either(len(blocks) == 1, home.Quote(blocks[0].Name), "NAME"))
	if !c.newLinks {
		c.sayf("The links stay. If the other router was seized, whoever has it can still read: run this again with --new-links.")
		return
	}
	for i := range blocks {
		b := &blocks[i]
		if b.Public() {
			c.sayf("%s keeps its name, as a public block has no secret link.", b.Name)
			continue
		}
		c.sayf("Every old link to %s is dead. Send these readers their new ones, from \"wick link list %s\": %s.",
			b.Name, home.Quote(b.Name), orElse(collect(b.Links.Readers, func(r home.Reader) string { return r.Name }), "none is listed here"))
	}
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
