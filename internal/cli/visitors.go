package cli

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/visitors"
)

func visitorsCommand(a *app) *cobra.Command {
	var undo bool
	cmd := &cobra.Command{
		Use:   "visitors",
		Short: "Keep programs from taking visitors for local users (Linux)",
		Long: "Let visitors reach your programs from addresses outside this machine's own. It adds two\n" +
			"local routes, which last until the next boot, and names the addresses in /etc/hosts, so\n" +
			"that no program asks your provider about a visitor. It needs root. The Debian package\nruns it at each boot.",
		Example: "sudo wick visitors",
		Args:    arguments(0, 0),
		RunE: func(*cobra.Command, []string) error {
			step, done := visitors.Prepare, "Visitors now come from addresses that no program takes for this machine's, until the next boot."
			if undo {
				step, done = visitors.Undo, "The visitors' routes and names are gone."
			}
			switch err := step(); {
			case errors.Is(err, errors.ErrUnsupported):
				return errors.New("only Linux has addresses for visitors. Elsewhere, serve a program with --insist=local")
			case errors.Is(err, fs.ErrPermission):
				return fmt.Errorf("this needs root, so run it with sudo: %w", err)
			case err != nil:
				return fmt.Errorf("cannot change the visitors' routes or their names in /etc/hosts: %w", err)
			}
			a.sayf("%s", done)
			return nil
		},
	}
	cmd.Flags().BoolVar(&undo, "undo", false, "remove the routes and the names")
	return cmd
}
