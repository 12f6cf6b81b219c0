package cli

import (
	"errors"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/phrase"
)

// Some safe choices need the member. A command asks for them before it acts, unless a script runs it.

// attended reports whether somebody reads the command's result, and can answer.
func (a *app) attended() bool {
	return a.typed != nil || isTerminal(a.out) && a.interactive()
}

// sayDone tells a member at a terminal that a command has succeeded, if it has.
func (a *app) sayDone(err error, text string) error {
	if err == nil && a.attended() {
		a.sayf("%s", text)
	}
	return err
}

// agrees asks a question, to which anything but yes is no.
func (a *app) agrees(question string) bool {
	answer, _ := a.readPasted(question+" [y/N]", 100, func(string) bool { return true }) // a terminal gives no error
	return slices.Contains([]string{"y", "yes"}, strings.ToLower(strings.Trim(answer, " .!\r\n")))
}

const onlyThisDisk = "Only this disk proves that the site is yours. If it is lost or seized, so is the site.\nMove the keys onto paper with \"wick keys remove\"."

// borrowKeys returns the keys that are to sign without being stored, or nil. At a terminal, a router's
// first phrase goes onto paper and never onto the disk, and one that is on paper is asked for.
func (c *claiming) borrowKeys(dir *home.Dir, network string, owner home.Owner, names []string) (*home.Keyring, error) {
	if c.lender.paper || c.lender.file != "" || !c.attended() {
		return c.lender.lend()
	}
	mints := !c.Rekey && (len(owner.Ring.Seeds) == 0 || owner.Ring.Removed) && slices.ContainsFunc(names, func(name string) bool { _, exists := owner.Find(name); return !exists })
	if mints && !owner.Ring.Removed && len(owner.Ring.Keys) == 0 {
		if len(owner.OwnNames()) > 0 && c.agrees("Your other sites came from another router. Do you have their recovery phrase, to use for this one too?") {
			c.lender.paper = true
			return c.lender.lend()
		}
		c.sayf("Your sites belong to whoever has these words, so they go onto paper and not onto this computer.")
		seed, err := c.moveKeysToPaper(c.cmd, dir, network, owner)
		if _, gaveUp := errors.AsType[notTypedError](err); gaveUp {
			c.sayf("You did not type the words, so they are stored on this computer after all. " + onlyThisDisk)
			return c.lender.lend()
		}
		return &home.Keyring{Seeds: []phrase.Seed{seed}, Typed: true}, err
	}
	_, err := c.ToBeat(owner, names)
	lacksKey := errors.Is(err, home.ErrNoKey)
	unlists := slices.ContainsFunc(names, func(name string) bool { return c.Unlists(owner, name) && owner.State.Block(name).Public() })
	lacksAll := c.all && len(owner.Ring.Seeds)+len(owner.Ring.Keys) == 0 && len(owner.OwnNames()) > 0
	c.lender.paper = owner.Ring.Removed && (mints || c.all || unlists) || lacksKey || lacksAll
	if c.lender.paper {
		c.sayf("This needs %s, which comes from the words on your paper. wick does not store them.", either(mints, "a key for the new site", "the site's key"))
	}
	return c.lender.lend()
}

// askAboutRekey comes before anything is signed, since neither a thief's links nor what other members have seen can be mended afterwards.
func (c *claiming) askAboutRekey(owner home.Owner, names []string) error {
	state := owner.State
	if !c.Rekey && slices.ContainsFunc(names, func(name string) bool { return !isKeyOnly(owner, name) }) || c.Retiring != "" || c.cmd.Flags().Changed("new-links") || !c.attended() {
		return nil
	}
	if slices.ContainsFunc(names, func(name string) bool {
		b := state.Block(name)
		return b == nil || b.Copied || new(c.Newest[b.Address]).Beats(&b.Claim)
	}) {
		c.NewLinks = c.agrees("Was the other router seized or stolen? Whoever has it knows every link, so yes replaces them all.")
	}
	if len(names) > 1 && !c.NewLinks && !c.agrees("Other members can see which sites are rekeyed together, and guess that they share an owner. Rekey all now?") {
		return errors.New("nothing was signed. Run \"wick rekey NAME\" for one a day of these: " + orElse(names, ""))
	}
	return nil
}
