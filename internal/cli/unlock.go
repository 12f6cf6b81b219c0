package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/member/home"
)

func friendUnlockCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "unlock NAME",
		Short: "Print the words that give a friend their secret links back",
		Long: "A friend whose router went back to an old disk may ask you for these words. They give them\n" +
			"to \"wick keys recover --links\". A thief with that disk could ask too, so make sure by voice\n" +
			"or in person that it is your friend. The words show you nothing of theirs.",
		Example:           "wick friend unlock ben",
		Args:              arguments(1, 1),
		ValidArgsFunction: a.complete(0, 0, friendNames),
		RunE: func(_ *cobra.Command, args []string) error {
			dir, err := a.open()
			if err != nil {
				return err
			}
			state, err := dir.State()
			if err != nil {
				return err
			}
			return changeFriends(state, args, func(f *home.Friend) {
				a.sayf("Give these words to %s alone, once you know by voice or in person that it is they who ask.", f.Name)
				all := dir.AllWordsFor(state, f)
				if len(all) > 1 {
					a.sayf("They have had another card, so there is a line for each. They should try every line.")
				}
				for _, seed := range all {
					a.printf("%s", strings.Join(seed.Words(), " "))
				}
			})
		},
	}
}
