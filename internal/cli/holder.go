package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/member/act"
	"lanternwick.org/wick/internal/member/card"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

func holderCommand(a *app) *cobra.Command {
	return group(&cobra.Command{
		Use:     "second-router",
		Aliases: []string{"holder"},
		Short:   "Have a second router serve a site too, and keep it in step",
		Long: "A second router serves one of your sites too. It follows this router's files\n" +
			"and links, and answers while this one is off. Neither learns where the other is.",
		Example: "wick second-router invite essays\nwick second-router join INVITATION ~/essays-copy   # on the second router",
	}, holderInviteCommand(a), holderJoinCommand(a), holderListCommand(a), holderRemoveCommand(a))
}

func holderInviteCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "invite NAME [ROUTER]",
		Short: "Print an invitation for one more router",
		Long: "Print an invitation with which one more router can serve your site NAME. ROUTER is your\n" +
			"name for that router. It gets the files, and every link with its reader's name, and it\n" +
			"could show readers other pages. It never gets the key that owns the site.",
		Example:           "wick second-router invite essays attic",
		Args:              arguments(1, 2),
		ValidArgsFunction: a.complete(0, 0, blockNames),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			var holder home.Holder
			if len(args) > 1 {
				if holder.Name, err = naming.Clean("second router", args[1]); err != nil {
					return err
				}
			}
			_, config, err := a.settings()
			if err != nil {
				return err
			}
			invitation := card.Invitation{Network: config.Network}
			var block home.Block
			if err := a.changeOwnBlock(cmd.Context(), args[0], func(s *home.State, b *home.Block) (err error) {
				known := len(b.Holders)
				holder, invitation.Link, err = b.Invite(holder.Name)
				block = *b
				if err == nil && s.PutBack && len(b.Holders) == known {
					return fmt.Errorf("this directory is a copy, so the invitation for %q may have been used or withdrawn since: choose another name, or first run the router with a friend up", holder.Name)
				}
				return err
			}); err != nil {
				return err
			}
			a.sayf("Send this privately. Whoever first runs \"wick second-router join INVITATION FOLDER\" with it has\n"+
				"the second router %q of %s. It gets the files, and every link with its reader's name.", holder.Name, block.Name)
			for _, service := range block.Services {
				if service.IsInbox() {
					a.sayf("It takes deliveries while this router is off. It gets nothing from your inbox, and cannot read what \"wick send\" brings, but it sees what comes by the form.")
				} else if service.Folder == "" {
					a.sayf("Port %s is not copied. The second router passes those visitors on to this router, unless its member publishes the same there with \"wick serve\".", describe(service))
				}
			}
			a.printf("%s", invitation.Encode())
			return nil
		},
	}
}

func holderListCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "Show whether each second router is in step",
		Example: "wick second-router list",
		Args:    arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			status, _ := a.status(cmd.Context()) // with no router, nobody is heard from
			return a.list(func(s *home.State) []string { return doctor.HolderRows(s, status) })(cmd, nil)
		},
	}
}

func holderRemoveCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove NAME ROUTER",
		Short: "Retire a second router, or withdraw its invitation",
		Long: "Retire a second router of your site NAME. That takes a newer claim, and so the site's key. Other\n" +
			"invited ones carry on, but one that was set up from a backup is shut off too.\n" +
			"An invitation that has not been used is only withdrawn.",
		Example:           "wick second-router remove essays attic",
		Aliases:           []string{"retire"},
		Args:              arguments(2, 2),
		ValidArgsFunction: a.complete(0, 0, blockNames),
	}
	c := &claiming{app: a, cmd: cmd, Claim: act.Claim{Rekey: true}, patience: newPatience(a, cmd), lender: newLender(a, cmd)}
	cmd.RunE = func(_ *cobra.Command, args []string) (err error) {
		if c.Retiring, err = naming.Clean("second router", args[1]); err != nil {
			return err
		}
		errJoined := errors.New("the second router has the serving key")
		err = a.changeOwnBlock(cmd.Context(), args[0], func(_ *home.State, b *home.Block) error {
			i := slices.IndexFunc(b.Holders, func(h home.Holder) bool { return h.Name == c.Retiring })
			switch {
			case i < 0:
				return fmt.Errorf("%s has no second router %q; it has: %s", b.Name, c.Retiring, orElse(collect(b.Holders, func(h home.Holder) string { return h.Name }), "none"))
			case b.Holders[i].Joined():
				return errJoined
			}
			b.Uninvite(b.Holders[i].Pass)
			return nil
		})
		if errors.Is(err, errJoined) {
			return c.run(args[:1], "%s")
		} else if err != nil {
			return err
		}
		a.sayf("The invitation is withdrawn.")
		return nil
	}
	return cmd
}

// followerWait is how long a command waits for a follower that was up to fetch a new serving key.
const followerWait = 30 * time.Second

// A follower is known by its block's name and its own.
type follower struct{ block, name string }

// followersThat tells of each follower whether it is so. It is empty if the router is off.
func (a *app) followersThat(ctx context.Context, are func(control.Holder) bool) map[follower]bool {
	status, _ := a.status(ctx)
	found := map[follower]bool{}
	for _, b := range status.Blocks {
		for _, h := range b.Holders {
			found[follower{b.Name, h.Name}] = are(h)
		}
	}
	return found
}

// followersUp returns those that are worth waiting for, if the command may sign a claim that keeps them.
func (c *claiming) followersUp(ctx context.Context, owner home.Owner, names []string) map[follower]bool {
	if c.Retiring == "" && !slices.ContainsFunc(names, func(name string) bool { return c.Unlists(owner, name) }) {
		return nil
	}
	return c.followersThat(ctx, control.Holder.IsUp)
}

// awaitFollowers waits until the followers that a new claim keeps have its serving key, and names those that lack it.
// The claim shuts them off until then, and the member may switch this router off next.
func (c *claiming) awaitFollowers(ctx context.Context, up map[follower]bool, before *home.State, blocks []home.Block) {
	var lacking []follower
	for i := range blocks {
		b := &blocks[i]
		for _, h := range b.Holders {
			if was := before.BlockAt(b.Address); was != nil && was.Claim != b.Claim && h.Joined() {
				lacking = append(lacking, follower{b.Name, h.Name})
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, followerWait)
	defer cancel()
	for turn := 0; len(lacking) > 0 && ctx.Err() == nil; turn++ {
		have := c.followersThat(ctx, func(h control.Holder) bool { return h.HasLinks })
		lacking = slices.DeleteFunc(lacking, func(f follower) bool { return have[f] })
		if len(have) == 0 || !slices.ContainsFunc(lacking, func(f follower) bool { return up[f] }) {
			break
		}
		if turn == 0 {
			c.sayf("Waiting for the second routers to take up the claim...")
		}
		time.Sleep(checkInterval / 4)
	}
	for _, f := range lacking {
		c.sayf("Note: the second router %q has not taken up the claim, and cannot serve %s until it has. Keep this router running until \"wick second-router list\" shows it in step.", f.name, f.block)
	}
}
