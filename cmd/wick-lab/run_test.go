package main

import (
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestHostsAreReadAsPeopleWriteThem(t *testing.T) {
	hosts, err := parseHosts(" Alder, birch:9000\r\n\t192.0.2.1,,[2001:db8::1]\n")
	if want := []string{"alder:7480", "birch:9000", "192.0.2.1:7480", "[2001:db8::1]:7480"}; err != nil || !slices.Equal(hosts, want) {
		t.Errorf("got %q, %v", hosts, err)
	}
}

func TestStartTimesInEitherForm(t *testing.T) {
	for _, text := range []string{"1800000000\n", " 2027-01-15t08:00:00z", "2027-01-15T09:00:00+01:00"} {
		if start, err := parseStart(text); err != nil || !start.Equal(time.Unix(1_800_000_000, 0)) {
			t.Errorf("%q: got %v, %v", text, start, err)
		}
	}
}

func TestMistakesAreNamedBeforeAnythingStarts(t *testing.T) {
	out := t.TempDir()
	play := []string{"run", "../../workloads/small.json", "--out", out}
	for want, args := range map[string][]string{
		"no such file":      {"run", "missing.json", "--out", out},
		"--index":           append(play, "--hosts", "a,b"),
		"not a place":       append(play, "--hosts", "a,b", "--index", "2", "--wick", "true"),
		"twice":             append(play, "--hosts", "a,A:7480"),
		"Unix seconds":      append(play, "--start", "noon"),
		"0, 1 or 2":         append(play, "--legs", "3"),
		"name it with":      append(play, "--wick", filepath.Join(out, "absent")),
		"--out folders":     {"report", out},
		"unknown shape":     {"generate", filepath.Join(out, "w.json"), "--shape", "round"},
		"a generated mesh ": {"generate", filepath.Join(out, "w.json"), "--routers", "2"},
	} {
		root := rootCommand()
		root.SetArgs(args)
		root.SetOut(io.Discard)
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v, want %q", args, err, want)
		}
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add("alder,birch:1 [::1]")
	f.Fuzz(func(t *testing.T, list string) {
		hosts, err := parseHosts(list)
		if err == nil && len(slices.Compact(slices.Sorted(slices.Values(hosts)))) != len(hosts) {
			t.Errorf("%q has a host twice", hosts)
		}
	})
}
