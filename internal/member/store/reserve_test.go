package store

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// A state stands for the member's.
type state struct {
	Version int
	Friend  string
}

func dirWithState(t *testing.T) *Dir {
	d := At(t.TempDir())
	check(t, WriteFile(d.Path(ConfigFile), []byte("version = 1")))
	check(t, d.Save(StateFile, state{1, "ada"}))
	check(t, d.Reserve())
	return d
}

func friendIn(d *Dir) string {
	var s state
	must(d.Load(StateFile, &s, 1))
	return s.Friend
}

func TestASpareBecomesTheFileAndIsMadeAgain(t *testing.T) {
	d, content := dirWithState(t), []byte(`{"version": 1}`)
	for range spares - lastSpares {
		if err := d.writeInSpare(ConfigFile, content); err != nil {
			t.Fatal(err)
		}
		if got := must(os.ReadFile(d.Path(ConfigFile))); !bytes.Equal(got, content) {
			t.Fatalf("the file has %d bytes, not %d", len(got), len(content))
		}
	}
	if d.writeInSpare(ConfigFile, content) == nil {
		t.Error("a spare was used twice, or one of the last")
	}
	if err := d.Reserve(); err != nil || len(must(filepath.Glob(d.Path("reserve.*")))) != spares {
		t.Errorf("the reserve was not made again: %v", err)
	}
}

func TestNothingIsWrittenIntoASnapshotsSpare(t *testing.T) {
	d, snapshot := dirWithState(t), t.TempDir()
	for _, spare := range d.sparesFor(StateFile) {
		if err := os.Link(spare, filepath.Join(snapshot, filepath.Base(spare))); err != nil || !shared(must(os.Stat(spare))) {
			t.Skip("this system cannot tell a file with two names:", err)
		}
	}
	if d.writeInSpare(StateFile, []byte("secret")) == nil {
		t.Error("it wrote into the snapshot")
	}
	if err := d.Reserve(); err != nil || d.writeInSpare(StateFile, []byte("secret")) != nil {
		t.Errorf("it made no spares of its own: %v", err)
	}
}

// Below root's share of a disk, or over a quota, room that is freed does not come back.
func TestWithdrawalsFreeNoRoomAndSoNeverUseTheReserveUp(t *testing.T) {
	d := dirWithState(t)
	for range spares {
		_ = d.writeInSpare(ConfigFile, must(os.ReadFile(d.Path(ConfigFile))))
	}
	for i := range 3 * spares {
		gone, next := friendIn(d), fmt.Sprint("friend-", i)
		check(t, d.writeInSpare(StateFile, must(json.Marshal(state{1, next}))))
		if got := friendIn(d); got != next {
			t.Fatalf("change %d left %q", i, got)
		}
		for _, entry := range must(os.ReadDir(d.Path(""))) {
			if data, _ := os.ReadFile(d.Path(entry.Name())); bytes.Contains(data, []byte(`"`+gone+`"`)) {
				t.Fatalf("%s still has the old state", entry.Name())
			}
		}
	}
}

func TestAStateOnAnotherDiskHasSparesThere(t *testing.T) {
	d, target := dirWithState(t), filepath.Join(t.TempDir(), "kept.json")
	check(t, os.Rename(d.Path(StateFile), target))
	if err := os.Symlink(target, d.Path(StateFile)); err != nil {
		t.Skip("needs symbolic links:", err)
	}
	check(t, d.Reserve())
	var there []os.FileInfo
	for _, spare := range must(filepath.Glob(target + ".reserve.*")) {
		there = append(there, must(os.Stat(spare)))
	}
	check(t, d.writeInSpare(StateFile, []byte(`{"version": 1}`)))
	written := must(os.Stat(target))
	if !slices.ContainsFunc(there, func(spare os.FileInfo) bool { return spare.Size() == written.Size() }) || friendIn(d) != "" {
		t.Errorf("the state was written in none of the %d spares on its disk", len(there))
	}
}
