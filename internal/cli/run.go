package cli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/member/autostart"
	"lanternwick.org/wick/internal/router/daemon"
	"lanternwick.org/wick/internal/router/engine"
	"lanternwick.org/wick/internal/router/logqueue"
)

func runCommand(a *app) *cobra.Command {
	var verbose bool
	cmd := &cobra.Command{
		Use:     "run",
		Short:   "Run the router in the foreground",
		Long:    "Run the router in the foreground, until Ctrl-C. Other commands work meanwhile from\nanother terminal, and take effect at once; only a new network, or a new host to\nlisten on with the same port, needs a restart. To stop a router in the background,\nkill the process that \"wick status\" names.",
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
			ctx, stop = autostart.UntilStopped(ctx, a.path)
			defer stop()
			log := logqueue.New(a.progress)
			defer log.Close()
			daemon.TuneProcess()
			return daemon.Run(ctx, dir.Path(""), daemon.Options{
				Log: slog.New(slog.NewTextHandler(log, options)), Network: a.sockets, FindGateway: findGateway, Contended: engine.AwaitTurns,
			})
		},
	}
	cmd.Flags().BoolVarP(&verbose, "verbose", "v", false, "log more")
	return cmd
}
