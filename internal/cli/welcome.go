package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/member/act"
	"lanternwick.org/wick/internal/member/card"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

func joinCommand(a *app) *cobra.Command {
	var wanted string
	var b browsing
	cmd := &cobra.Command{
		Use:   "join [INVITATION]",
		Short: "Join the mesh with a friend's invitation",
		Long: "Make a router if there is none, and become the friend of whoever invited you. At a terminal,\n" +
			"also start the router, now and at every login, and open your home page. Without INVITATION,\n" +
			"wick reads it from standard input: paste it with its line breaks, or pipe in the whole mail.",
		Example: "wick join wickwelcome1... --as ada",
	}
	cmd.Flags().StringVar(&wanted, "as", "inviter", "your own `NAME` for that friend")
	browserFlag(cmd, &b.choice)
	addRouterFlags(cmd, "listen", "proxy")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		name, err := naming.Clean("friend", wanted)
		if err != nil {
			return err
		}
		status, _ := a.status(cmd.Context())                                 // without it, there is only the machine's clock
		welcome, err := a.readWelcome(strings.Join(args, " "), status.Now()) // one that mail has folded comes in pieces
		if err != nil {
			return err
		}
		dir, err := a.routerFor(cmd, welcome)
		if err != nil {
			return err
		}
		ctx, stop := untilHungUp(cmd)
		defer stop()
		if name, err = a.accept(ctx, name, welcome); err != nil {
			return err
		}
		a.printf("Your check words are: %s", act.CheckWords(dir, home.Key(welcome.Key)))
		a.sayf("Read them to your friend, who must see the same.")
		if isTerminal(a.out) {
			return a.settleIn(ctx, name, b)
		}
		if err = a.awaitInviter(ctx, name, startGrace); errors.Is(err, control.ErrNotRunning) {
			a.sayf("The router joins once it runs. Start it with \"wick service install\" or \"wick run\".")
			return nil
		}
		return err
	}
	return cmd
}

func (a *app) readWelcome(text string, now time.Time) (card.Welcome, error) {
	welcome, err := readLine(a, text, "the invitation", card.ParseWelcome)
	if err == nil && !now.Before(welcome.Expires) {
		return welcome, fmt.Errorf("the invitation expired on %s, if this machine's clock is right: ask your friend for a new one", welcome.Expires.Format(expiryLayout))
	}
	if _, other := card.Parse(text); err != nil && other == nil {
		return welcome, errors.New(`that is a card, and not an invitation: give it to "wick friend add NAME", or ask for the output of "wick invite NAME"`)
	}
	if _, other := card.ParseInvitation(text); err != nil && other == nil {
		return welcome, errors.New(`that invitation is for a site's second router: give it to "wick second-router join"`)
	}
	return welcome, err
}

// routerFor makes a router on the inviter's network, or checks that the one which is there can join.
func (a *app) routerFor(cmd *cobra.Command, welcome card.Welcome) (*home.Dir, error) {
	dir, settings, err := a.settings()
	switch {
	case errors.Is(err, home.ErrNoRouter):
		settings = config.Default()
		network, _ := config.Find("network") // it exists
		if err := network.Assign(&settings, welcome.Network); err != nil {
			return nil, err
		}
		return a.createFromFlags(cmd, settings, network)
	case err != nil:
		return nil, err
	case welcome.Key == node.TunnelKey(dir.Secret()).Public():
		return nil, errors.New("that is your own invitation: send it to your friend")
	case settings.Network != welcome.Network:
		return nil, fmt.Errorf("that invitation is for the network %q, and this router is on %q: change that with \"wick set network NAME\", or make another router with --dir", welcome.Network, settings.Network)
	case cmd.Flags().Changed("listen") || cmd.Flags().Changed("proxy"):
		a.sayf("Note: the router that is here keeps its settings. Change them with \"wick set\".")
	}
	return dir, nil
}

// accept stores the friendship and the links, and returns the friend's name.
func (a *app) accept(ctx context.Context, wanted string, w card.Welcome) (name string, _ error) {
	mesh := a.news(ctx)
	err := a.change(ctx, func(s *home.State) (err error) {
		s.ConfirmFriend(home.Key(w.Key), mesh)
		name, err = s.Accept(wanted, home.Key(w.Key), w.Addresses, home.Key(w.Secret), w.Expires)
		for _, link := range w.Links {
			err = errors.Join(err, s.Subscribe(home.Subscription{Host: link.Host()}))
		}
		return err
	})
	return name, err
}

// settleIn starts the router and opens the home page.
func (a *app) settleIn(ctx context.Context, inviter string, b browsing) error {
	ctx, start, stop := a.routerStarter(ctx)
	defer stop()
	start(true)
	if err := a.awaitInviter(ctx, inviter, startWait); err != nil {
		return err
	}
	if err := a.browse(ctx, b); err != nil {
		return fmt.Errorf("you have joined, but your home page has not opened: %w. \"wick browse\" tries again", err)
	}
	return nil
}

// awaitInviter waits for the tunnel, and for up to grace for the router to start.
func (a *app) awaitInviter(ctx context.Context, name string, grace time.Duration) error {
	// A tunnel stays up for a while after its friend has removed us, so something must come through it.
	received := uint64(math.MaxUint64)
	for began := time.Now(); time.Since(began) < joinPatience; time.Sleep(startInterval) {
		status, err := a.status(ctx)
		if errors.Is(err, control.ErrNotRunning) && time.Since(began) < grace {
			continue
		} else if err != nil {
			return err
		}
		switch i := slices.IndexFunc(status.Friends, func(f control.Friend) bool { return f.Name == name }); {
		case i < 0:
		case status.Friends[i].Up && status.Friends[i].ReceivedBytes > received:
			a.sayf("You have joined. Your friend has the name %q here.", name)
			return nil
		case status.Friends[i].Problem == control.OtherVersion:
			return errors.New("your friend runs another release of wick: once you both have the same, the router joins by itself")
		default:
			received = status.Friends[i].ReceivedBytes
		}
	}
	return laterError{fmt.Errorf("your friend's router does not answer: it is off or out of reach, or waits until they confirm your check words, or the invitation was used or withdrawn. Ask them.\n"+
		"A running router keeps trying. To stop that, run \"wick friend remove %s\"", naming.Quote(name))}
}
