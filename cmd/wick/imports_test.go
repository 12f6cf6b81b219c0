package main

import (
	"os/exec"
	"strings"
	"testing"
)

// All that records or misbehaves is in the lab.
func TestMembersProgramsContainNothingOfTheLab(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", ".", "../../mesh").Output()
	if err != nil || !strings.Contains(string(out), "lanternwick.org/wick/internal/core/node") {
		t.Fatalf("go list: %v\n%s", err, out)
	}
	for name := range strings.Lines(string(out)) {
		if strings.HasPrefix(name, "lanternwick.org/wick/lab") {
			t.Errorf("members would install %s", name)
		}
	}
}
