package knownbug

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var update = flag.Bool("update", false, "write the lists of bugs in README.md, docs/known-issues.md and journal/README.md from the files in journal/bugs")

// harms are in the order of the lists.
var harms = []string{"lost data", "exposure", "wrong answer", "crash or hang", "availability", "checks"}

type bug struct {
	name, state, rank, sees string
	harm                    int
}

var (
	opening = regexp.MustCompile(`\A# (.+)\n\nState: (fixed|open|limit|not shown)\. Rank ([1-3])\. Harm: ([a-z ]+)\.\n\n((?:.+\n)+)`)
	marker  = regexp.MustCompile(`knownbug\.(?:Expect|Unsteady)\(\w+, "([^"]+)"`)
	link    = regexp.MustCompile(`\[([^]]*)\]\([^)]*\)`)
)

func readBugs(project fs.FS) (bugs []bug, err error) {
	files, _ := fs.Glob(project, "journal/bugs/*.md")
	for _, file := range files {
		text, _ := fs.ReadFile(project, file)
		m := opening.FindStringSubmatch(string(text))
		harm := slices.IndexFunc(harms, func(h string) bool { return m != nil && h == m[4] })
		if harm < 0 || m[1]+".md" != path.Base(file) {
			err = errors.Join(err, fmt.Errorf("%s does not open with its name, its state, rank and harm, and what a member sees", file))
			continue
		}
		bugs = append(bugs, bug{m[1], m[2], m[3], strings.Join(strings.Fields(link.ReplaceAllString(m[5], "$1")), " "), harm})
	}
	slices.SortStableFunc(bugs, func(a, b bug) int { return cmp.Or(cmp.Compare(a.harm, b.harm), cmp.Compare(a.rank, b.rank)) })
	return bugs, err
}

// findTests returns the first file that marks each bug. It wants one for every open bug and every limit, and for no other.
func findTests(project fs.FS, bugs []bug) (map[string]string, error) {
	tests := map[string]string{}
	err := fs.WalkDir(project, ".", func(file string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && (file == "out" || file == ".git" || file == "internal/harness/knownbug") {
			return fs.SkipDir
		}
		if err == nil && strings.HasSuffix(file, "_test.go") {
			text, _ := fs.ReadFile(project, file)
			for _, m := range marker.FindAllSubmatch(text, -1) {
				tests[string(m[1])] = cmp.Or(tests[string(m[1])], file)
			}
		}
		return nil // other tests make and remove files meanwhile
	})
	strays := maps.Clone(tests)
	for _, b := range bugs {
		if marked := tests[b.name] != ""; marked != (b.state == "open" || b.state == "limit") {
			err = errors.Join(err, fmt.Errorf("%s is %s, and has a test that is expected to fail: %v", b.name, b.state, marked))
		}
		delete(strays, b.name)
	}
	for name := range strays {
		err = errors.Join(err, fmt.Errorf("%s has no file in journal/bugs", name))
	}
	return tests, err
}

func inState(bugs []bug, state string) []bug {
	return slices.DeleteFunc(slices.Clone(bugs), func(b bug) bool { return b.state != state })
}

// brief is the first sentence of what a member sees.
func (b bug) brief() string {
	first, _, _ := strings.Cut(b.sees, ". ")
	return strings.TrimSuffix(first, ".") + "."
}

const (
	beforeCause = "\n## "
	otherCauses = beforeCause + "Other causes\n\n"
)

var issue = regexp.MustCompile(`(?m)^- (.+) \(\[entry\]\(\.\./journal/bugs/([^)]+)\.md\).*\n`)

// knownIssues brings the manual's list up to date. An open bug keeps its wording and its place, and a new one goes to the end.
func knownIssues(old string, bugs []bug, tests map[string]string) (list string) {
	line := func(text, name string) string {
		return fmt.Sprintf("- %s ([entry](../journal/bugs/%s.md), [test](../%s))\n", text, name, tests[name])
	}
	unlisted := inState(bugs, "open")
	kept := issue.ReplaceAllStringFunc(old, func(found string) string {
		m := issue.FindStringSubmatch(found)
		i := slices.IndexFunc(unlisted, func(b bug) bool { return b.name == m[2] })
		if i < 0 {
			return ""
		}
		unlisted = slices.Delete(unlisted, i, i+1)
		return line(m[1], m[2])
	})
	if !strings.Contains(kept, otherCauses) {
		kept += otherCauses
	}
	for _, b := range unlisted {
		kept += line(b.brief(), b.name)
	}
	for cause := range strings.SplitSeq(kept, beforeCause) {
		if issue.MatchString(cause) {
			list += beforeCause + cause
		}
	}
	return list
}

// summary counts the open bugs and the limits apart, and names the bugs that can lose data or answer wrongly.
func summary(bugs []bug) string {
	open, worst := inState(bugs, "open"), ""
	for _, b := range open {
		if harms[b.harm] == "lost data" || harms[b.harm] == "wrong answer" {
			worst += fmt.Sprintf("- %s ([entry](journal/bugs/%s.md))\n", b.brief(), b.name)
		}
	}
	verdict := "None of them loses data or gives a wrong answer.\n"
	if worst != "" {
		verdict = "These can lose data or give a wrong answer:\n\n" + worst
	}
	return fmt.Sprintf("\nThere are [%d open bugs](docs/known-issues.md). %s\n"+
		"There are also %d limits that no design removes, which the threat model and the [promises](docs/promises.md) state.\n",
		len(open), verdict, len(inState(bugs, "limit")))
}

