package home

import (
	"bytes"
	"os"
	"path/filepath"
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
	for range spares {
		if err := d.writeInSpare(stateFile, content); err != nil {
			t.Fatal(err)
		}
		if got := must(os.ReadFile(d.Path(stateFile))); !bytes.Equal(got, content) {
			t.Fatalf("the file has %d bytes, not %d", len(got), len(content))
		}
	}
	if d.writeInSpare(stateFile, content) == nil {
		t.Error("a spare was used twice")
	}
	if err := d.Reserve(); err != nil || len(must(filepath.Glob(d.Path("reserve.*")))) != spares {
		t.Errorf("the reserve was not made again: %v", err)
	}
}

func TestNothingIsWrittenIntoASnapshotsSpare(t *testing.T) {
	d, snapshot := dirWithState(t), t.TempDir()
	for i := range spares {
		if err := os.Link(d.spare(i), filepath.Join(snapshot, filepath.Base(d.spare(i)))); err != nil || !shared(must(os.Stat(d.spare(i)))) {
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
