package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/member/act"
	"lanternwick.org/wick/internal/member/card"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

const (
	usualInvitationDays = 7
	mostInvitationDays  = 90
	expiryLayout        = "2 January 2006 at 15:04"
)

func inviteCommand(a *app) *cobra.Command {
	var at, links []string
	var days int
	cmd := &cobra.Command{
		Use:   "invite NAME",
		Short: "Print an invitation that makes one friend",
		Long: "Print an invitation, which your friend gives to \"wick join\". It works once, and tells your\n" +
			"real address. NAME is for you alone. To withdraw it, run \"wick friend remove NAME\".",
		Example: "wick invite ben\nwick invite ben --link -",
		Args:    arguments(1, 1),
	}
	cmd.Flags().StringArrayVar(&links, "link", nil, fmt.Sprintf("a `LINK` for their home page; up to %d times", card.MaxLinks))
	cmd.Flags().IntVar(&days, "days", usualInvitationDays, "it expires after `N` days")
	cmd.Flags().StringSliceVar(&at, "at", nil, "the `HOST:PORT` at which they can reach your router")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		name, err := naming.Clean("friend", args[0])
		if err != nil {
			return err
		}
		if days < 1 || days > mostInvitationDays {
			return fmt.Errorf("an invitation lasts 1 to %d days", mostInvitationDays)
		}
		own, err := a.ownCard(at)
		if err != nil {
			return err
		}
		if len(own.Addresses) == 0 {
			return errors.New(`an invitation needs an address at which your router can be reached: give --at HOST:PORT, or swap the output of "wick card"`)
		}
		var text string
		var again bool
		status, silent := a.status(cmd.Context())
		expires := status.Now().AddDate(0, 0, days)
		mesh := a.news(cmd.Context())
		if err := a.change(cmd.Context(), func(s *home.State) (err error) {
			again = s.Invitation(name) != nil
			if text, err = invite(s, mesh, name, card.Welcome{Card: own, Expires: expires}, links); err == nil {
				s.Invitation(name).Unseen = len(s.Friends) == 0 && errors.Is(silent, control.ErrNotRunning)
			}
			return err
		}); err != nil {
			return err
		}
		if again {
			a.sayf("Your earlier invitation for %s no longer works.", name)
		}
		if len(at) == 0 && !slices.ContainsFunc(own.Addresses, doctor.Public) {
			a.sayf("Note: your router has no public address (%s), so this works only on your own network. "+
				"For anybody else, open a port, run \"wick set public_addresses HOST:PORT\", and invite them again.", orElse(own.Addresses, ""))
		}
		a.sayf("Send this line to %s alone, who gives it to \"wick join\". It works once, until %s, while your router runs. "+
			"Afterwards compare your check words, which \"wick friend list\" shows.", name, expires.Format(expiryLayout))
		a.printf("%s", text)
		return nil
	}
	return cmd
}

// invite completes an invitation with its secret and the pasted links.
func invite(s *home.State, mesh home.Mesh, name string, welcome card.Welcome, links []string) (string, error) {
	for _, typed := range links {
		host, err := resolve(s, typed)
		if err != nil {
			return "", err
		}
		link, err := claim.ParseLink(host)
		// A router without friends can never ask whether its own site's link has been revoked.
		if b := s.BlockAt(link.Block); err == nil && b != nil && !b.Public() && link.Host() == b.Host() && len(s.Friends) > 0 {
			if host, err = s.MainLink(b, mesh); err == nil {
				link, err = claim.ParseLink(host)
			}
		}
		if err != nil {
			return "", err
		}
		welcome.Links = append(welcome.Links, link)
	}
	invitation, err := s.Invite(name, welcome.Expires)
	if err != nil {
		return "", err
	}
	welcome.Secret = tunnel.Invitation(invitation.Secret)
	return welcome.Encode()
}

func friendConfirmCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm NAME",
		Short: "Say that an invited friend has the same check words as you",
		Long: "Say that an invited friend has the check words that \"wick friend list\" shows you. Ask by voice,\n" +
			"or in another way than the invitation went. Until then they can use the mesh, but carry none\n" +
			"of your own traffic. If the words differ, somebody else has used the invitation: remove them.",
		Example:           "wick friend confirm ben",
		Args:              arguments(1, 1),
		ValidArgsFunction: a.complete(0, 0, friendNames),
	}
	compared := cmd.Flags().String("words", "", "refuse unless NAME has these check `WORDS`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dir, err := a.open()
		if err != nil {
			return err
		}
		status, _ := a.status(cmd.Context()) // without it, there is only the machine's clock
		err = a.change(cmd.Context(), func(s *home.State) error {
			name, _ := naming.Clean("friend", args[0]) // changeFriends reports that
			s.Admit(name, status.Now())
			if f := s.Friend(name); f != nil && cmd.Flags().Changed("words") && !slices.Equal(wordsIn(*compared), wordsIn(act.CheckWords(dir, f.Key))) {
				return fmt.Errorf("nobody was confirmed, since the router that has joined as %s has other check words: compare those that \"wick friend list\" shows now", name)
			}
			return changeFriends(s, args, func(f *home.Friend) { f.Unconfirmed, f.Doubted = false, false })
		})
		return a.sayDone(err, "Confirmed. Your own traffic may now pass through their router.")
	}
	return cmd
}

func wordsIn(typed string) []string {
	return strings.FieldsFunc(strings.ToLower(naming.Visible(typed)), func(r rune) bool { return !unicode.IsLetter(r) })
}
