package main

import (
	"errors"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/member/home"
)

func renewCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "renew",
		Short: "Give the router a new identity",
		Long: "Give a stopped router a new identity, and print its new card. Do this in a copied\n" +
			"directory, or if somebody else may have a copy. Blocks and friends stay, but each\nfriend must replace your card.",
		Example: "cp -r ~/.config/wick second && wick --dir second renew",
		Args:    arguments(0, 0),
		RunE: func(*cobra.Command, []string) error {
			dir, err := a.open()
			if err != nil {
				return err
			}
			if err := dir.RenewIdentity(); errors.Is(err, home.ErrRunning) {
				return errors.New("the router is running: stop it first")
			} else if err != nil {
				return err
			}
			a.sayf("The router has a new identity. No friend knows it until they add this card:")
			return a.printCard(nil)
		},
	}
}
