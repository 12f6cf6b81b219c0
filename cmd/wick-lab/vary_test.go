package main

import (
	"strings"
	"testing"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

const smallWorkload = "../../workloads/small.json"

func TestFlagsVaryTheWorkloadThatIsPlayedAndSaved(t *testing.T) {
	out := t.TempDir()
	if err := execute(t, "sim", smallWorkload, "--out", out, "--warmup=30s", "--until=4s", "--delay=7ms", "--mix=150000", "--mix-percent=50", "--spikes=100"); err != nil {
		t.Fatal(err)
	}
	run, err := record.Read(out)
	if err != nil {
		t.Fatal(err)
	}
	plain, err := workload.Open(smallWorkload)
	if err != nil {
		t.Fatal(err)
	}
	var mixed, spiked bool
	for _, f := range run.Journals[0].Fetches {
		mixed = mixed || f.Received == 150_000
	}
	for _, s := range run.Journals[0].Strains {
		for _, line := range s.Lines {
			spiked = spiked || line.Spike > 0
		}
	}
	if delay := run.Workload.Links[0].BToA.DelayUS - plain.Links[0].BToA.DelayUS; delay != 7000 || !mixed || !spiked {
		t.Errorf("%d µs more delay; mixed %v; spiked %v", delay, mixed, spiked)
	}
}

func TestVariationsThatMakeNoSenseAreRefused(t *testing.T) {
	for flags, want := range map[string]string{
		"--delay=-1s":                      "negative",
		"--mix=1 --mix-percent=101":        "--mix-percent",
		"--spikes=101":                     "percentage",
		"--spikes=10 --spike-every=0":      "1 ms",
		"--spikes=10 --spike-longest=10ms": "shortest",
		"--spikes=10 --ideal":              "--ideal",
	} {
		err := execute(t, append([]string{"sim", smallWorkload, "--out", t.TempDir()}, strings.Fields(flags)...)...)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want a word on %q", flags, err, want)
		}
	}
}
