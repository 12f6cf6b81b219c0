package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/act"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

func linkCommand(a *app) *cobra.Command {
	return group(&cobra.Command{
		Use:        "link",
		SuggestFor: []string{"revoke", "share"},
		Short:      "Give each reader a link that you can revoke",
		Long: "An unlisted site opens only to those who have one of its links. You can revoke each: the\n" +
			"main one, which \"wick publish\" prints, and those that you make for single readers.",
		Example: "wick link add essays ada\nwick link remove essays ada",
	}, linkAddCommand(a), linkRemoveCommand(a), linkListCommand(a))
}

func linkAddCommand(a *app) *cobra.Command {
	var old string
	cmd := &cobra.Command{
		Use:   "add NAME READER",
		Short: "Print a reader's own link to a site",
		Long: "Print a reader's own link to your site NAME, and make it if they have none. READER is\n" +
			"a name that only the site's routers and the programs that they publish can see.\n" +
			"After a recovery from paper, the same READER brings the same link back.",
		Example:           "wick link add essays ada",
		Args:              arguments(2, 2),
		ValidArgsFunction: a.complete(0, 0, blockNames),
	}
	cmd.Flags().StringVar(&old, "link", "", "let in this old `LINK`, which the reader has sent you")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		reader, err := naming.Clean("reader", args[1])
		if err != nil {
			return err
		}
		_, _, owner, keysErr := a.owner()
		if owner.State == nil {
			return keysErr
		}
		mesh := a.newsWithin(cmd.Context(), linkGrace)
		var unasked error
		mesh.Version = func(at claim.Address) uint64 {
			version, err := a.versionAt(cmd.Context(), at)
			unasked = cmp.Or(unasked, err)
			return version
		}
		var link claim.Link
		if old != "" {
			if old, err = resolve(owner.State, old); err != nil {
				return err
			}
			link, _ = claim.ParseLink(old) // it has been resolved
		}
		status, _ := a.statusWithin(cmd.Context(), linkGrace) // without it, the state says all that is known
		lasting, spare := true, false
		var had []string
		if err := a.changeOwnBlock(cmd.Context(), args[0], func(s *home.State, b *home.Block) (err error) {
			if b.Standing != home.Held || isSuperseded(s, status, b.Name) {
				return fmt.Errorf("this router does not serve %s, so a link from here would open nothing: run this on the router that does, or first run \"wick rekey %s\"", b.Name, naming.Quote(b.Name))
			}
			if meansMainLink(reader) && !slices.ContainsFunc(b.Links.Readers, func(r home.Reader) bool { return r.Name == reader }) {
				return fmt.Errorf("%q stands for the site's main link: give the reader another name", reader)
			}
			if old != "" {
				return s.Adopt(b, reader, link, mesh)
			}
			had = act.LinksOf(b, reader)
			learnReaderKey(owner, keysErr, b)
			lasting = b.Links.ReaderKey != home.Key{}
			link, spare, err = s.LinkFor(b, reader, mesh)
			return cmp.Or(err, unasked)
		}); err != nil {
			return err
		}
		switch {
		case spare:
			a.sayf("The router has yet to learn from a friend which links were revoked elsewhere. So this is a further link for %s.%s", reader,
				either(lasting, "\nYour phrase can bring it back only once the router has run with a friend up.", ""))
		case !mesh.Current:
			a.sayf("The mesh could not be asked whether this link was revoked elsewhere. If it was, it will not work, and \"wick status\" will say so.")
		}
		if !lasting {
			a.sayf("Your phrase alone cannot bring this link back, so keep a backup. It can for those that you make after \"wick rekey %s --phrase\".", naming.Quote(args[0]))
		}
		if slices.Contains(had, link.Host()) && a.attended() {
			a.sayf("This is the link that %s has already. For another person, choose another name, or revoking one shuts out both.", reader)
		}
		if a.attended() {
			a.sayf("Send this link to %s alone, who pastes it into \"wick browse -\", and never into their usual browser.", reader)
		}
		a.printf("%s", link.Host())
		return nil
	}
	return cmd
}

func meansMainLink(reader string) bool { return reader == "main" || reader == "(main)" }

// learnReaderKey lets the phrase find the links and revocations of a block that an older release claimed, if its key is here.
func learnReaderKey(owner home.Owner, keysErr error, b *home.Block) {
	if keysErr != nil {
		return
	}
	if key, ok := owner.Ring.KeyOf(owner.Network, b); ok {
		b.LearnReaderKey(owner.Network, key)
	}
}

func linkRemoveCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "remove NAME READER",
		Short: "Revoke a reader's link, and end their connections",
		Long: "Revoke a reader's link for good, and end their open connections. The mesh tells\n" +
			"every other router that serves the site, also one that is off now.\n" +
			"With main as READER, it revokes the link that \"wick publish\" printed, and prints the next.",
		Example:           "wick link remove essays ada\nwick link remove essays main",
		Args:              arguments(2, 2),
		ValidArgsFunction: a.complete(0, 0, blockNames),
		RunE: func(cmd *cobra.Command, args []string) error {
			reader, err := naming.Clean("reader", args[1])
			if err != nil {
				return err
			}
			r := &revoking{app: a, site: args[0], reader: reader, main: meansMainLink(reader)}
			if err := r.run(cmd.Context()); err != nil {
				return err
			}
			block, main := r.block, r.main
			switch {
			case block.Public():
				a.sayf("Revoked, but %s is public, so anyone can still visit it. To change that, run \"wick claim %s --unlisted\".", block.Name, naming.Quote(block.Name))
			case errors.Is(a.unsaved, errUnwarned):
				a.sayf("Revoked here, but a second router of %s may still accept the link.", block.Name)
			case a.unsaved != nil:
				a.sayf("Revoked here, but the mesh has not been told yet, so any other router that serves %s accepts the link.", block.Name)
			case a.onlyFollows(block):
				a.sayf("Revoked, here and at any other second router of %s. Its first router refuses the link once the news has reached it.", block.Name)
			default:
				a.sayf("Revoked, here and at any other router that serves %s.", block.Name)
			}
			if !main && meansMainLink(reader) {
				a.sayf("That was the link of the reader named main. To revoke the site's main link, run this again.")
			} else if main {
				a.sayf("The main link is now:")
				a.printf("%s", block.Host())
			}
			return nil
		},
	}
}

func linkListCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:               "list [NAME]",
		Short:             "List the links to a site, or to all of yours",
		Example:           "wick link list essays",
		Args:              arguments(0, 1),
		ValidArgsFunction: a.complete(0, 0, blockNames),
		RunE: func(cmd *cobra.Command, args []string) error {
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
					return home.NoSuchBlock(name, blockNames(state))
				}
				fmt.Fprintf(rows, "%s\t(%s)\t%s\n", name, either(b.Public(), "public", "main"), b.Host())
				for _, r := range b.Links.Readers {
					fmt.Fprintf(rows, "%s\t%s%s\t%s\n", name, r.Name, either(r.Paused, " (paused)", ""), r.Link.Host())
				}
			}
			if status, _ := a.statusWithin(cmd.Context(), startGrace); len(names) > 0 && (!status.CaughtUp || !friendUp(status)) {
				a.sayf("The mesh could not be asked, so this may list links that were revoked on another router or a later disk.")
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
		a.sayf("%s is public: any member of the network can visit it, and can work out its link.", b.Name)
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
	a.sayf("Drop those that you do not want with \"wick unserve\" or \"wick link remove\", then run \"wick site resume %s\".", naming.Quote(b.Name))
}
