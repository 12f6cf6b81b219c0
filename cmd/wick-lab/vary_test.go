package main

import (
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

const smallWorkload = "../../workloads/small.json"

func TestFlagsVaryTheWorkloadThatIsPlayedAndSaved(t *testing.T) {
	long.Test(t)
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

func TestGenerateSavesDocumentsSleepersAndAGradualCut(t *testing.T) {
	file := filepath.Join(t.TempDir(), "w.json")
	err := execute(t, strings.Fields("generate "+file+" --routers=40 --split --cut-over=5s --sleepers=30 --sleep=2m --stale-percent=50"+
		" --documents=9 --document-zipf=1.5 --unique-percent=10 --text-percent=20 --ramp=3s --later-percent=40 --later-after=7s")...)
	if err != nil {
		t.Fatal(err)
	}
	w, err := workload.Open(file)
	if err != nil {
		t.Fatal(err)
	}
	want := workload.Reading{Documents: 9, DocumentZipf: 1.5, UniquePercent: 10, TextPercent: 20, Ramp: 3000, LaterPercent: 40, LaterAfter: 7000}
	if got := w.Loads[0].Reading; got != want {
		t.Errorf("got %+v", got)
	}
	for _, text := range []string{`"do":"cut"`, `"do":"pause"`, `"stale_percent":50`} {
		if !strings.Contains(string(w.Encode()), text) {
			t.Errorf("no event has %s", text)
		}
	}
}

func TestVariationsThatMakeNoSenseAreRefused(t *testing.T) {
	for flags, want := range map[string]string{
		"--delay=-1s":                      "negative",
		"--mix=1 --mix-percent=101":        "--mix-percent",
		"--sleepers=101":                   "--sleepers",
		"--sleepers=1 --sleep=0":           "--sleep must",
		"--later-percent=100":              "later_percent",
		"--ailing=10 --ideal":              "--ideal",
		"--ailing=1":                       "free to ail",
		"--ailing=10 --ailment=flu":        "unknown ailment",
		"--nights=101":                     "--nights",
		"--nights=60 --clock=25h":          "--clock",
		"--nights=60 --day-speed=0":        "--day-speed",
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
