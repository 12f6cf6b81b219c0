package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/audit/check"
	"lanternwick.org/wick/audit/plan"
	"lanternwick.org/wick/audit/play"
	"lanternwick.org/wick/audit/record"
)

func TestTheAuditSharesNoCodeWithWick(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", "-test", "./...").Output()
	if err != nil || !strings.Contains(string(out), "lanternwick.org/wick/audit/check") {
		t.Fatalf("go list: %v\n%s", err, out)
	}
	for name := range strings.Lines(string(out)) {
		if strings.HasPrefix(name, "lanternwick.org/") && !strings.HasPrefix(name, "lanternwick.org/wick/audit") {
			t.Errorf("the audit depends on %s", name)
		}
	}
}

func TestThePromisesLinkToTestsThatExist(t *testing.T) {
	page, err := os.ReadFile("../docs/promises.md")
	if err != nil {
		t.Fatal(err)
	}
	named := regexp.MustCompile(`\]\(\.\./(\S+) "(\w+)"\)`).FindAllStringSubmatch(string(page), -1)
	if named == nil {
		t.Fatal("the page names no tests")
	}
	for _, name := range named {
		files, _ := filepath.Glob(filepath.Join("..", name[1], "*_test.go"))
		if !slices.ContainsFunc(files, func(path string) bool {
			source, _ := os.ReadFile(path)
			return strings.Contains(string(source), "func "+name[2]+"(")
		}) {
			t.Errorf("%s has no %s", name[1], name[2])
		}
	}
}

func TestAPromiseEitherHoldsOrLinksToItsOpenBugs(t *testing.T) {
	page, err := os.ReadFile("../docs/promises.md")
	if err != nil {
		t.Fatal(err)
	}
	bugs := regexp.MustCompile(`journal/bugs/[a-z0-9-]+\.md`)
	_, promises, _ := strings.Cut(string(page), "\n## ")
	for _, sentence := range regexp.MustCompile(`\.\s`).Split(promises, -1) {
		state := ""
		if regexp.MustCompile(`\b(unless|but for|except)\b`).MatchString(sentence) {
			state = "open"
		} else if strings.HasPrefix(sentence, "The limit") {
			state = "limit"
		}
		linked := bugs.FindAllString(sentence, -1)
		if state != "" && linked == nil {
			t.Errorf("this neither holds outright, nor names a bug: %s", sentence)
		}
		for _, bug := range linked {
			if entry, _ := os.ReadFile("../" + bug); !strings.Contains(string(entry), "\nState: "+state+".") {
				t.Errorf("docs/promises.md blames %s, whose state is not %q", bug, state)
			}
		}
	}
}

func TestCIPlaysEveryPlanThatHasFailed(t *testing.T) {
	script, err := os.ReadFile("../.ci/run")
	if err != nil {
		t.Fatal(err)
	}
	// The plan rough has all that uneven has.
	for _, name := range strings.Fields("rough steady overload return followers upgrade-first upgrade-followers clients disks") {
		if !strings.Contains(string(script), "--plan "+name+" ") {
			t.Errorf("%s is not played", name)
		}
	}
}

func TestPromisesHoldThroughTheShortPlan(t *testing.T) {
	if testing.Short() || os.Getenv("WICK_SKIP_HEAVY") != "" {
		t.Skip("runs real routers for about a minute")
	}
	options := play.Options{Wick: filepath.Join(t.TempDir(), "wick"), Out: t.ArtifactDir(), Disks: t.TempDir(), Progress: t.Output()}
	if out, err := exec.Command("go", "build", "-o", options.Wick, "../cmd/wick").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	p, err := plan.New("short", 1, 0)
	if err != nil {
		t.Fatal(err)
	}
	if err := complete(&options, nil); err != nil {
		t.Fatal(err)
	}
	if err := play.Run(t.Context(), p, options); err != nil {
		t.Fatal(err)
	}
	r, err := record.Read(options.RecordPath())
	if err != nil {
		t.Fatal(err)
	}
	report, err := check.Record(r)
	if err != nil {
		t.Fatal(err)
	}
	report.Print(t.Output())
	if err := report.Err(); err != nil {
		t.Fatal(err)
	}
}
