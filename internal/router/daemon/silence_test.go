package daemon

import (
	"os"
	"path/filepath"
	"testing"
)

func TestANoteOfSilenceIsReadOnlyInTheBootThatWroteIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), silenceFile)
	for _, note := range []string{"a long note", "short"} {
		if err := writeSilence(path, []byte(note)); err != nil || string(readSilence(path)) != note {
			t.Fatalf("read %q for %q: %v", readSilence(path), note, err)
		}
	}
	if err := os.WriteFile(path, []byte("00000000-0000-0000-0000-000000000000\nshort"), 0o600); err != nil {
		t.Fatal(err)
	}
	if note := readSilence(path); string(note) == "short" {
		t.Error("another boot's note was read")
	}
}
