package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lanternwick.org/wick/lab/hostile"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/run"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/trial"
	"lanternwick.org/wick/lab/workload"
)

// honest is the misdeed of the control: the suspects are left out of the count, and behave.
const honest hostile.Misdeed = "none"

type hostileFlags struct {
	simulated simFlags
	processes runFlags
	real      bool
	names     []string
	share     float64
	size      int
}

func hostileCommand() *cobra.Command {
	var f hostileFlags
	cmd := &cobra.Command{
		Use:   "hostile WORKLOAD",
		Short: "Play a workload beside routers that misbehave, once for each misdeed",
		Long: "Play a workload beside routers that misbehave, in the simulator or with real processes,\n" +
			fmt.Sprintf("and print how the honest members fared.\nMisdeeds: %v", allMisdeeds()),
		Example: "  wick-lab hostile workloads/medium.json.gz --ideal --share 0.05 --misdeeds none,drop-herald\n" +
			"  wick-lab hostile eighty.json.gz --real --misdeeds none,flood-flows",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return f.run(cmd, args[0]) },
	}
	flags := cmd.Flags()
	f.simulated.addMeshFlags(cmd)
	var onlySimulated []string
	flags.VisitAll(func(flag *pflag.Flag) {
		if !slices.Contains([]string{"legs", "public", "seed", "warmup"}, flag.Name) {
			onlySimulated = append(onlySimulated, flag.Name)
		}
	})
	flags.BoolVar(&f.real, "real", false, "run one process for each router, in place of the simulator")
	flags.StringVar(&f.processes.Wick, "wick", "", "with --real: the honest routers' program (default: as for run)")
	flags.StringVar(&f.processes.Out, "out", "", "with --real: keep each misdeed's journal, routers' folders and logs here")
	flags.StringSliceVar(&f.names, "misdeeds", nil, "which to try (default all)")
	flags.Float64Var(&f.share, "share", 0, "share of routers that are hostile (default one, the best connected)")
	flags.IntVar(&f.size, "size", 51200, "fetch only documents of this size, in bytes")
	for _, name := range onlySimulated {
		cmd.MarkFlagsMutuallyExclusive("real", name)
	}
	return cmd
}

func allMisdeeds() []hostile.Misdeed { return append([]hostile.Misdeed{honest}, hostile.Misdeeds()...) }

func parseMisdeeds(names []string) (chosen []hostile.Misdeed, err error) {
	all := allMisdeeds()
	for _, name := range names {
		misdeed := hostile.Misdeed(strings.ToLower(strings.TrimSpace(name)))
		chosen = append(chosen, misdeed)
		if !slices.Contains(all, misdeed) {
			return nil, fmt.Errorf("no misdeed is called %q: choose from %v", name, all)
		}
	}
	if chosen == nil {
		return all, nil
	}
	return chosen, nil
}

func (f *hostileFlags) run(cmd *cobra.Command, path string) error {
	misdeeds, err := parseMisdeeds(f.names)
	switch {
	case err != nil:
		return err
	case !(f.share >= 0 && f.share < 1):
		return errors.New("--share must be at least 0 and below 1")
	case !f.real && f.processes.Wick+f.processes.Out != "":
		return errors.New("--wick and --out need --real")
	}
	w, err := f.simulated.open(cmd, path)
	if err != nil {
		return err
	}
	o, try := f.simulated.options, f.simulate
	if f.real {
		f.processes.legs, f.processes.Seed, f.processes.Warmup, f.processes.Settle = f.simulated.legs, o.Seed, o.Warmup, defaultSettle
		f.processes.Public = o.Public
		if err := f.processes.complete(cmd); err != nil {
			return err
		}
		f.processes.Progress, try = nil, f.runProcesses
	}
	plan := trial.Plan{Workload: w, Size: f.size}
	plan.Suspects = trial.Suspects(w, max(1, int(math.Round(f.share*float64(len(w.Routers))))), o.Seed)
	var faults []error
	for i, misdeed := range misdeeds {
		plan.Misdeed = misdeed
		r, err := try(cmd, &plan)
		if err != nil {
			return errors.Join(append(faults, err)...)
		}
		r.print(cmd, &plan, i == 0)
		if v := r.Verdict; v.Stolen() > 0 {
			r.faults = append(r.faults, fmt.Sprintf("%d requests misdelivered, %d replayed, %d claims wrong or missing", v.Misdelivered, v.Replayed, v.Dispossessed))
		}
		for _, fault := range r.faults {
			faults = append(faults, fmt.Errorf("%s: %s", misdeed, fault))
		}
	}
	return errors.Join(faults...)
}

