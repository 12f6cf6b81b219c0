// Command router measures wick beside babeld and Yggdrasil, each router in its
// own network namespace. It needs root; journal/figures/router.md has the method.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"
)

const usage = `usage: router [flags] transit|mesh wick|babeld|yggdrasil

transit  500 messages a second, then TCP streams, through two transit routers
mesh     cold start, idle cost and repair on a random graph; for wick, also
         a new router, a restart, claim and status
`

type options struct {
	wick                string
	firstCPU, cpus      int
	routers, blocks     int
	legs, mtu, streams  int
	hello               float64
	offload             bool
	seed                uint64
	settle, idle, limit time.Duration
}

func main() {
	var o options
	flag.StringVar(&o.wick, "wick", "wick", "the wick program")
	flag.IntVar(&o.firstCPU, "first-cpu", 0, "the first processor that routers run on")
	flag.IntVar(&o.cpus, "cpus", 8, "how many processors the routers of a mesh share")
	flag.IntVar(&o.routers, "routers", 60, "routers in the mesh")
	flag.IntVar(&o.blocks, "blocks", 25000, "blocks, or babeld's prefixes, in the mesh")
	flag.IntVar(&o.legs, "legs", 2, "legs of wick's blocks in the mesh")
	flag.IntVar(&o.streams, "streams", 1, "streams in transit, each with a sender and a receiver of its own")
	flag.IntVar(&o.mtu, "mtu", 65535, "MTU of Yggdrasil's interface")
	flag.Float64Var(&o.hello, "hello", 1, "babeld's hello interval, in seconds")
	flag.BoolVar(&o.offload, "offload", true, "let links pass runs of packets whole, as a network card does")
	flag.Uint64Var(&o.seed, "seed", 1, "picks the graph, the probes and the failures")
	flag.DurationVar(&o.settle, "settle", 60*time.Second, "the pause between the cold start and measuring idle cost")
	flag.DurationVar(&o.idle, "idle", 30*time.Second, "how long idle cost is measured")
	flag.DurationVar(&o.limit, "limit", 150*time.Second, "the longest wait for anything")
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, usage+"\n")
		flag.PrintDefaults()
	}
	flag.Parse()

	scenario := map[string]func(context.Context, options, newContender) error{
		"transit": measureTransit, "mesh": measureMesh,
	}[flag.Arg(0)]
	contender := map[string]newContender{
		"wick": newWick, "babeld": newBabeld, "yggdrasil": newYggdrasil,
	}[flag.Arg(1)]
	if scenario == nil || contender == nil || flag.NArg() != 2 || o.routers < 10 || o.blocks < o.routers || min(o.cpus, o.streams) < 1 {
		flag.Usage()
		os.Exit(2)
	}
	if err := run(o, scenario, contender); err != nil {
		fmt.Fprintln(os.Stderr, "router:", err)
		os.Exit(1)
	}
}

func run(o options, scenario func(context.Context, options, newContender) error, contender newContender) error {
	if os.Geteuid() != 0 {
		return errors.New("network namespaces need root")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return scenario(ctx, o, contender)
}

func report(name string, value float64, unit string) {
	fmt.Printf("%-44s %9.3f %s\n", name, value, unit)
}

// poll calls done until it says so, for limit at most.
func poll(ctx context.Context, what string, limit time.Duration, done func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for !done() {
		if err := sleep(ctx, 100*time.Millisecond); err != nil {
			return fmt.Errorf("waiting for %s: %w", what, err)
		}
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}
