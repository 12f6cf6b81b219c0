package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

func linkCommand(a *app) *cobra.Command {
	return group(&cobra.Command{
		Use:   "link",
		Short: "Give each reader a link that you can revoke",
		Long: "An unlisted block opens only to those who have one of its links. Its main link lasts for\n" +
			"good, so keep that one, and give each reader a link of their own.",
		Example: "wick link add essays ada\nwick link remove essays ada",
	}, linkAddCommand(a), linkRemoveCommand(a), linkListCommand(a))
}

func linkAddCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:               "add NAME READER",
		Short:             "Print a reader's own link to a block",
		Long:              "Print a reader's own link to your block NAME, and make it if they have none.\nREADER is a name that only you and the programs that you publish can see.",
		Example:           "wick link add essays ada",
		Args:              arguments(2, 2),
		ValidArgsFunction: a.complete(0, 0, blockNames),
		RunE: func(cmd *cobra.Command, args []string) error {
			reader, err := home.CleanName("reader", args[1])
			if err != nil {
				return err
			}
			var link claim.Link
			if err := a.changeBlock(cmd.Context(), args[0], func(b *home.Block) (err error) {
				link, err = b.AddReader(reader)
				return err
			}); err != nil {
				return err
			}
			a.printf("%s", link.Host())
			return nil
		},
	}
}

func linkRemoveCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "remove NAME READER",
		Short: "Revoke a reader's link, and end their connections",
		Long: "Revoke a reader's link for good, and end their open connections. If a second router\n" +
			"serves the block, run this there too, or shut it out with \"wick rekey NAME\".",
		Example:           "wick link remove essays ada",
		Args:              arguments(2, 2),
		ValidArgsFunction: a.complete(0, 0, blockNames),
		RunE: func(cmd *cobra.Command, args []string) error {
			reader, err := home.CleanName("reader", args[1])
			if err != nil {
				return err
			}
			var block *home.Block
			if err := a.changeBlock(cmd.Context(), args[0], func(b *home.Block) error {
				if block = b; !b.RemoveReader(reader) {
					readers := collect(b.Links.Readers, func(r home.Reader) string { return r.Name })
					return fmt.Errorf("%s has no link for %q; it has links for: %s", b.Name, reader, orElse(readers, "nobody"))
				}
				return nil
			}); err != nil {
				return err
			}
			if block.Public() {
				a.sayf("Revoked, but %s is public, so anyone can still visit it. To change that, run \"wick claim %s --unlisted\".", block.Name, home.Quote(block.Name))
			} else {
				a.sayf("Revoked. If a second router serves %s, run this there too.", block.Name)
			}
			return nil
		},
	}
}

func linkListCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:               "list [NAME]",
		Short:             "List the links to a block, or to all of yours",
		Example:           "wick link list essays",
		Args:              arguments(0, 1),
		ValidArgsFunction: a.complete(0, 0, blockNames),
		RunE: func(_ *cobra.Command, args []string) error {
			names, err := cleanBlockNames(args)
			if err != nil {
				return err
			}
			state, err := a.state()
			if err != nil {
				return err
			}
			if len(names) == 0 {
				names = blockNames(state)
			}
			rows := newTable(a.out)
			for _, name := range names {
				b := state.Block(name)
				if b == nil {
					return home.NoSuchBlock(name)
				}
				fmt.Fprintf(rows, "%s\t(%s)\t%s\n", name, either(b.Public(), "public", "main"), b.Host())
				for _, r := range b.Links.Readers {
					fmt.Fprintf(rows, "%s\t%s%s\t%s\n", name, r.Name, either(r.Paused, " (paused)", ""), r.Link.Host())
				}
			}
			return rows.Flush()
		},
	}
}

func either(condition bool, yes, no string) string {
	if condition {
		return yes
	}
	return no
}

// sayListing tells in one line who can visit a block.
func (a *app) sayListing(b *home.Block) {
	if b.Standing == home.GivenUp {
		return
	}
	if b.Public() {
		a.sayf("%s is public: every member of the network can find it and visit it.", b.Name)
	} else {
		a.sayf("%s is unlisted: its link is secret, and only those who have it can visit.", b.Name)
	}
}

// sayPaused tells what a block would publish once it is resumed.
func (a *app) sayPaused(b *home.Block) {
	if !b.HasPaused() {
		return
	}
	a.sayf("These parts of %s are paused, as they may be out of date or meant for another machine:", b.Name)
	for _, service := range b.Paused {
		a.sayf("  port %s", describe(service))
	}
	for _, r := range b.Links.Readers {
		if r.Paused {
			a.sayf("  the link of %s", r.Name)
		}
	}
	a.sayf("Drop those that you do not want with \"wick unserve\" or \"wick link remove\", then run \"wick block resume %s\".", home.Quote(b.Name))
}