func index(bugs []bug) string {
	list := "\n| Bug | Harm | Rank | State |\n| --- | --- | --- | --- |\n"
	for _, b := range bugs {
		list += fmt.Sprintf("| [%s](bugs/%[1]s.md) | %s | %s | %s |\n", b.name, harms[b.harm], b.rank, b.state)
	}
	return list
}

const root = "../../../"

var listed = regexp.MustCompile(`(?s)(<!-- From journal/bugs[^\n]*\n).*(\n<!-- End of the list\. -->)`)

func TestEveryBugIsListedAndEveryOpenOneHasATest(t *testing.T) {
	bugs, unread := readBugs(os.DirFS(root))
	tests, unmarked := findTests(os.DirFS(root), bugs)
	if err := errors.Join(unread, unmarked); err != nil || len(bugs) == 0 {
		t.Errorf("of %d bugs: %v", len(bugs), err)
	}
	for file, renew := range map[string]func(old string) string{
		"README.md":            func(string) string { return summary(bugs) },
		"docs/known-issues.md": func(old string) string { return knownIssues(old, bugs, tests) },
		"journal/README.md":    func(string) string { return index(bugs) },
	} {
		text, err := os.ReadFile(root + file)
		at := listed.FindSubmatchIndex(text)
		if at == nil {
			t.Fatalf("%s has no list of bugs: %v", file, err)
		}
		old := string(text[at[3]:at[4]])
		if *update {
			err = os.WriteFile(root+file, slices.Concat(text[:at[3]], []byte(renew(old)), text[at[4]:]), 0o600)
		} else if old != renew(old) {
			err = errors.New("the list is out of date: run this test with -update")
		}
		if err != nil {
			t.Errorf("%s: %v", file, err)
		}
	}
}

func TestEveryLimitIsStatedInTheManual(t *testing.T) {
	bugs, unread := readBugs(os.DirFS(root))
	threats, noThreats := os.ReadFile(root + "docs/threat-model.md")
	promises, noPromises := os.ReadFile(root + "docs/promises.md")
	if err := errors.Join(unread, noThreats, noPromises); err != nil {
		t.Fatal(err)
	}
	for _, b := range inState(bugs, "limit") {
		if !strings.Contains(string(threats)+string(promises), "/bugs/"+b.name+".md") {
			t.Errorf("neither the threat model nor the promises link to the limit %s", b.name)
		}
	}
}

func TestTheListsFollowTheBugs(t *testing.T) {
	bugs := []bug{
		{name: "kept", state: "open", sees: "It leaks.", harm: slices.Index(harms, "exposure")},
		{name: "new", state: "open", sees: "It loses a file. That is rare."},
		{name: "gone", state: "fixed"},
		{name: "bound", state: "limit"},
	}
	line := func(text, name, test string) string {
		return "- " + text + " ([entry](../journal/bugs/" + name + ".md), [test](../" + test + "))\n"
	}
	old := "\n## Clocks\n\nThey drift.\n\n" + line("It was late.", "gone", "a") + "\n## Sizes\n\n" + line("Sizes show.", "kept", "a")
	want := "\n## Sizes\n\n" + line("Sizes show.", "kept", "b") + otherCauses + line("It loses a file.", "new", "c")
	for _, from := range []string{old, want} {
		if got := knownIssues(from, bugs, map[string]string{"kept": "b", "new": "c"}); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	if got := summary(bugs); !regexp.MustCompile(`(?s)2 open bugs.*It loses a file\. \(.* 1 limits`).MatchString(got) || strings.Contains(got, "leaks") {
		t.Errorf("the summary is %q", got)
	}
}

func TestABugWithoutItsTestOrItsFileIsNoticed(t *testing.T) {
	entry := func(state string) *fstest.MapFile {
		return &fstest.MapFile{Data: []byte("# leak\n\nState: " + state + ". Rank 1. Harm: exposure.\n\nIt leaks.\n")}
	}
	test := &fstest.MapFile{Data: []byte(`knownbug.Expect(t, "leak", err)`)}
	for name, project := range map[string]fstest.MapFS{
		"":            {"journal/bugs/leak.md": entry("open"), "a_test.go": test},
		"no test":     {"journal/bugs/leak.md": entry("open")},
		"no file":     {"a_test.go": test},
		"fixed":       {"journal/bugs/leak.md": entry("fixed"), "a_test.go": test},
		"a bad state": {"journal/bugs/leak.md": entry("mended")},
	} {
		bugs, unread := readBugs(project)
		_, unmarked := findTests(project, bugs)
		if err := errors.Join(unread, unmarked); (err == nil) != (name == "") {
			t.Errorf("%q gives %v", name, err)
		}
	}
}
