package main

import (
	"io"
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/report"
)

func execute(t *testing.T, args ...string) error {
	root := rootCommand()
	root.SetArgs(args)
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	return root.ExecuteContext(t.Context())
}

// A deadline shorter than many round trips fails fetches, and breaks no promise.
func TestFailedFetchesFailASimulationOnlyWhenAsked(t *testing.T) {
	long.Test(t)
	for _, c := range []struct{ deadline, flag, want string }{
		{"10s", "--failed-below=0.1", ""},
		{"200ms", "--failed-below=0.1", "scored fetches of 51200 bytes failed"},
		{"200ms", "--seed=1", ""},
	} {
		dir := t.TempDir()
		file := filepath.Join(dir, "w.json")
		if err := execute(t, "generate", file, "--routers=20", "--duration=10s", "--churn=0", "--deadline", c.deadline); err != nil {
			t.Fatal(err)
		}
		err := execute(t, "sim", file, "--out", dir, "--ideal", "--warmup=15s", "--sizes=51200", "--observe=false", c.flag)
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

// The planted fault is a link that takes long to notice that it is cut.
func TestBoundsOnRepairAndUpdatesFailASimulation(t *testing.T) {
	long.Heavy(t)
	for _, c := range []struct{ flag, want string }{
		{"--detect=1s", ""}, {"--detect=20s", "an outage lasted"}, {"--updates-below=1000", "updates, and the limit"},
	} {
		err := execute(t, "sim", "../../workloads/islands-600.json.gz", "--out", t.TempDir(), "--ideal", "--warmup=15s", "--until=50s",
			"--blocks=10", "--sizes=1", "--observe=false", "--repair-below=15s", "--updates-below=200000", c.flag)
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestTheLimitOnFailuresIsExclusiveAndNeedsFetches(t *testing.T) {
	for _, c := range []struct {
		failed, scored int
		passes         bool
	}{{0, 1, true}, {1, 1001, true}, {1, 1000, false}, {7, 7000, false}, {0, 0, false}} {
		r := &report.Report{Fetches: map[string]map[int]*report.Waits{"main": {51200: {Scored: c.scored, Failed: c.failed}}}}
		if err := checkFailures(r, 0.1); (err == nil) != c.passes {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
