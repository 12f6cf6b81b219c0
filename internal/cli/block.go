package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/member/act"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

func blockCommand(a *app) *cobra.Command {
	return group(&cobra.Command{
		Use:     "site",
		Aliases: []string{"block"},
		Short:   "List, rename and give up sites",
		Long:    "A site has an address in the mesh that your key owns.\n\"wick publish\" and \"wick claim\" make one.",
		Example: "wick site rename essays drafts",
	}, blockListCommand(a), blockRenameCommand(a), blockResumeCommand(a), blockGiveUpCommand(a), blockForgetCommand(a))
}

func blockListCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List your sites and what they publish",
		Example: "wick site list",
		Args:    arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, _, owner, err := a.owner()
			if err != nil {
				return err
			}
			status, _ := a.status(cmd.Context()) // with no router, nothing is served
			return printBlocks(a.out, "", owner, status)
		},
	}
}

func printBlocks(w io.Writer, indent string, owner home.Owner, status control.Status) error {
	running := map[string]control.Block{}
	for _, b := range status.Blocks {
		running[b.Name] = b
	}
	rows := newTable(w)
	for _, name := range owner.Names() {
		fmt.Fprintf(rows, "%s%s\t%s\t", indent, name, owner.Link(name).Host())
		b := owner.State.Block(name)
		if b == nil {
			fmt.Fprintf(rows, "key only: \"wick rekey %s\" serves it\n", naming.Quote(name))
			continue
		}
		fmt.Fprintln(rows, condition(b, running))
		for _, service := range b.Services {
			fmt.Fprintf(rows, "%s\t  port %s\n", indent, describe(service))
		}
		for _, service := range b.Paused {
			fmt.Fprintf(rows, "%s\t  port %s, paused\n", indent, describe(service))
		}
	}
	return rows.Flush()
}

func condition(b *home.Block, running map[string]control.Block) string {
	live, ok := running[b.Name]
	switch {
	case b.Standing == home.GivenUp:
		return "given up"
	case b.Standing == home.Superseded || live.Superseded:
		return "superseded"
	}
	text := doctor.Condition(live, ok)
	if b.Public() {
		text += ", public"
	}
	if b.SplitsDeliveries() {
		text += fmt.Sprintf(", needs \"wick rekey %s\"", naming.Quote(b.Name))
	} else if b.HasPaused() {
		text += fmt.Sprintf(", paused until \"wick site resume %s\"", naming.Quote(b.Name))
	}
	if b.Legs != home.DefaultLegs {
		text += ", " + plural(b.Legs, "leg")
	}
	if b.Depot {
		text += ", " + doctor.DepotCondition(live)
	}
	if b.WideLeg {
		text += ", wide leg"
	}
	if b.StayDark {
		text += ", stays dark"
	}
	if b.NoSlotKeys {
		text += ", answers only after the handshake"
	}
	return text
}

func blockRenameCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:               "rename NAME NEW",
		Short:             "Change a site's local name; its links stay",
		Example:           "wick site rename essays drafts",
		Args:              arguments(2, 2),
		ValidArgsFunction: a.complete(0, 0, blockNames),
		RunE: func(cmd *cobra.Command, args []string) error {
			names, err := cleanBlockNames(args)
			if err != nil {
				return err
			}
			a.unkept = "The new name"
			return a.changeBlocks(cmd.Context(), func(owner home.Owner) error { return owner.Rename(names[0], names[len(names)-1]) })
		},
	}
}

func blockResumeCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "resume NAME",
		Short: "Publish the ports, readers' links and invitations that are paused",
		Long: "Publish the ports, readers' links and invitations that a restore, a rekey or an old disk\n" +
			"has paused. First look at \"wick site list\" and \"wick link list\": you may have taken\nsome back, and here a port may belong to another program.",
		Example:           "wick site resume essays",
		Args:              arguments(1, 1),
		ValidArgsFunction: a.complete(0, 0, blockNames),
		RunE: func(cmd *cobra.Command, args []string) error {
			a.soundOut(a.path)
			err := a.changeNamed(cmd.Context(), args[0], func(s *home.State, b *home.Block) error { return act.Resume(s, b, a.checkFolderOf) })
			return a.sayDone(err, "Resumed. \"wick doctor\" tells if a folder or a program is missing.")
		},
	}
}

func blockGiveUpCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "give-up NAME",
		Short: "Stop serving a site, but keep it yours",
		Long: "Stop serving a site. Nobody else can take its link, and \"wick claim NAME\" brings it\n" +
			"back. If another router serves it too, rekey first.",
		Example:           "wick site give-up essays",
		Args:              arguments(1, 1),
		ValidArgsFunction: a.complete(0, 0, blockNames),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := naming.Clean("site", args[0])
			if err != nil {
				return err
			} else if err := a.checkLeaving(name); err != nil {
				return err
			}
			a.takesBack = true
			return a.changeNamed(cmd.Context(), name, func(s *home.State, b *home.Block) error {
				if b.Standing == home.Held && s.Following(b.Address) == nil && slices.ContainsFunc(b.Holders, home.Holder.Joined) {
					return fmt.Errorf("other routers would go on serving %s: first shut them off with \"wick rekey %s\"", b.Name, naming.Quote(b.Name))
				}
				if b.Standing == home.Superseded {
					return fmt.Errorf("another router has the newest claim on %s: give it up there, and run \"wick site forget %s\" here", b.Name, naming.Quote(b.Name))
				}
				s.GiveUp(b)
				return nil
			})
		},
	}
}

func blockForgetCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "forget NAME",
		Short: "Remove a site from this router only",
		Long: "Remove a site and its key from this router. Other routers that serve it carry on.\n" +
			"Your backup or recovery phrase can bring it back.",
		Example:           "wick site forget essays",
		Args:              arguments(1, 1),
		ValidArgsFunction: a.complete(0, 0, blockNames),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := naming.Clean("site", args[0])
			if err != nil {
				return err
			}
			if err := a.checkLeaving(name); err != nil {
				return err
			}
			return a.changeBlocks(cmd.Context(), func(owner home.Owner) error {
				if err := checkNoSpoolIsOrphaned(owner.State.Block(name)); err != nil {
					return err
				}
				return owner.Forget(name)
			})
		},
	}
}
