package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/lab/sim"
)

func upkeepCommand() *cobra.Command {
	var f simFlags
	cmd := &cobra.Command{
		Use:     "upkeep WORKLOAD",
		Short:   "Count what routers send while nobody reads",
		Long:    "Simulate a workload's events without its fetches, and count each router's bytes and the owners' beacons.",
		Example: "  wick-lab upkeep workloads/medium.json.gz --until 60s",
		Args:    cobra.ExactArgs(1),
	}
	f.addMeshFlags(cmd)
	f.variation.register(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		w, err := f.open(cmd, args[0])
		if err != nil {
			return err
		}
		f.options.WatchRoutes = false
		mesh := sim.New(w, f.options)
		u, err := mesh.Idle(cmd.Context())
		if err != nil {
			return err
		}
		out, length := cmd.OutOrStdout(), w.Duration.Duration()
		row := func(name string, bytes []int64, each float64) {
			slices.Sort(bytes)
			at := func(percent int) float64 { return float64(bytes[(len(bytes)-1)*percent/100]) / each }
			fmt.Fprintf(out, "%-27s %9.0f %9.0f %9.0f\n", name, at(50), at(99), at(100))
		}
		fmt.Fprintf(out, "%-27s %9s %9s %9s\n", "bytes that a router sent", "median", "99%", "most")
		row("in all, each second", u.All, length.Seconds())
		row("routing, each second", u.Routing, length.Seconds())
		row("directory, each second", u.Directory, length.Seconds())
		if u.Beacons > 0 {
			row("directory, for each beacon", u.Directory, float64(u.Beacons))
		}
		fmt.Fprintf(out, "%d beacons: %.3f for each block and day\n", u.Beacons, float64(u.Beacons)/float64(len(mesh.Followed()))/length.Hours()*24)
		return nil
	}
	return cmd
}
