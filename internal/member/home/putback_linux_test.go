package home

import (
	"os"
	"testing"

	"lanternwick.org/wick/internal/disk"
)

func TestADirectoryWhoseModeHasChangedIsNoCopy(t *testing.T) {
	d := copyOf(t, "testdata/v1")
	check(t, mint(d, "diary"))
	state := must(os.Open(d.Path(stateFile)))
	defer state.Close()
	if must(disk.FootingOf(state)).Born == 0 {
		t.Skip("this file system does not say when a file was made")
	}
	for stamp := d.stateStamp(); d.stateStamp() == stamp; { // until the file system's clock has moved
		check(t, state.Chmod(0o600))
	}
	if d.IsCopy() {
		t.Error("it passes for a copy")
	}
	if !copyOf(t, d.Path("")).IsCopy() {
		t.Error("a real copy is not noticed")
	}
}
