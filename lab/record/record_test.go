package record

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"lanternwick.org/wick/lab/workload"
)

func small(t *testing.T) *workload.Workload {
	t.Helper()
	w, err := workload.Open("../../workloads/small.json")
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func create(t *testing.T, dir string, h Header) *Writer {
	t.Helper()
	writer, err := Create(dir, small(t), h)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { writer.Close() })
	return writer
}

func TestJournalOfADeadMachineIsReadUpToItsLastFlush(t *testing.T) {
	dir := t.TempDir()
	writer := create(t, filepath.Join(dir, "below"), Header{Source: SourceRun})
	fetch := Fetch{ID: 7, Wait: 900, Router: 3, Received: 51200}
	writer.Add(fetch)
	if err := writer.Flush(); err != nil {
		t.Fatal(err)
	}
	writer.Add(End{})
	run, err := Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	if j := run.Journals[0]; !reflect.DeepEqual(j.Fetches, []Fetch{fetch}) || j.Ends != nil {
		t.Errorf("read %+v", j)
	}
}

func TestRecordsOfDifferentRunsAreNotMerged(t *testing.T) {
	for want, second := range map[string]Header{"different run": {Machine: 1, Machines: 2, Seed: 2}, "two journals": {Machines: 2}} {
		a, b := t.TempDir(), t.TempDir()
		create(t, a, Header{Machines: 2})
		create(t, b, second)
		if _, err := Read(a, b); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func storedSample(t testing.TB) []byte {
	t.Helper()
	packed, err := os.ReadFile("testdata/version-1.gz")
	if err != nil {
		t.Fatal(err)
	}
	return packed
}

func TestStoredSampleOpens(t *testing.T) {
	j, err := parseJournal(storedSample(t))
	if err != nil || j.Header.Source != SourceRun || len(j.Fetches) == 0 || len(j.Samples) == 0 || len(j.Censuses) == 0 || len(j.Ends) != 1 {
		t.Errorf("read %+v, %v", j, err)
	}
}

func FuzzParseJournal(f *testing.F) {
	f.Add(storedSample(f))
	f.Add(storedSample(f)[:300])
	f.Fuzz(func(t *testing.T, packed []byte) {
		if j, err := parseJournal(packed); err == nil && j.Header.Version != Version {
			t.Errorf("accepted version %d", j.Header.Version)
		}
	})
}
