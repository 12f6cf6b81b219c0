package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/lab/place"
)

func registerMachineMbit(cmd *cobra.Command, mbit *float64) {
	cmd.Flags().Float64Var(mbit, "machine-mbit", 0, "the most that a machine can send to the others, in Mbit/s, to be told if the workload needs more")
}

func placeCommand() *cobra.Command {
	var changes variation
	var machines int
	var mbit float64
	cmd := &cobra.Command{
		Use:     "place WORKLOAD --machines N",
		Short:   "Say how much a run would send between its machines, and fail if they cannot carry it",
		Example: "  wick-lab place workloads/islands-9000.json.gz --machines 112 --machine-mbit 500",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := changes.open(args[0])
			if err != nil {
				return err
			}
			if machines < 1 || machines > len(w.Routers) {
				return errors.New("--machines must be at least 1, and no more than the workload's routers")
			}
			placement := place.Routers(w, machines)
			fmt.Fprintln(cmd.OutOrStdout(), placement)
			return placement.Fits(mbit)
		},
	}
	changes.register(cmd)
	cmd.Flags().IntVar(&machines, "machines", 0, "how many play, not counting spares")
	registerMachineMbit(cmd, &mbit)
	return cmd
}
