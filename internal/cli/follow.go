package cli

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/news"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

func followCommand(a *app) *cobra.Command {
	var wanted home.Subscription
	cmd := &cobra.Command{
		Use:   "follow [LINK]",
		Short: "Show a site, and what is new there, on your home page",
		Long: "Show a site, and what is new there, on the page where \"wick browse\" starts. The site is\n" +
			"asked now, and then only when you open that page. Without LINK, list what you follow.",
		Example:           "wick follow -\nwick follow - --as 'The library'",
		ValidArgsFunction: a.complete(0, 0, nicknames),
	}
	cmd.Flags().StringVar(&wanted.Name, "as", "", "your own `NAME` for it, in place of its title")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dir, err := a.open()
		if err != nil {
			return err
		}
		reader := a.newsReader(dir)
		if len(args) == 0 {
			return a.list(func(s *home.State) []string {
				return collect(s.Subscriptions, func(f home.Subscription) string { return s.Label(f.Host, reader.Title(f.Host)) + "\t" + f.Host })
			})(cmd, nil)
		}
		// It stands in no list, address or path, so it may have the signs of a title.
		if _, err := naming.Clean("site", strings.NewReplacer(",", " ", ":", " ").Replace(wanted.Name)); wanted.Name != "" && err != nil {
			return err
		}
		wanted.Name = strings.Join(strings.Fields(naming.Visible(wanted.Name)), " ")
		known, mesh := false, a.news(cmd.Context())
		if err := a.change(cmd.Context(), func(s *home.State) (err error) {
			if wanted.Host, err = followedHost(s, strings.Join(args, " ")); err != nil { // a link that mail has folded may come in pieces
				return err
			}
			known = s.Subscription(wanted.Host) != nil
			s.ConfirmShortcut(wanted, mesh)
			return s.Subscribe(wanted)
		}); err != nil || known {
			return err
		}
		a.sayf("It is on your home page. Asking what it has...")
		site := reader.Look(cmd.Context(), wanted.Host)
		if site.Err != nil {
			a.sayf("The site could not be asked just now, so all that it has will show as new.")
			return nil
		}
		a.sayf("%s", either(site.HasFeed(), "What it adds from now on will show as new.", "It has no feed and lists no files, so only changes to its front page will show."))
		return reader.MarkRead(wanted.Host, site.Look)
	}
	return cmd
}

func unfollowCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "unfollow LINK",
		Short:   "Take a site off your home page",
		Long:    "Take a site off your home page, and forget its link. The name that \"wick follow\" lists works too.",
		Example: "wick unfollow 'The library'",
		Args:    arguments(1, unlimited),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir, err := a.open()
			if err != nil {
				return err
			}
			reader, typed := a.newsReader(dir), strings.Join(args, " ")
			return a.change(cmd.Context(), func(s *home.State) error {
				host, _ := followedHost(s, typed) // it may be a name
				meant := slices.DeleteFunc(slices.Clone(s.Subscriptions), func(f home.Subscription) bool {
					return f.Host != host && (s.Subscription(host) != nil || !strings.EqualFold(typed, s.Label(f.Host, reader.Title(f.Host))))
				})
				if len(meant) != 1 {
					return errors.New(either(len(meant) == 0, "you follow no such site", "several sites have that name") + `: give one of the links that "wick follow" lists`)
				}
				s.Subscriptions = slices.DeleteFunc(s.Subscriptions, func(f home.Subscription) bool { return f == meant[0] })
				return reader.Forget(meant[0].Host)
			})
		},
	}
}

// followedHost returns the site of a pasted link, whichever of its pages that leads to. One that is followed keeps its form of the link.
func followedHost(s *home.State, typed string) (string, error) {
	found, err := findDestination(s, typed)
	host := found.host
	if found.port != "" && found.port != "80" && strings.Contains(typed, ":"+found.port) {
		if _, err := parsePort(found.port); err != nil {
			return "", err
		}
		host = net.JoinHostPort(host, found.port)
	}
	if followed := s.Subscription(host); followed != nil {
		host = followed.Host
	}
	return host, err
}

func (a *app) newsReader(dir *home.Dir) *news.Reader {
	return &news.Reader{Dir: dir.Dir, Dial: func(ctx context.Context, host string, port uint16) (net.Conn, error) {
		return a.router().Open(ctx, host, port)
	}}
}
