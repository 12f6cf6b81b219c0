package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/lab/leak"
	"lanternwick.org/wick/lab/run"
	"lanternwick.org/wick/lab/shape"
	"lanternwick.org/wick/lab/workload"
)

const (
	defaultPort      = "7480"
	labRouterCommand = "lab-router"
	defaultSettle    = 3 * time.Second
)

// runFlags are shared by run and bench.
type runFlags struct {
	run.Options
	legs int
}

func (f *runFlags) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.Out, "out", "", "folder for the records and the report")
	flags.StringVar(&f.Wick, "wick", "", "the router program (default: the wick beside wick-lab, or on PATH)")
	flags.IntVar(&f.legs, "legs", 0, "legs between each owner and its heralds, 0 to 2 (default: the router's)")
	flags.BoolVar(&f.Public, "public", false, "make the blocks public, and not unlisted")
	flags.BoolVar(&f.Cold, "cold", false, "start a large mesh with empty directories too, which takes minutes")
	flags.BoolVar(&f.Tolled, "tolled", false, "start with the tolls that a large mesh has after hours, as the simulator's --age joined does")
	flags.BoolVar(&f.Restart, "restart", false, "after the end, restart all routers at once and time a ping to every block")
	flags.Uint64Var(&f.Seed, "seed", 1, "of the keys, and of the links' loss and jitter")
	flags.StringVar(&f.Disks, "disks", "", "make the routers' folders and logs here, and leave them (default: a temporary folder)")
	flags.DurationVar(&f.Tick, "tick", shape.DefaultTick, "how often links release packets; finer is more exact, and takes more processor time")
	flags.DurationVar(&f.Warmup, "warmup", 3*time.Minute, "longest wait for all blocks to be reachable before time 0")
	flags.DurationVar(&f.Settle, "settle", defaultSettle, "further wait once they are")
}

// complete fills in the options that flags do not give directly.
func (f *runFlags) complete(cmd *cobra.Command) error {
	if cmd.Flags().Changed("legs") {
		f.Legs = &f.legs
	}
	if err := checkHiding(f.legs, node.Policy{}); err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	f.LabRouter, f.Progress = []string{self, labRouterCommand}, cmd.ErrOrStderr()
	f.Settings = settings(cmd)
	candidates := []string{filepath.Join(filepath.Dir(self), "wick"), "wick"}
	if f.Wick != "" {
		candidates = []string{f.Wick}
	}
	for _, candidate := range candidates {
		if f.Wick, err = exec.LookPath(candidate); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%w: build it with \"go build -o bin/ ./cmd/...\", or name it with --wick", err)
}

// planObservers draws the blocks that observers attend to, alike on all machines.
func (f *runFlags) planObservers(blocks, probes int) {
	w := f.Workload
	f.Observed = rand.New(rand.NewPCG(f.Seed, 0)).Perm(len(w.Blocks))[:min(max(blocks, 0), len(w.Blocks))]
	if probes > 0 {
		f.Lures = leak.Lures(w, f.Observed, probes*leak.LuredPerProbe, 0, w.Duration*9/10, f.Seed)
		f.Probes = append(leak.Probes(w, f.Observed, probes, 0, w.Duration*9/10, f.Seed), slices.Concat(f.Lures...)...)
		slices.SortStableFunc(f.Probes, func(a, b workload.Fetch) int { return int(a.At - b.At) })
	}
}

func runCommand() *cobra.Command {
	var f runFlags
	var changes variation
	var hosts, start string
	var deadline time.Duration
	var observed, probes int
	cmd := &cobra.Command{
		Use:   "run WORKLOAD --out DIR",
		Short: "Play a workload with real routers, sockets and disks, over shaped links",
		Example: "  wick-lab run workloads/small.json --out out/small\n" +
			"  wick-lab run big.json.gz --out out/big --hosts alder,birch,cedar --index 1",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if f.Workload, err = changes.open(args[0]); err != nil {
				return err
			}
			if f.Hosts, err = parseHosts(hosts); err != nil {
				return err
			}
			if f.Start, err = parseStart(start); err != nil {
				return err
			}
			if len(f.Hosts) > 1 && !cmd.Flags().Changed("index") {
				return errors.New("say with --index which of the hosts this machine is, counting from 0")
			}
			if err := f.complete(cmd); err != nil {
				return err
			}
			if len(f.Hosts) > 1 && !cmd.Flags().Changed("observe") {
				observed = 0
			}
			f.planObservers(observed, probes)
			ctx := cmd.Context()
			if deadline != 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeoutCause(ctx, deadline, fmt.Errorf("the deadline of %v passed", deadline))
				defer cancel()
			}
			if err = run.Play(ctx, f.Options); errors.Is(err, run.ErrLeftOut) {
				fmt.Fprintln(cmd.ErrOrStderr(), err)
				return nil
			} else if len(f.Hosts) > 1 {
				fmt.Fprintln(cmd.ErrOrStderr(), "gather every machine's folder, then run: wick-lab report DIR...")
				return err
			} else if err != nil && ctx.Err() == nil {
				return err
			}
			return conclude(cmd, f.Out)
		},
	}
	f.register(cmd)
	changes.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&hosts, "hosts", "", "all machines of the run, as HOST[:PORT],... (default port "+defaultPort+")")
	flags.IntVar(&f.Index, "index", 0, "this machine's place in --hosts, from 0")
	flags.IntVar(&f.Spares, "spares", 0, "test all hosts before the start, and leave out this many of the worst")
	flags.DurationVar(&f.SpareTest, "spare-test", 8*time.Second, "how long that test lasts")
	registerMachineMbit(cmd, &f.MachineMbit)
	flags.UintVar(&f.Census, "census", 0, "at the end, ask routers about only this many of the blocks that never changed hands (default: all)")
	flags.DurationVar(&deadline, "deadline", 0, "stop this long after the command began, and keep the records so far")
	flags.StringVar(&start, "start", "", "when routers start, in Unix seconds or RFC 3339 (default: once all machines are prepared)")
	flags.IntVar(&observed, "observe", 1500, "observers keep logs about this many blocks (with --hosts, none unless given)")
	flags.IntVar(&probes, "probe", 0, "observers also fetch each of those blocks this many times")
	_ = cmd.MarkFlagRequired("out") // the flag exists
	return cmd
}

// parseHosts takes names separated by commas or any white space, so that "$(cat hosts)" works.
func parseHosts(list string) (hosts []string, err error) {
	seen := map[string]bool{}
	for _, host := range strings.Fields(strings.ReplaceAll(strings.ToLower(list), ",", " ")) {
		if _, _, err := net.SplitHostPort(host); err != nil {
			host = net.JoinHostPort(strings.Trim(host, "[]"), defaultPort)
		}
		if seen[host] {
			return nil, fmt.Errorf("--hosts names %s twice: machines that share a host need different ports", host)
		}
		seen[host], hosts = true, append(hosts, host)
	}
	return hosts, nil
}

func parseStart(text string) (time.Time, error) {
	text = strings.TrimSpace(text)
	if text == "" {
		return time.Time{}, nil
	}
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	start, err := time.Parse(time.RFC3339, strings.ToUpper(text))
	if err != nil {
		return start, fmt.Errorf("--start %q is neither Unix seconds nor a time such as 2027-01-05T12:00:00Z", text)
	}
	return start, nil
}

// labRouter is what run starts in place of wick for observers and hostile routers.
func labRouter() *cobra.Command {
	return &cobra.Command{
		Use: labRouterCommand + " ROLE", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return run.ServeLabRouter(cmd.Context(), args[0]) },
	}
}
