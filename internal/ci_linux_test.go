package internal_test

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestCIRunsTheSameStepsOnLargeAndSmallMachines(t *testing.T) {
	script := []byte(projectFile(t, ".ci/run"))
	words := func(within, pattern string) (all []string) {
		for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(regexp.MustCompile(within).Find(script), -1) {
			all = append(all, strings.Fields(string(match[1]))...)
		}
		return slices.Sorted(slices.Values(all))
	}
	// The first two come before all others, and the last two are only for ".ci/run quick".
	steps := slices.DeleteFunc(words(`(?s).*`, `(?m)^step_([\w-]+)\(`), func(step string) bool {
		return slices.Contains([]string{"tools", "modules", "light", "smoke"}, step)
	})
	large, small := words(`(?s)\nside_by_side\(\) \{.*?\n\}`, `lane \d+ \d+ (.*)`), words(`\t\tside_by_side\n\telse\n.*`, `in_turn (.*)`)
	if !slices.Contains(steps, "audit") || !slices.Equal(large, steps) || !slices.Equal(small, steps) {
		t.Errorf("of the steps\n%v\na large machine runs\n%v\nand a small one\n%v", steps, large, small)
	}
}

// madeUpRun stands for .ci/run. It runs its argument, with steps that do as their names say.
const madeUpRun = `set -euo pipefail
source .ci/lanes
if [[ $1 == --step ]]; then
	echo "this is $2"
	case $2 in
	bad*) exit 1 ;;
	killing) kill -KILL $PPID ;;
	interrupted) kill -INT $$ ;;
	esac
	exit
fi
begin_run
eval "$1"
`

func TestCIFailsIfAnyStepDoesAndStillRunsTheOthers(t *testing.T) {
	for _, program := range []string{"bash", "taskset"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip("needs", program)
		}
	}
	for script, failed := range map[string]string{
		"in_turn good; lane 0 16 fine; yielding_lane 0 16 last; wait":   "",
		"in_turn bad1 good bad2 last":                                   "bad1 bad2",
		"lane 0 16 bad1 good; wait; yielding_lane 0 16 bad2 last; wait": "bad1 bad2",
		"lane 0 16 killing never; wait; in_turn last":                   "killing never",
		"lane 0 16 interrupted; wait; in_turn last":                     "interrupted",
		"in_turn last; false":                                           "the script itself",
	} {
		top := t.TempDir()
		for name, text := range map[string]string{"run": madeUpRun, "lanes": projectFile(t, ".ci/lanes")} {
			if err := errors.Join(os.MkdirAll(filepath.Join(top, ".ci"), 0o700), os.WriteFile(filepath.Join(top, ".ci", name), []byte(text), 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		run := exec.Command("bash", ".ci/run", script)
		run.Dir = top
		out, err := run.CombinedOutput()
		if (err != nil) != (failed != "") || failed != "" && !strings.Contains(string(out), " s: "+failed+". The logs") {
			t.Errorf("%s should fail in %q, and ended with %v:\n%s", script, failed, err, out)
		}
		if log, _ := os.ReadFile(filepath.Join(top, "out/ci/last.log")); string(log) != "this is last\n" {
			t.Errorf("after %s, the last step's log is %q", script, log)
		}
	}
}

// A package that moves must not slip out of the pattern that picks them.
func TestCILooksForRacesInEveryPackageThatStartsGoroutines(t *testing.T) {
	raced := regexp.MustCompile(regexp.MustCompile(`readonly concurrent='(.*)'`).FindStringSubmatch(projectFile(t, ".ci/run"))[1])
	starts := regexp.MustCompile(`(?m)^\s*go \w|\.Go\(`)
	err := filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		// cli is left out, since its scripts run it as a program of its own.
		if dir := filepath.Dir(path); strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") && dir != "cli" &&
			!raced.MatchString("/internal/"+dir) && starts.MatchString(projectFile(t, "internal/"+path)) {
			t.Errorf("%s starts goroutines, and the race detector leaves out its package", path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
