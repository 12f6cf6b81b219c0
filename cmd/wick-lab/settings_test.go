package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/report"
)

func TestAReportNamesEverySetting(t *testing.T) {
	long.Test(t)
	file := filepath.Join(t.TempDir(), "w.json")
	if err := execute(t, "generate", file, "--demand=even", "--routers=8", "--duration=1s", "--deadline=1s"); err != nil {
		t.Fatal(err)
	}
	for flags, want := range map[string][]string{
		"--seed=2 --cores=1":                          {report.ToldUplinks},
		"--unknown-uplinks":                           {"--unknown-uplinks"},
		"--unknown-uplinks --shared-uplinks --legs=1": {"--legs=1", "--shared-uplinks", "--unknown-uplinks"},
	} {
		out := t.TempDir()
		if err := execute(t, append([]string{"sim", file, "--out", out}, strings.Fields(flags)...)...); err != nil {
			t.Fatal(err)
		}
		var r report.Report
		data, _ := os.ReadFile(filepath.Join(out, "report.json"))
		if err := json.Unmarshal(data, &r); err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(r.Settings, want) || r.SharedUplinks != strings.Contains(flags, "shared") {
			t.Errorf("%s: the report names %q, and shared uplinks are %v", flags, r.Settings, r.SharedUplinks)
		}
	}
}
