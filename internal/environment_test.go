package internal_test

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A variable is inherited unseen, so one that nobody has been told of could lift a check on a member's router.
func TestTheProductNamesNoVariableThatItsManualPageLacks(t *testing.T) {
	const files = `{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	out, err := exec.Command("go", "list", "-deps", "-f", files, "../cmd/wick", "../mesh").Output()
	if err != nil {
		t.Fatal(err)
	}
	variable := regexp.MustCompile(`\bWICK_[A-Z_]+`)
	told, found := variable.FindAllString(projectFile(t, "internal/cli/manual.go"), -1), 0
	for file := range strings.Lines(string(out)) {
		source, err := os.ReadFile(strings.TrimSpace(file))
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range variable.FindAllString(string(source), -1) {
			if found++; !slices.Contains(told, name) {
				t.Errorf("%s names %s", strings.TrimSpace(file), name)
			}
		}
	}
	if found == 0 {
		t.Error("no variable was found at all")
	}
}
