package internal_test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

// These tests show gaps in the project's own checks, and a bug that only the audit shows.

var rough = flag.Bool("rough", false, "play the audit's plan of that name, which takes five minutes and six cores")

var followers = flag.Bool("followers", false, "play the audit's plan of that name, which takes four minutes and six cores")

func projectFile(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile("../" + name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestThisMachineRunsEveryTest(t *testing.T) {
	_, list, _ := strings.Cut(projectFile(t, ".ci/run"), "programs=(")
	list, _, _ = strings.Cut(list, ")")
	programs := regexp.MustCompile(`\[(\S+)\]=`).FindAllStringSubmatch(list, -1)
	if programs == nil {
		t.Fatal(".ci/run lists no programs")
	}
	t.Setenv("PATH", os.Getenv("PATH")+string(os.PathListSeparator)+"/usr/sbin")
	var breach error
	if os.Geteuid() != 0 {
		breach = errors.New("the tests that need root are skipped")
	}
	for _, program := range programs {
		if _, err := exec.LookPath(program[1]); err != nil {
			breach = errors.Join(breach, fmt.Errorf("the checks that need %s are skipped", program[1]))
		}
	}
	knownbug.Unsteady(t, "tests-pass-by-skipping", breach)
}

func TestTheRunsAtFullSizeAreOfALaterRelease(t *testing.T) {
	const old = "Commit 48179ff" // of 0.3.0
	manual := projectFile(t, "docs/performance.md")
	for _, run := range []string{"steady", "split", "big-owner"} {
		reports := regexp.MustCompile(`journal/[\w/-]*`+run+`[\w-]*\.txt`).FindAllString(manual, -1)
		if reports == nil {
			t.Errorf("the manual cites no report of %s", run)
		}
		for _, report := range reports {
			if strings.Contains(projectFile(t, report), old) {
				t.Errorf("%s is of 0.3.0", report)
			}
		}
	}
}

func TestRequestsAreAnsweredOnOverloadedLinks(t *testing.T) {
	if !*rough {
		t.Skip("needs -rough")
	}
	knownbug.Expect(t, "uploads-crawl-on-overloaded-links", audit(t, "rough", "4410982", "answered", "uploads-crawl-on-overloaded-links"))
}

func TestFilesAreServedAsFirstHoldersComeAndGo(t *testing.T) {
	if !*followers {
		t.Skip("needs -followers")
	}
	knownbug.Unsteady(t, "follower-refuses-page-as-first-returns", audit(t, "followers", "9", "served", "follower-refuses-page-as-first-returns"))
}

// audit plays a plan, and returns the breaches of one check that look like a bug's. One that looks like no open bug's fails the test.
func audit(t *testing.T, plan, seed, check, bug string) error {
	command := exec.CommandContext(t.Context(), "audit/run", "--plan", plan, "--seed", seed, "--out", t.TempDir(), "--known", "journal/bugs")
	command.Dir = ".."
	out, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, out)
	}
	if breaches := regexp.MustCompile(`(?m)^known bug ` + bug + `: (\d+ of the breaches of ` + check + `)$`).FindSubmatch(out); breaches != nil {
		return errors.New(string(breaches[1]))
	}
	return nil
}

func TestCIPlaysThePlansOfEveryFeature(t *testing.T) {
	script := projectFile(t, ".ci/run")
	var breach error
	for _, name := range strings.Fields("full crowds merges histories inboxes old-disks seizure") {
		if !strings.Contains(script, "--plan "+name+" ") {
			breach = errors.Join(breach, fmt.Errorf("it leaves out %s", name))
		}
	}
	knownbug.Expect(t, "plans-outside-ci", breach)
}
