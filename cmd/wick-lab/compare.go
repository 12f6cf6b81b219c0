package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/report"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
)

func compareCommand() *cobra.Command {
	var within float64
	var seeds uint64
	cmd := &cobra.Command{
		Use:   "compare DIR...",
		Short: "Simulate the workload of a real run, and fail unless their median pages agree",
		Long: "Reads the records of a real run, and compares the median wait of its first load's pages with the simulator's.\n" +
			"Simulated routers begin with the real ones' guards, entries and heralds. Their figure is the mean of several seeds' medians.",
		Example: "  wick-lab run workloads/small.json --out out/small && wick-lab compare out/small",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			if !(within > 0) || seeds == 0 {
				return errors.New("--within and --seeds must be above 0")
			}
			run, err := record.Read(dirs...)
			if err != nil {
				return err
			}
			if run.Journals[0].Header.Source != record.SourceRun {
				return fmt.Errorf("%v holds a simulation: name the --out folders of wick-lab run", dirs)
			}
			if !slices.ContainsFunc(run.Journals, func(j *record.Journal) bool { return len(j.Ends) > 0 }) {
				return fmt.Errorf("the run in %v has not ended, so its pages are not those that a simulation fetches", dirs)
			}
			measured, err := medianPage(run)
			if err != nil {
				return err
			}
			var all errgroup.Group
			all.SetLimit(runtime.GOMAXPROCS(0))
			medians, simulated := make([]float64, seeds), 0.0
			for seed := range seeds {
				all.Go(func() (err error) {
					medians[seed], err = simulateMedianPage(cmd, run, 1+seed)
					return err
				})
			}
			if err := all.Wait(); err != nil {
				return err
			}
			for seed, median := range medians {
				fmt.Fprintf(cmd.OutOrStdout(), "seed %d: %.0f ms\n", 1+seed, median)
				simulated += median / float64(seeds)
			}
			off := 100 * (simulated/measured - 1)
			fmt.Fprintf(cmd.OutOrStdout(), "median page: real %.0f ms, simulated %.0f ms (%+.1f%%)\n", measured, simulated, off)
			if math.Abs(off) > within {
				return fmt.Errorf("the simulator is %+.1f%% off, and the limit is %v%%: it no longer fetches as routers do, or the real run was starved", off, within)
			}
			return nil
		},
	}
	cmd.Flags().Float64Var(&within, "within", 10, "the percentage of the real median by which the simulated one may differ")
	cmd.Flags().Uint64Var(&seeds, "seeds", 4, "how many simulations to make, side by side")
	return cmd
}

func simulateMedianPage(cmd *cobra.Command, measured *record.Run, seed uint64) (median float64, err error) {
	dir, err := os.MkdirTemp("", "wick-compare")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	w := measured.Workload
	options := sim.Options{Seed: seed, Legs: measured.Journals[0].Header.Legs, Warm: len(w.Routers)*len(w.Blocks) > coldLimit, WatchRoutes: true}
	options.Configure = sim.DrawAsIn(measured)
	if err := sim.New(w, options).Play(cmd.Context(), dir, sim.Script{}); err != nil {
		return 0, err
	}
	run, err := record.Read(dir)
	if err != nil {
		return 0, err
	}
	return medianPage(run)
}

// medianPage returns the median wait of the smallest size in the first load.
func medianPage(run *record.Run) (ms float64, err error) {
	if loads := run.Workload.Loads; len(loads) > 0 {
		page := slices.MinFunc(loads[0].Sizes, func(a, b workload.Size) int { return a.Bytes - b.Bytes })
		if median := report.Build(run).Fetches[loads[0].Name][page.Bytes].P50; median != nil {
			return float64(*median), nil
		}
	}
	return 0, fmt.Errorf("%s gave no median: most of the first load's pages failed, or none was scored", run.Journals[0].Header.Source)
}
