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
	departureRow = "%-13v %-8v %-7v %6v %10v %14v %7v %9v\n"
	// The models run this often for the dead door, and for as many of the others.
	modelRuns = 32
)

func departureCommand() *cobra.Command {
	var f simFlags
	cmd := &cobra.Command{
		Use:   "departure WORKLOAD",
		Short: "Count the routing messages when a router dies and returns",
		Long: "Simulate the death and return of the first router that the workload kills, and count the updates\n" +
			"about its door and about others. With --legs 0 its blocks name that door, and models\n" +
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
		fmt.Fprintf(out, departureRow, "protocol", "event", "doors", "count", "updates", "each direction", "routed", "quiet ms")
		for _, phase := range phases {
			showChatter(out, w, "wick", phase.Event.Do, "its", phase.Own)
			showChatter(out, w, "wick", phase.Event.Do, "others", phase.Others)
		}
		for _, phase := range phases {
			fmt.Fprintf(out, "wick: after the %s, %d new beacons and %d directory bytes\n", phase.Event.Do, phase.Beacons, phase.DirectoryBytes)
		}
		formed, longest := mesh.Loops()
		fmt.Fprintf(out, "wick: %d loops formed, the longest for %v\n", formed, longest)
		if f.legs == 0 {
			showModels(out, w, mesh.OpenDoors(), victim, f.options.Seed)
		}
		return nil
	}
	return cmd
}

func showChatter(out io.Writer, w *workload.Workload, protocol any, event workload.Action, whose string, c sim.Chatter) {
	each := float64(c.Updates) / float64(max(c.Doors, 1)) / float64(2*len(w.Links))
	fmt.Fprintf(out, departureRow, protocol, event, whose, c.Doors, c.Updates, fmt.Sprintf("%.4f", each), c.Routed, c.LastWord.Milliseconds())
}

func showModels(out io.Writer, w *workload.Workload, doors []*sim.Router, victim int, seed uint64) {
	var others []int
	for i := 0; i < len(doors); i += 1 + len(doors)/modelRuns {
		if doors[i].Number != victim {
			others = append(others, doors[i].Number)
		}
	}
	for _, protocol := range []textbook.Protocol{textbook.BellmanFord, textbook.Babel} {
		held, heldLoops := runModel(w, protocol, slices.Repeat([]int{victim}, modelRuns), victim, seed)
		rest, restLoops := runModel(w, protocol, others, victim, seed)
		showChatter(out, w, protocol, workload.Kill, "its", held)
		showChatter(out, w, protocol, workload.Kill, "others", rest)
		fmt.Fprintf(out, "%s: %d loops formed for its door, and %d for all the others\n", protocol, heldLoops/modelRuns, restLoops)
	}
}

// runModel counts requests as updates.
func runModel(w *workload.Workload, protocol textbook.Protocol, origins []int, victim int, seed uint64) (c sim.Chatter, loops int) {
	costs := make([]textbook.Cost, len(origins))
	engine.Each(runtime.GOMAXPROCS(0), len(origins), func(i int) { costs[i] = textbook.Kill(w, protocol, origins[i], victim, seed+uint64(i)) })
	for _, cost := range costs {
		c.Doors++
		c.Updates += int64(cost.Updates + cost.Requests)
		c.Routed += min(cost.Routed, 1)
		c.LastWord = max(c.LastWord, cost.Settled)
		loops += cost.Loops
	}
	return c, loops
}
