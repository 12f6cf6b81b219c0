package main

import (
	"errors"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/lab/leak"
	"lanternwick.org/wick/lab/observe"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/report"
)

func reportCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "report DIR...",
		Short: "Merge and check the records of one run, from one machine or many",
		Long: "Reads the journals in and below each DIR, and leaves report.json and report.html there.\n" +
			"It fails if a promise was broken or the run did not go as the workload says.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error { return conclude(cmd, dirs...) },
	}
}

// conclude writes and prints the report of the run in the folders, and returns its verdict.
func conclude(cmd *cobra.Command, dirs ...string) error {
	run, err := record.Read(dirs...)
	if err != nil {
		return err
	}
	addresses, logs, err := observe.Load(dirs...)
	if err != nil {
		return err
	}
	var leaks any
	if len(logs) > 0 {
		results := leak.Evaluate(run.Workload, addresses, logs)
		leaks, run.Journals[0].Named = results, results.Named()
	}
	r := report.Build(run)
	r.Leaks = leaks
	return errors.Join(r.Save(dirs...), r.Print(cmd.OutOrStdout()), r.Err())
}
