package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

func nicknameCommand(a *app) *cobra.Command {
	return group(&cobra.Command{
		Use:   "nickname",
		Short: "Give short names to long links",
		Long: "A nickname lets NAME.wick stand for a long link, on this router only.\n" +
			"It may be in any script.",
		Example: "wick nickname add library\nwick browse library",
	}, nicknameAddCommand(a), nicknameRemoveCommand(a), &cobra.Command{
		Use:     "list",
		Short:   "List nicknames",
		Example: "wick nickname list",
		Args:    arguments(0, 0),
		RunE: a.list(func(s *home.State) []string {
			return collect(s.Nicknames, func(n home.Nickname) string { return n.Name + claim.Suffix + "\t" + n.Host })
		}),
	})
}

func nicknameAddCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "add NAME LINK",
		Short:   "Let NAME.wick stand for LINK",
		Example: "wick nickname add library",
		Args:    arguments(2, unlimited),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := home.CleanNickname(args[0])
			if err != nil {
				return err
			}
			typed := strings.Join(args[1:], " ") // a link that mail has folded may come in pieces
			mesh := a.news(cmd.Context())
			return a.change(cmd.Context(), func(s *home.State) error {
				host, err := wholeSite(s, typed)
				if err != nil {
					return err
				}
				i := slices.Index(nicknames(s), name)
				if i < 0 {
					s.ConfirmShortcut(home.Nickname{Name: name, Host: host}, mesh)
					s.Nicknames = append(s.Nicknames, home.Nickname{Name: name, Host: host})
					return nil
				} else if !claim.SameHost(s.Nicknames[i].Host, host) {
					return fmt.Errorf("%s already stands for %s: first run \"wick nickname remove %[1]s\"", name, home.Redact(s.Nicknames[i].Host))
				}
				s.ConfirmShortcut(s.Nicknames[i], mesh)
				return nil
			})
		},
	}
}

// wholeSite returns the host name in a pasted link. It refuses one that leads to a certain page or port, which would be lost.
func wholeSite(s *home.State, typed string) (string, error) {
	found, path, err := findPlace(s, typed)
	if err != nil {
		return "", err
	}
	rest := strings.TrimPrefix(path, "/")
	if rest != "" {
		rest = "/" + rest
	}
	if _, query, ok := strings.Cut(strings.ReplaceAll(pageAddress(found, typed), "#", "?"), "?"); ok && query != "" {
		rest += "?" + query
	}
	if found.port != "80" && found.port != "" && strings.Contains(typed, ":"+found.port) {
		rest = ":" + found.port + rest
	}
	if rest != "" {
		return "", fmt.Errorf("a nickname stands for a whole site, and cannot keep %q: give the link without that, and put it after the nickname when you visit", rest)
	}
	return found.host, nil
}

func nicknameRemoveCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:               "remove NAME",
		Short:             "Remove a nickname",
		Example:           "wick nickname remove library",
		Args:              arguments(1, 1),
		ValidArgsFunction: a.complete(0, 0, nicknames),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := home.CleanNickname(args[0])
			if err != nil {
				return err
			}
			return a.change(cmd.Context(), func(s *home.State) error {
				i := slices.Index(nicknames(s), name)
				if i < 0 {
					return fmt.Errorf("you have no nickname %q; yours are: %s", name, orElse(nicknames(s), "none"))
				}
				s.Nicknames = slices.Delete(s.Nicknames, i, i+1)
				return nil
			})
		},
	}
}
