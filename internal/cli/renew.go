package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/store"
	"lanternwick.org/wick/internal/router/daemon"
)

func renewCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "renew",
		Short: "Give the router a new identity",
		Long: "Give a stopped router a new identity, and print its new card. Do this in a copied\n" +
			"directory, or if somebody else may have a copy. Sites and friends stay, but each\nfriend must replace your card.",
		Example: "cp -r ~/.config/wick second && wick --dir second renew",
		Args:    arguments(0, 0),
		RunE: func(*cobra.Command, []string) error {
			dir, err := a.open()
			if errors.Is(err, home.ErrNoIdentity) {
				if err = home.ReplaceIdentity(a.path); err == nil {
					dir, err = a.open()
				}
				if err == nil {
					dir.KeepSeals(daemon.LastSeals(dir))
				}
			}
			if err != nil {
				return err
			}
			left, err := dir.RenewIdentity()
			if errors.Is(err, store.ErrRunning) {
				return errors.New("the router is running: stop it first")
			} else if err != nil {
				return err
			}
			if len(left) > 0 {
				a.sayf("An invitation works once, so this router no longer accepts these unused ones: %s. \"wick second-router invite\" makes new ones.", orElse(left, ""))
			}
			a.sayf("The router has a new identity. No friend knows it until they add this card:")
			return a.printCard(nil)
		},
	}
}
