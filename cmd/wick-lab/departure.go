package main

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/sim/engine"
	"lanternwick.org/wick/lab/sim/textbook"
	"lanternwick.org/wick/lab/workload"
)

const (
	departureRow = "%-13v %-8v %-7v %6v %10v %12v %8v %8v %9v\n"
	// The models treat all of one origin's blocks alike, so a few runs stand for them.
	modelRuns = 8
)

func departureCommand() *cobra.Command {
	var f simFlags
	cmd := &cobra.Command{
		Use:   "departure WORKLOAD",
		Short: "Count the routing messages when a router dies and returns",
		Long: "Simulate the death and return of the first router that the workload kills, and count the updates\n" +
			"about its blocks and about others. With --legs 0 its blocks are withdrawn for real, and models\n" +
			"of Bellman-Ford and Babel are set beside wick.",
		Example: "  wick-lab departure workloads/lanternwick-big-owner.json.gz --ideal --legs 0",
		Args:    cobra.ExactArgs(1),
	}
	f.addMeshFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		w, err := f.open(cmd, args[0])
		if err != nil {
			return err
		}
		i := slices.IndexFunc(w.Events, func(e workload.Event) bool { return e.Do == workload.Kill })
		if i < 0 {
			return errors.New("the workload kills no router")
		}
		f.options.CountMessages = true
		victim, mesh := w.Events[i].Router, sim.New(w, f.options)
		phases, err := mesh.Depart(cmd.Context(), victim)
		if err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		fmt.Fprintf(out, departureRow, "protocol", "event", "blocks", "count", "per block", "and direction", "beacons", "routed", "quiet ms")
		for _, phase := range phases {
			showChatter(out, w, "wick", phase.Event.Do, "its", phase.Held)
			showChatter(out, w, "wick", phase.Event.Do, "others", phase.Others)
		}
		formed, longest := mesh.Loops()
		fmt.Fprintf(out, "wick: %d loops formed, the longest for %v\n", formed, longest)
		if f.legs == 0 {
			showModels(out, w, mesh.Followed(), victim, f.options.Seed)
		}
		return nil
	}
	return cmd
}

func showChatter(out io.Writer, w *workload.Workload, protocol any, event workload.Action, whose string, c sim.Chatter) {
	each := float64(c.Updates) / float64(max(c.Blocks, 1))
	fmt.Fprintf(out, departureRow, protocol, event, whose, c.Blocks, fmt.Sprintf("%.1f", each),
		fmt.Sprintf("%.4f", each/float64(2*len(w.Links))), c.Beacons, c.Routed, c.LastWord.Milliseconds())
}

func showModels(out io.Writer, w *workload.Workload, blocks []int, victim int, seed uint64) {
	var others []int
	for _, block := range blocks {
		if holders := w.Blocks[block].Holders; len(holders) > 0 && !slices.Contains(holders, victim) {
			others = append(others, holders[0])
		}
	}
	for _, protocol := range []textbook.Protocol{textbook.BellmanFord, textbook.Babel} {
		held, heldLoops := runModel(w, protocol, slices.Repeat([]int{victim}, modelRuns), victim, seed)
		rest, restLoops := runModel(w, protocol, others, victim, seed)
		showChatter(out, w, protocol, workload.Kill, "its", held)
		showChatter(out, w, protocol, workload.Kill, "others", rest)
		fmt.Fprintf(out, "%s: %d loops formed for each of its blocks, and %d for all the others\n", protocol, heldLoops/modelRuns, restLoops)
	}
}

// runModel counts requests as updates, and a new sequence number as a beacon.
func runModel(w *workload.Workload, protocol textbook.Protocol, origins []int, victim int, seed uint64) (c sim.Chatter, loops int) {
	costs := make([]textbook.Cost, len(origins))
	engine.Each(runtime.GOMAXPROCS(0), len(origins), func(i int) { costs[i] = textbook.Kill(w, protocol, origins[i], victim, seed+uint64(i)) })
	for _, cost := range costs {
		c.Blocks++
		c.Updates += int64(cost.Updates + cost.Requests)
		c.Beacons += min(cost.Sequence, 1)
		c.Routed += min(cost.Routed, 1)
		c.LastWord = max(c.LastWord, cost.Settled)
		loops += cost.Loops
	}
	return c, loops
}
