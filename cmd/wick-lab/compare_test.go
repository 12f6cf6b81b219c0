package main

import (
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/record"
)

// A simulation's records stand in for a real run's, with every wait stretched.
func TestCompareFailsWhenTheMediansDiffer(t *testing.T) {
	long.Test(t)
	t.Parallel()
	file, out := filepath.Join(t.TempDir(), "w.json"), t.TempDir()
	for _, args := range [][]string{
		{"generate", file, "--routers=6", "--duration=5s", "--deadline=10s", "--churn=0", "--load=5", "--mix=51200", "--mix-percent=100"},
		{"sim", file, "--out", out, "--observe=false"},
	} {
		if err := execute(t, args...); err != nil {
			t.Fatal(err)
		}
	}
	if err := execute(t, "compare", out); err == nil || !strings.Contains(err.Error(), "holds a simulation") {
		t.Errorf("with no real run: %v", err)
	}
	run, err := record.Read(out)
	if err != nil {
		t.Fatal(err)
	}
	stretched := func(percent record.Millis, ended bool) string {
		dir := t.TempDir()
		journal, err := record.Create(dir, run.Workload, record.Header{Source: record.SourceRun})
		if err != nil {
			t.Fatal(err)
		}
		for _, f := range run.Journals[0].Fetches {
			f.Wait = f.Wait * percent / 100
			journal.Add(f)
		}
		for _, d := range run.Journals[0].Doors {
			journal.Add(d)
		}
		if ended {
			journal.Add(run.Journals[0].Ends[0])
		}
		if err := journal.Close(); err != nil {
			t.Fatal(err)
		}
		return dir
	}
	if err := execute(t, "compare", stretched(100, false)); err == nil || !strings.Contains(err.Error(), "has not ended") {
		t.Errorf("with a run that was cut short: %v", err)
	}
	for percent, agrees := range map[record.Millis]bool{80: false, 100: true, 125: false} {
		if err := execute(t, "compare", stretched(percent, true), "--seeds=1"); (err == nil) != agrees || err != nil && !strings.Contains(err.Error(), "% off") {
			t.Errorf("with real waits of %d%%: %v", percent, err)
		}
	}
}
