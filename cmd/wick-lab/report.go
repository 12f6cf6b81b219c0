package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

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
	return concludeWith(cmd, func(*report.Report) error { return nil }, dirs...)
}

// concludeWith also holds the report to a further check.
func concludeWith(cmd *cobra.Command, check func(*report.Report) error, dirs ...string) error {
	run, err := record.Read(dirs...)
	if err != nil {
		return err
	}
	manifest, logs, err := observe.Load(dirs...)
	if err != nil {
		return err
	}
	var leaks any
	var busy map[string]float64
	var readers map[string]*float64
	if len(logs) > 0 && logs[0].Version == observe.Version { // the analyses are of today's protocol
		results := leak.Evaluate(run.Workload, manifest, logs)
		leaks, busy, readers, run.Journals[0].Named = results, results.NamedBusy(), results.ReadersNamed(), results.Named()
	}
	r := report.Build(run)
	r.Leaks, r.NamedBusy, r.ReadersNamed = leaks, busy, readers
	return errors.Join(r.Save(dirs...), r.Print(cmd.OutOrStdout()), r.Err(), check(r))
}

// checkUpdates fails if an episode cost so many routing updates, or more.
func checkUpdates(r *report.Report, limit int64) error {
	if len(r.Episodes) == 0 {
		return errors.New("nothing happened, so --updates-below shows nothing")
	}
	var faults []error
	for _, e := range r.Episodes {
		var updates int64
		for _, part := range []*int64{e.Updates, e.Later} {
			if part != nil {
				updates += *part
			}
		}
		if updates >= limit {
			faults = append(faults, fmt.Errorf("%s cost %d updates, and the limit is below %d", e.Events, updates, limit))
		}
	}
	return errors.Join(faults...)
}

// checkRepair fails if an outage after a lone failure lasted so long, or longer.
func checkRepair(r *report.Report, limit time.Duration) error {
	switch {
	case r.WorstRepair == nil:
		return errors.New("no lone failure was measured, so --repair-below shows nothing")
	case r.WorstRepair.Duration() >= limit:
		return fmt.Errorf("an outage lasted %v, and the limit is below %v", r.WorstRepair.Duration(), limit)
	}
	return nil
}

// checkFailures fails if, in any load, so many percent of one size's scored fetches failed, or more.
func checkFailures(r *report.Report, percent float64) error {
	var faults []error
	scored := 0
	for _, load := range slices.Sorted(maps.Keys(r.Fetches)) {
		for _, size := range slices.Sorted(maps.Keys(r.Fetches[load])) {
			w := r.Fetches[load][size]
			scored += w.Scored
			if w.Failed > 0 && 100*float64(w.Failed)/float64(w.Scored) >= percent {
				faults = append(faults, fmt.Errorf("%d of %d scored fetches of %d bytes failed in load %s, and the limit is below %v%%",
					w.Failed, w.Scored, size, load, percent))
			}
		}
	}
	if scored == 0 {
		return errors.New("no fetch was scored, so --failed-below shows nothing")
	}
	return errors.Join(faults...)
}
