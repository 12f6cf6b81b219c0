package cli

import (
	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/harness/demo"
)

func demoCommand(a *app) *cobra.Command {
	var stay bool
	cmd := &cobra.Command{
		Use:     "demo",
		Short:   "Start a small mesh on this machine, host a page and fetch it",
		Example: "wick demo --stay",
		Args:    arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, stop := untilStopped(cmd)
			defer stop()
			return demo.Run(ctx, demo.Options{Out: a.out, Stay: stay || a.interactive() && !cmd.Flags().Changed("stay")})
		},
	}
	cmd.Flags().BoolVar(&stay, "stay", false, "keep the mesh up afterwards, until Ctrl-C (the default at a terminal)")
	return cmd
}
