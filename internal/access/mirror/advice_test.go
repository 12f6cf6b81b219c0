package mirror

import "testing"

func TestOnlyAFailureThatCanPassCallsForAnotherRun(t *testing.T) {
	failures := FilesError{"note.md": errOwnVersion, "aux": errBadName, "Readme": errSameName}
	if !failures.Lasts() {
		t.Errorf("another run is advised for %v", failures)
	}
	if failures["busy.txt"] = errMismatch; failures.Lasts() {
		t.Error("none is advised for a file that was changing")
	}
}
