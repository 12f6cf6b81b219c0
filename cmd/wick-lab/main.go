// Command wick-lab plays workloads against real routers or a simulation of them, and reports whether
// the promises held. docs/lab.md is its manual.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	if err := rootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "wick-lab:", err)
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "wick-lab",
		Short:         "Play a workload against a mesh of wick routers, and check its promises",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(reportCommand(), compareCommand())
	root.AddCommand(simCommand(), hostileCommand(), departureCommand(), upkeepCommand(), leaksCommand())
	root.AddCommand(runCommand(), placeCommand(), benchCommand(), generateCommand(), foldCommand(), labRouter())
	return root
}
