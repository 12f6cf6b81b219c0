package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/member/act"
	"lanternwick.org/wick/internal/member/card"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

func friendCommand(a *app) *cobra.Command {
	return group(&cobra.Command{
		Use:     "friend",
		Short:   "Add, remove and list friends",
		Long:    "Friends are the routers that yours connects to. Each side must add the other.\nThree to eight make a steady connection.",
		Example: "wick friend add ada wickcard1...",
	}, friendAddCommand(a), friendConfirmCommand(a), friendRemoveCommand(a), friendResumeCommand(a), friendUnlockCommand(a), friendListCommand(a))
}

func friendAddCommand(a *app) *cobra.Command {
	var at []string
	cmd := &cobra.Command{
		Use:   "add NAME [CARD]",
		Short: "Add a friend, or update their address",
		Long: "Add a friend, or update their address. NAME is for you alone. Without CARD, wick\n" +
			"reads it from standard input: paste it with its line breaks, or pipe in the whole mail.",
		Example: "wick friend add ada wickcard1...\nwick friend add ada < mail.txt",
		Args:    arguments(1, unlimited),
	}
	cmd.Flags().StringSliceVar(&at, "at", nil, "reach them at `HOST:PORT` instead of the card's address, or \"none\"")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if _, err := card.Parse(args[0]); err == nil {
			return usageError(cmd, "give your friend a name before the card")
		}
		name, err := naming.Clean("friend", args[0])
		if err != nil {
			return err
		}
		dir, config, err := a.settings()
		if err != nil {
			return err
		}
		own := node.TunnelKey(dir.Secret()).Public()
		theirs, err := readLine(a, strings.Join(args[1:], " "), "your friend's card", func(text string) (card.Card, error) { return card.ParseReply(text, &own) })
		switch {
		case err != nil:
			return err
		case theirs.Network != config.Network:
			return fmt.Errorf("that card is for the network %q, and you are on %q: one of you must run \"wick set network NAME\", and restart a running router", theirs.Network, config.Network)
		case theirs.Key == own:
			return errors.New("that is your own card: add your friend's. If they run a copy of your directory, they need \"wick renew\" first")
		}
		addresses, err := chooseAddresses(at, theirs.Addresses)
		if err != nil {
			return err
		}
		mesh := a.news(cmd.Context())
		if err := a.change(cmd.Context(), func(s *home.State) error {
			if f := s.Friend(name); f != nil && !slices.Equal(f.Addresses, addresses) {
				a.unkept = "The new address"
			}
			s.ConfirmFriend(home.Key(theirs.Key), mesh)
			return s.AddFriend(name, home.Key(theirs.Key), addresses)
		}); err != nil {
			return err
		}
		a.sayf("Added %s (%s). Your routers connect once they have added your card too.", name, orElse(addresses, "waiting for their call"))
		return nil
	}
	return cmd
}

func friendRemoveCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:               "remove NAME",
		Short:             "Close the tunnel to a friend, or withdraw an invitation",
		Example:           "wick friend remove ada",
		Args:              arguments(1, 1),
		ValidArgsFunction: a.complete(0, 0, friendNames),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := naming.Clean("friend", args[0])
			if err != nil {
				return err
			}
			last, readOn := false, []string(nil)
			err = a.change(cmd.Context(), func(s *home.State) error {
				if s.Friend(name) == nil && s.Invitation(name) == nil {
					return noSuchFriend(s, name)
				}
				last = s.Friend(name) != nil && len(s.Friends) == 1
				readOn = act.SitesReadBy(s, name)
				s.RemoveFriend(name)
				return nil
			})
			if err == nil && last {
				a.sayf("That was your last friend, so nobody is left to tell an older copy of this directory. If you put one back, remove them again before you start it.")
			}
			if err == nil && len(readOn) > 0 {
				a.sayf("A reader named %s still has a link to %s. To revoke one, run \"wick link remove %s %s\".", name, orElse(readOn, ""), naming.Quote(readOn[0]), naming.Quote(name))
			}
			return a.sayDone(err, "Removed. Any link that you gave them works until you revoke it: see \"wick link list\".")
		},
	}
}

func friendResumeCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "resume NAME...",
		Short: "Open the tunnel to a friend who is paused",
		Long: "Open the tunnel to a friend who is paused. After an old disk has been put back, a friend\n" +
			"is paused if the router cannot tell whether you have removed them.",
		Example:           "wick friend resume ada ben",
		Args:              arguments(1, unlimited),
		ValidArgsFunction: a.complete(0, 0, friendNames),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.change(cmd.Context(), func(s *home.State) error {
				return changeFriends(s, args, func(f *home.Friend) { f.Paused = false })
			})
		},
	}
}

func changeFriends(s *home.State, names []string, change func(*home.Friend)) error {
	for _, typed := range names {
		name, err := naming.Clean("friend", typed)
		if err != nil {
			return err
		}
		f := s.Friend(name)
		if f == nil {
			return noSuchFriend(s, name)
		}
		change(f)
	}
	return nil
}

func noSuchFriend(s *home.State, name string) error {
	if s.Invitation(name) != nil {
		return fmt.Errorf("%s has not joined yet", name)
	}
	return fmt.Errorf("you have no friend named %q; your friends are: %s", name, orElse(friendNames(s), "none"))
}

func friendListCommand(a *app) *cobra.Command {
	var words bool
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List friends, and whether each is up",
		Example: "wick friend list",
		Args:    arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			state, err := a.state()
			if err != nil {
				return err
			}
			status, _ := a.status(cmd.Context()) // with no router, every friend is down
			return a.printFriends("", state, status, words)
		},
	}
	cmd.Flags().BoolVar(&words, "words", false, "show everybody's check words")
	return cmd
}

func (a *app) printFriends(indent string, state *home.State, status control.Status, words bool) error {
	dir, err := a.open()
	if err != nil {
		return err
	}
	rows := newTable(a.out)
	toConfirm := func(condition, name string, key home.Key) {
		fmt.Fprintf(rows, "\t%s\tif their check words are %q, run:\n\t\twick friend confirm %s --words %[2]q\n", condition, act.CheckWords(dir, key), naming.Quote(name))
	}
	for _, friend := range state.Friends {
		condition := either(friend.Paused, "paused", "down")
		if i := slices.IndexFunc(status.Friends, func(f control.Friend) bool { return f.Name == friend.Name && f.Up }); i >= 0 {
			condition = fmt.Sprintf("%s, %.0f ms", doctor.Tunnel(status.Friends[i]), status.Friends[i].RTTMillis)
		}
		fmt.Fprintf(rows, "%s%s\t%s\t%s\n", indent, friend.Name, condition, orElse(friend.Addresses, "no address: they call you"))
		if friend.Unconfirmed {
			toConfirm("unconfirmed", friend.Name, friend.Key)
		} else if words {
			fmt.Fprintf(rows, "\tcheck words\t%s\n", act.CheckWords(dir, friend.Key))
		}
	}
	for _, i := range state.Invitations {
		if !i.Received {
			fmt.Fprintf(rows, "%s%s\tinvited\tuntil %s\n", indent, i.Name, i.Expires.Local().Format(expiryLayout))
		}
		if i.Applicant != (home.Key{}) {
			toConfirm("waiting", i.Name, i.Applicant)
		}
	}
	return rows.Flush()
}
