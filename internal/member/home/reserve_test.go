package home

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func dirWithState(t *testing.T) *Dir {
	d := must(Create(t.TempDir(), DefaultConfig()))
	if err := d.Update(func(s *State) error { return s.AddFriend("ada", Key{1}, nil) }); err != nil {
		t.Fatal(err)
	}
	return d
}

func TestASpareBecomesTheFileAndIsMadeAgain(t *testing.T) {
	d, content := dirWithState(t), []byte(`{"version": 1}`)
	for range spares - lastSpares {
		if err := d.writeInSpare(configFile, content); err != nil {
			t.Fatal(err)
		}
		if got := must(os.ReadFile(d.Path(configFile))); !bytes.Equal(got, content) {
			t.Fatalf("the file has %d bytes, not %d", len(got), len(content))
		}
	}
	if d.writeInSpare(configFile, content) == nil {
		t.Error("a spare was used twice, or one of the last")
	}
	if err := d.Reserve(); err != nil || len(must(filepath.Glob(d.Path("reserve.*")))) != spares {
		t.Errorf("the reserve was not made again: %v", err)
	}
}

func TestNothingIsWrittenIntoASnapshotsSpare(t *testing.T) {
	d, snapshot := dirWithState(t), t.TempDir()
	for _, spare := range d.sparesFor(stateFile) {
		if err := os.Link(spare, filepath.Join(snapshot, filepath.Base(spare))); err != nil || !shared(must(os.Stat(spare))) {
			t.Skip("this system cannot tell a file with two names:", err)
		}
	}
	if d.writeInSpare(stateFile, []byte("secret")) == nil {
		t.Error("it wrote into the snapshot")
	}
	if err := d.Reserve(); err != nil || d.writeInSpare(stateFile, []byte("secret")) != nil {
		t.Errorf("it made no spares of its own: %v", err)
	}
}

// Below root's share of a disk, or over a quota, room that is freed does not come back.
func TestWithdrawalsFreeNoRoomAndSoNeverUseTheReserveUp(t *testing.T) {
	d := must(Create(t.TempDir(), DefaultConfig()))
	check(t, d.Update(func(s *State) error { return s.AddFriend("friend-0", Key{1}, nil) }))
	for range spares {
		_ = d.writeInSpare(configFile, must(os.ReadFile(d.Path(configFile))))
	}
	for i := range 3 * spares {
		state := must(d.State())
		gone := state.Friends[0].Name
		state.Friends[0].Name = fmt.Sprint("friend-", i+1)
		check(t, d.writeInSpare(stateFile, must(json.Marshal(state))))
		if got := must(d.State()).Friends[0].Name; got != state.Friends[0].Name {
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
	check(t, os.Rename(d.Path(stateFile), target))
	if err := os.Symlink(target, d.Path(stateFile)); err != nil {
		t.Skip("needs symbolic links:", err)
	}
	check(t, d.Reserve())
	var there []os.FileInfo
	for _, spare := range must(filepath.Glob(target + ".reserve.*")) {
		there = append(there, must(os.Stat(spare)))
	}
	check(t, d.writeInSpare(stateFile, []byte(`{"version": 1}`)))
	written := must(os.Stat(target))
	if !slices.ContainsFunc(there, func(spare os.FileInfo) bool { return spare.Size() == written.Size() }) || len(must(d.State()).Friends) != 0 {
		t.Errorf("the state was written in none of the %d spares on its disk", len(there))
	}
}
