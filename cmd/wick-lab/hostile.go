package main

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/lab/hostile"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
)

// honest is the misdeed of the control: the suspects are left out of the count, and behave.
const honest hostile.Misdeed = "none"

func hostileCommand() *cobra.Command {
	var (
		f     simFlags
		names []string
		share float64
		size  int
	)
	all := append([]hostile.Misdeed{honest}, hostile.Misdeeds()...)
	cmd := &cobra.Command{
		Use:   "hostile WORKLOAD",
		Short: "Simulate a workload beside routers that misbehave, once for each misdeed",
		Long: "Simulate a workload beside routers that misbehave, and print how the honest members fared.\n" +
			fmt.Sprintf("Misdeeds: %v", all),
		Example: "  wick-lab hostile workloads/medium.json.gz --ideal --share 0.05 --misdeeds none,drop-herald",
		Args:    cobra.ExactArgs(1),
	}
	f.addMeshFlags(cmd)
	cmd.Flags().StringSliceVar(&names, "misdeeds", nil, "which to try (default all)")
	cmd.Flags().Float64Var(&share, "share", 0, "share of routers that are hostile (default one, the best connected)")
	cmd.Flags().IntVar(&size, "size", 51200, "fetch only documents of this size, in bytes")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var chosen []hostile.Misdeed
		for _, name := range names {
			if chosen = append(chosen, hostile.Misdeed(name)); !slices.Contains(all, hostile.Misdeed(name)) {
				return fmt.Errorf("no misdeed is called %q: choose from %v", name, all)
			}
		}
		if chosen == nil {
			chosen = all
		}
		if !(share >= 0 && share < 1) {
			return errors.New("--share must be at least 0 and below 1")
		}
		w, err := f.open(cmd, args[0])
		if err != nil {
			return err
		}
		suspects := sim.Suspects(w, max(1, int(math.Round(share*float64(len(w.Routers))))), f.options.Seed)
		return runTrials(cmd, w, f.options, chosen, suspects, size)
	}
	return cmd
}

func runTrials(cmd *cobra.Command, w *workload.Workload, o sim.Options, misdeeds []hostile.Misdeed, suspects []int, size int) error {
	const row = "%-17v %7v %9v %7v %6v %6v %6v %6v %7v %9v %8v %9v %6v %6v %6v %10v\n"
	out, broken := cmd.OutOrStdout(), false
	fmt.Fprintf(out, row, "misdeed", "hostile", "acts", "fetches", "failed", "p50 ms", "p99 ms", "stolen", "loop ms",
		"updates", "verified", "queue KiB", "flows", "claims", "doors", "KiB/router")
	for _, misdeed := range misdeeds {
		mesh := sim.New(w, o)
		t, err := mesh.Try(cmd.Context(), misdeed, suspects, size)
		if err != nil {
			return err
		}
		runtime.GC()
		heapEach := liveHeap() / uint64(len(mesh.Routers()))
		wait := func(share float64) any {
			if wait := t.Wait(share); wait != record.Never {
				return wait
			}
			return "never"
		}
		stolen := t.Misdelivered + t.Replayed + t.Dispossessed
		broken = broken || stolen > 0 || t.LongestLoop > workload.RepairLimit.Duration()
		fmt.Fprintf(out, row, misdeed, t.Hostile, t.Acts, t.Fetches, t.Failed, wait(0.5), wait(0.99), stolen,
			int(t.LongestLoop/time.Millisecond), t.Updates, t.Verified, t.QueuedBytes>>10, t.FlowPorts, t.Claims, t.Doors, heapEach>>10)
	}
	if broken {
		return errors.New("a promise was broken: see the columns stolen and loop")
	}
	return nil
}
