package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/lab/leak"
	"lanternwick.org/wick/lab/leak/study"
	"lanternwick.org/wick/lab/workload"
)

type leaksFlags struct {
	study.Study
	profile, out               string
	legs                       int
	percents                   []float64
	tunnels, rescore, unlisted bool
}

func leaksCommand() *cobra.Command {
	var f leaksFlags
	cmd := &cobra.Command{
		Use:   "leaks WORKLOAD --out DIR",
		Short: "Measure in the simulator what observers learn about owners and readers",
		Long: "Simulates the workload's mesh while observers keep logs and fetch from the followed blocks,\n" +
			"then scores every analysis and leaves leaks.json in DIR. docs/lab.md is the manual.",
		Example: "  wick-lab leaks workloads/medium.json.gz --out out/leaks --legs 0\n" +
			"  wick-lab leaks workloads/medium.json.gz --out out/day --length 24h --uptime 24h",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return f.run(cmd, args[0]) },
	}
	flags, o := cmd.Flags(), &f.Options
	flags.StringVar(&f.out, "out", "", "folder for the logs and the results")
	flags.StringVar(&f.profile, "profile", "", "write a CPU profile to this file")
	flags.IntVar(&f.legs, "legs", 2, "legs of every block: 0, 1 or 2")
	flags.Uint64Var(&o.Seed, "seed", 1, "seed of all keys, draws and losses")
	flags.Float64SliceVar(&f.percents, "observers", []float64{5}, "percentages of routers that collude; the largest is split into coalitions of the others")
	flags.IntVar(&f.Coalitions, "coalitions", 1, "pool the results of this many coalitions of the largest size")
	flags.IntVar(&f.Owners, "owners", 500, "follow some blocks of this many holders")
	flags.IntVar(&f.Each, "each", 2, "the most blocks that are followed of each")
	flags.IntVar(&f.Largest, "largest", 30, "and of the largest holder")
	flags.IntVar(&f.Probes, "probe", 8, "times that each coalition fetches each block")
	flags.DurationVar(&f.Length, "length", 0, "replace the workload's loads and events with this much churn")
	flags.DurationVar(&f.Uptime, "uptime", 0, "with --length: a router's mean time between failures; 0 for none")
	flags.DurationVar(&f.Downtime, "downtime", 30*time.Minute, "with --length: how long a failure lasts on average")
	flags.IntVar(&f.Sleepers, "sleepers", 0, "with --uptime: the percentage of routers that sleep and wake for a quarter of --length each")
	flags.BoolVar(&f.ClaimLate, "claim-late", false, "claim the blocks one by one during the run, not at the mesh's start")
	flags.BoolVar(&f.OwnVisit, "own-visit", false, "with --claim-late: each holder is its new block's first visitor")
	flags.BoolVar(&f.AllBlocks, "all", false, "the other blocks exist and are read too, and all disks hold them from the start")
	flags.IntVar(&f.Pages, "pages", 0, "with --length: pages that members fetch each second, of all the workload's blocks")
	flags.BoolVar(&f.PageSizes, "page-sizes", false, "each block's page has a size of its own, from 10 to 60 KiB, which observers know")
	flags.IntVar(&f.Shared, "shared", 0, "the percentage of --pages and of --flood that ask for a block's one shared document, which a depot may serve")
	flags.BoolVar(&f.Depots, "depots", false, "give every block a depot with its shared documents")
	flags.IntVar(&f.Flood, "flood", 0, "observers crowd each block for 20 s, with this many downloads of about 120 KiB every 4 s")
	flags.IntVar(&f.Lured, "lure", 0, "a hostile page makes this many readers fetch from 50 blocks each")
	flags.IntVar(&f.Followed, "follower", 0, "each block has a second holder, which meets the first and copies this many changes")
	flags.BoolVar(&f.Relay, "relay", false, "with --follower: it lacks the files, and relays what readers ask of it")
	flags.BoolVar(&f.Unmet, "unmet", false, "with --follower: leave out the traffic between holders, for a long study of signposts")
	flags.IntVar(&f.Paired, "pairs", 0, "this many readers each visit two sites of the observers, which try to recognise them")
	flags.DurationVar(&f.Split, "split", 0, "cut each holder off once, for this long")
	flags.IntVar(&f.Island, "island", 8, "with --split: the most routers that are cut off with a holder")
	flags.BoolVar(&f.unlisted, "unlisted", false, "the blocks are unlisted, and observers have no link")
	flags.BoolVar(&o.Warm, "warm", false, "start from disks that hold every block, which is quicker and leaves routing nothing to show")
	flags.BoolVar(&o.Upgrade, "upgrade", false, "start from disks that hold the beacons of release 0.1")
	flags.Var((*age)(&o.Age), "age", ageUsage)
	flags.DurationVar(&o.Warmup, "warmup", 30*time.Second, "time from the routers' start to the workload's")
	flags.BoolVar(&o.WideLeg, "wide-leg", false, "give every block --wide-leg")
	flags.BoolVar(&f.Trust, "trust", false, "each router names two friends, neither an observer, to carry its first legs")
	flags.BoolVar(&f.OpenDoors, "open-doors", false, "every observer opens a door")
	flags.IntVar(&f.Mint, "mint", 0, "every observer also runs this many more doors")
	flags.BoolVar(&f.Crash, "crash", false, "observers fail on purpose, half at a time, to force new draws")
	flags.BoolVar(&f.Mute, "mute", false, "observers swallow legs' keepalives, to force new paths")
	flags.BoolVar(&f.Undercut, "undercut", false, "observers leave their own links out of their metrics, to draw legs; all coalitions do so at once")
	flags.DurationVar(&f.Steer, "steer", 0, "observers hold back the routes to others' doors for this long after a tunnel comes up")
	flags.BoolVar(&f.tunnels, "tunnels", false, "simulate the real tunnels, not a model of them")
	flags.BoolVar(&f.rescore, "rescore", false, "only analyse the logs that the same command left in DIR")
	flags.IntVar(&o.Workers, "cores", runtime.GOMAXPROCS(0), "cores to simulate on")
	policyFlags(cmd, &o.Hiding)
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
}

