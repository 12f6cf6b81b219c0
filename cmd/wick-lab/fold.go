package main

import (
	"errors"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/lab/workload"
)

func foldCommand() *cobra.Command {
	var hot, standIns int
	cmd := &cobra.Command{
		Use:     "fold WORKLOAD FILE",
		Short:   "Write a workload with the same traffic on fewer blocks, so that sim can carry all of it",
		Example: "  wick-lab fold workloads/lanternwick-steady.json.gz folded.json.gz",
		Args:    cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			if hot < 1 || standIns < 1 {
				return errors.New("--hot and --stand-ins must be at least 1")
			}
			w, err := workload.Open(args[0])
			if err != nil {
				return err
			}
			return w.Fold(hot, standIns).Save(args[1])
		},
	}
	cmd.Flags().IntVar(&hot, "hot", 300, "this many of the most fetched blocks keep their own fetches")
	cmd.Flags().IntVar(&standIns, "stand-ins", 1000, "the other fetches go evenly to this many blocks")
	return cmd
}
