package play

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/audit/record"
)

func TestACopysVersionsAndOpeningsAreRecorded(t *testing.T) {
	m, _ := watched(t)
	folder, check := t.TempDir(), func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	await := func(since record.Time, want record.Glimpse) {
		t.Helper()
		for limit, until := time.Now().Add(calm), m.clock.now(); ; time.Sleep(pollGap) {
			if r, err := record.Read(m.RecordPath()); err == nil && slices.ContainsFunc(r.Glimpses, func(g record.Glimpse) bool {
				return g.File == want.File && g.Opened == want.Opened && g.Number == want.Number && g.From <= until && since <= g.Until
			}) {
				return
			} else if time.Now().After(limit) {
				t.Fatalf("%+v is not recorded: %v", want, err)
			}
		}
	}
	check(m.newRouter(0).watchCopy(t.Context(), folder, "site.wick"))
	content, _ := io.ReadAll(record.Edit{Number: 17, Size: 100}.Content())
	check(os.WriteFile(filepath.Join(folder, ".part"), content, 0o600))
	before := m.clock.now()
	check(os.Rename(filepath.Join(folder, ".part"), filepath.Join(folder, "a.txt")))
	await(before, record.Glimpse{File: "a.txt", Number: 17})
	time.Sleep(5 * pollGap) // the watcher has opened it too
	before = m.clock.now()
	_, err := os.ReadFile(filepath.Join(folder, "a.txt"))
	check(err)
	await(before, record.Glimpse{File: "a.txt", Opened: true})
	before = m.clock.now()
	check(os.Remove(filepath.Join(folder, "a.txt")))
	await(before, record.Glimpse{File: "a.txt"})
}