func (f *leaksFlags) check() error {
	const maxMint = route.MaxFriends - workload.MaxLinks
	switch {
	case slices.ContainsFunc(f.percents, func(p float64) bool { return !(p > 0 && p <= 50) }):
		return errors.New("--observers takes percentages above 0 and up to 50, such as 1,5,10")
	case f.Coalitions < 1 || slices.Max(f.percents)*float64(f.Coalitions) > 100:
		return errors.New("--coalitions must be at least 1, and they must fit in the mesh")
	case min(f.Owners, f.Each, f.Largest, f.Probes, f.Pages, f.Flood, f.Shared, f.Lured, f.Paired, f.Followed, f.Island) < 0 || min(f.Split, f.Steer, f.Length, f.Uptime, f.Downtime) < 0 || f.Options.Workers < 1 || f.Options.Warmup < 0:
		return errors.New("counts and times cannot be negative, and --cores must be at least 1")
	case f.Sleepers < 0 || f.Sleepers > 100 || f.Sleepers > 0 && f.Uptime == 0:
		return errors.New("--sleepers is a percentage, and needs --uptime")
	case f.OwnVisit && !f.ClaimLate:
		return errors.New("--own-visit needs --claim-late")
	case f.Followed == 0 && (f.Relay || f.Unmet) || f.Relay && f.Unmet:
		return errors.New("--relay and --unmet need --follower, and exclude each other")
	case f.Followed > 0 && (f.ClaimLate || slices.Max(f.percents)*float64(f.Coalitions) > 90):
		return errors.New("--follower needs blocks that are held from the start, and routers that do not observe")
	case f.Length == 0 && (f.Uptime != 0 || f.Pages != 0 || f.Split != 0) || f.Length != 0 && f.Length < time.Minute:
		return errors.New("--uptime, --pages and --split need a --length of at least 1m")
	case f.Mint < 0 || f.Mint > maxMint:
		return fmt.Errorf("--mint must be from 0 to %d", maxMint)
	}
	return checkHiding(f.legs, f.Options.Hiding)
}

func (f *leaksFlags) run(cmd *cobra.Command, path string) error {
	if err := f.check(); err != nil {
		return err
	}
	w, err := workload.Open(path)
	if err != nil {
		return err
	}
	f.Options.Legs, f.Options.Ideal, f.Options.Public = &f.legs, !f.tunnels, !f.unlisted
	f.Options.Warm = f.Options.Warm || f.Followed > 0 || f.AllBlocks || f.Options.Upgrade
	for _, percent := range f.percents {
		f.Shares = append(f.Shares, percent/100)
	}
	began := time.Now()
	f.Progress = func(at, length time.Duration) {
		fmt.Fprintf(cmd.ErrOrStderr(), "simulated %v of %v in %v\n", at, length, time.Since(began).Round(time.Second))
	}
	if f.profile != "" {
		stop, err := startProfile(f.profile)
		if err != nil {
			return err
		}
		defer stop()
	}
	if !f.rescore {
		if err := f.Run(cmd.Context(), w, f.out); err != nil {
			return err
		}
	}
	results, err := f.Score(w, f.out)
	if err != nil {
		return err
	}
	byPercent := map[string]*leak.Results{}
	for i, r := range results {
		byPercent[fmt.Sprint(f.percents[i])] = r
		fmt.Fprintf(cmd.OutOrStdout(), "\n%v%% observers; coalitions pooled: %d\n\n", f.percents[i], r.Coalitions)
		if err := r.Print(cmd.OutOrStdout()); err != nil {
			return err
		}
	}
	data, err := json.MarshalIndent(byPercent, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(f.out, "leaks.json"), append(data, '\n'), 0o644)
}
