package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/lab/report"
	"lanternwick.org/wick/lab/run"
	"lanternwick.org/wick/lab/workload"
)

// benchRecipe is Lanternwick's load per router. Its churn is five times Lanternwick's, because a minute of
// a small mesh would otherwise see about three faults.
func benchRecipe(routers int, seed uint64) workload.Recipe {
	recipe := workload.NewRecipe(routers, seed)
	recipe.Fetching, recipe.Deadline, recipe.ObserverShare = 60_000, 30_000, 0
	recipe.FaultsPerS *= 5
	return recipe
}

func benchCommand() *cobra.Command {
	var f runFlags
	var routers int
	cmd := &cobra.Command{
		Use:     "bench",
		Short:   "Time 50 KiB fetches under load and churn on this machine, in 90 s",
		Long:    "Plays a generated workload against any build of wick. The last line has the 50 KiB fetches' waits.",
		Example: "  wick-lab bench --wick ../other-commit/bin/wick",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if f.Workload, err = workload.Generate(benchRecipe(routers, f.Seed)); err != nil {
				return err
			}
			if err := f.complete(cmd); err != nil {
				return err
			}
			if f.Out == "" {
				if f.Out, err = os.MkdirTemp("", "wick-bench"); err != nil {
					return err
				}
				defer func() { err = errors.Join(err, os.RemoveAll(f.Out)) }()
			}
			if err := run.Play(cmd.Context(), f.Options); err != nil {
				return err
			}
			r, err := report.Write(f.Out)
			if err != nil {
				return err
			}
			err = errors.Join(r.Print(cmd.OutOrStdout()), r.Err())
			waits := r.Fetches["main"][f.Workload.Loads[0].Sizes[0].Bytes]
			fmt.Fprintf(cmd.OutOrStdout(), "50 KiB: %d scored, %d failed, p50 %s ms, p99 %s ms\n",
				waits.Scored, waits.Failed, orInfinite(waits.P50), orInfinite(waits.P99))
			return err
		},
	}
	f.register(cmd)
	cmd.Flags().IntVar(&routers, "routers", 300, "number of routers")
	return cmd
}

func orInfinite(wait *workload.Millis) string {
	if wait == nil {
		return "inf"
	}
	return fmt.Sprint(*wait)
}
