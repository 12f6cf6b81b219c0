package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/daemon"
	"lanternwick.org/wick/internal/demo"
)

// untilStopped ends at Ctrl-C or a request to terminate.
func untilStopped(cmd *cobra.Command) (context.Context, context.CancelFunc) {
	return signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
}

func runCommand(a *app) *cobra.Command {
	var verbose bool
	cmd := &cobra.Command{
		Use:     "run",
		Short:   "Run the router in the foreground",
		Long:    "Run the router in the foreground, until Ctrl-C. Other commands work meanwhile from\nanother terminal, and take effect at once; only a new network needs a restart. To stop\na router in the background, kill the process that \"wick status\" names.",
		Example: "wick run",
		Args:    arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			dir, err := a.open()
			if err != nil {
				return err
			}
			options := &slog.HandlerOptions{}
			if verbose {
				options.Level = slog.LevelDebug
			}
			ctx, stop := untilStopped(cmd)
			defer stop()
			daemon.TuneProcess()
			return daemon.Run(ctx, dir.Path(""), daemon.Options{Log: slog.New(slog.NewTextHandler(a.progress, options))})
		},
	}
	cmd.Flags().BoolVarP(&verbose, "verbose", "v", false, "log more")
	return cmd
}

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