// trialRow is a line of the table.
type trialRow struct {
	trial.Verdict
	acts   int
	costs  []cell
	faults []string
}

type cell struct {
	title string
	value any
}

func (r *trialRow) print(cmd *cobra.Command, plan *trial.Plan, withTitles bool) {
	wait := func(share float64) any {
		if wait := r.Wait(share); wait != record.Never {
			return wait
		}
		return "never"
	}
	titles, values := fmt.Sprintf("%-16s", "misdeed"), fmt.Sprintf("%-16s", plan.Misdeed)
	for _, c := range append([]cell{
		{"hostile", len(plan.Suspects)}, {"     acts", r.acts}, {"fetches", r.Fetches}, {"failed", r.Failed},
		{"p50 ms", wait(0.5)}, {"p99 ms", wait(0.99)}, {"max ms", wait(1)},
		{"stolen", r.Stolen()}, {"twice", r.Repeated},
	}, r.costs...) {
		titles, values = titles+"  "+c.title, values+fmt.Sprintf("  %*v", len(c.title), c.value)
	}
	if withTitles {
		fmt.Fprintln(cmd.OutOrStdout(), titles)
	}
	fmt.Fprintln(cmd.OutOrStdout(), values)
}

func (f *hostileFlags) simulate(cmd *cobra.Command, plan *trial.Plan) (trialRow, error) {
	mesh := sim.New(plan.Workload, f.simulated.options)
	t, err := mesh.Try(cmd.Context(), plan)
	runtime.GC()
	heapEach := liveHeap() / uint64(len(mesh.Routers()))
	r := trialRow{Verdict: t.Verdict, acts: t.Acts, costs: []cell{
		{"loop ms", t.LongestLoop.Milliseconds()}, {"  updates", t.Updates}, {"verified", t.Verified}, {"queue KiB", t.QueuedBytes >> 10},
		{" flows", t.FlowPorts}, {"claims", t.Claims}, {"doors", t.Doors}, {"KiB/router", heapEach >> 10},
	}}
	if t.LongestLoop > workload.RepairLimit.Duration() {
		r.faults = []string{fmt.Sprint("a loop lasted ", t.LongestLoop)}
	}
	return r, err
}

func (f *hostileFlags) runProcesses(cmd *cobra.Command, plan *trial.Plan) (r trialRow, err error) {
	o := f.processes.Options
	if o.Out == "" {
		if o.Out, err = os.MkdirTemp("", "wick-trial"); err != nil {
			return r, err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(o.Out)) }()
	} else {
		o.Out = filepath.Join(o.Out, string(plan.Misdeed))
		o.Disks = filepath.Join(o.Out, "disks")
	}
	t, err := run.Try(cmd.Context(), o, plan)
	percent := func(share float64) int { return int(math.Round(100 * share)) }
	return trialRow{Verdict: t.Verdict, acts: t.Acts, faults: t.Trouble, costs: []cell{
		{"  updates", t.Updates}, {"claims", t.Claims}, {"doors", t.Doors}, {"drops", t.TunnelDrops}, {" MiB", t.MemoryKiB >> 10},
		{"CPU %", percent(t.MeanCPU)}, {"peak %", percent(t.PeakCPU)}, {"host %", percent(t.HostCPU)}, {"saturated", t.Saturated},
	}}, err
}
