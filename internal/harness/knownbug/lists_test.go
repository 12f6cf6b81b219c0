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

var update = flag.Bool("update", false, "write the lists of bugs in README.md and journal/bug-index.md from the files in journal/bugs")

// harms are in the order of the lists.
var harms = []string{"lost data", "exposure", "wrong answer", "crash or hang", "availability", "checks"}

type bug struct {
	name, state, rank, sees string
	harm                    int
	packages                []string // of the tests that its entry names
}

var (
	opening = regexp.MustCompile(`\A# (.+)\n\nState: (fixed|open|limit|not shown|closed)\. Rank ([1-3])\. Harm: ([a-z ]+)\.\n\n((?:.+\n)+)`)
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
		bugs = append(bugs, bug{m[1], m[2], m[3], strings.Join(strings.Fields(link.ReplaceAllString(m[5], "$1")), " "), harm, testedIn(string(text))})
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

func inState(bugs []bug, states ...string) []bug {
	return slices.DeleteFunc(slices.Clone(bugs), func(b bug) bool { return !slices.Contains(states, b.state) })
}

// brief is the first sentence of what a member sees.
func (b bug) brief() string {
	first, _, _ := strings.Cut(b.sees, ". ")
	return strings.TrimSuffix(first, ".") + "."
}

// kind is the text of a link to the entry.
func (b bug) kind() string { return strings.Replace(b.state, "open", "bug", 1) }

// knownIssues has a line for each open bug and limit, by rank and then by harm, and after those for each report that nobody has repeated.
func knownIssues(bugs []bug, tests map[string]string) string {
	open := inState(bugs, "open", "limit")
	slices.SortStableFunc(open, func(a, b bug) int { return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.harm, b.harm)) })
	list := fmt.Sprintf("\nThere are %d open bugs, and %d *limits*, which no known design removes. The worst come first. "+
		"Each links to its entry in the journal, and to a test that shows it.\n", len(inState(bugs, "open")), len(inState(bugs, "limit")))
	for i, b := range open {
		if i == 0 || b.rank != open[i-1].rank || b.harm != open[i-1].harm {
			list += fmt.Sprintf("\n### Rank %s: %s\n\n", b.rank, harms[b.harm])
		}
		list += fmt.Sprintf("- %s ([%s](journal/bugs/%s.md), [test](%s))\n", b.brief(), b.kind(), b.name, tests[b.name])
	}
	for i, b := range inState(bugs, "not shown") {
		if i == 0 {
			list += "\n### Reported, and shown by no test\n\n"
		}
		list += fmt.Sprintf("- %s ([report](journal/bugs/%s.md))\n", b.brief(), b.name)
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
	for file, list := range map[string]string{
		"README.md":            knownIssues(bugs, tests),
		"journal/bug-index.md": index(bugs, tests),
	} {
		text, err := os.ReadFile(root + file)
		at := listed.FindSubmatchIndex(text)
		if at == nil {
			t.Fatalf("%s has no list of bugs: %v", file, err)
		}
		old := string(text[at[3]:at[4]])
		if *update {
			err = os.WriteFile(root+file, slices.Concat(text[:at[3]], []byte(list), text[at[4]:]), 0o600)
		} else if old != list {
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

func TestTheREADMEHasOneLineForAllThatIsOpenWithTheWorstFirst(t *testing.T) {
	list := knownIssues([]bug{
		{name: "report", state: "not shown", rank: "1", sees: "It was late."},
		{name: "rare-loss", state: "limit", rank: "3", sees: "It loses a file. That is rare."},
		{name: "gone", state: "fixed", rank: "1"},
		{name: "hang", state: "open", rank: "1", harm: 3, sees: "It hangs."},
		{name: "loss", state: "open", rank: "1", sees: "It loses all."},
	}, map[string]string{"rare-loss": "a", "hang": "b", "loss": "c"})
	got := slices.DeleteFunc(strings.Split(list, "\n"), func(line string) bool { return !strings.HasPrefix(line, "- ") })
	want := []string{
		"- It loses all. ([bug](journal/bugs/loss.md), [test](c))",
		"- It hangs. ([bug](journal/bugs/hang.md), [test](b))",
		"- It loses a file. ([limit](journal/bugs/rare-loss.md), [test](a))",
		"- It was late. ([report](journal/bugs/report.md))",
	}
	if !slices.Equal(got, want) || !strings.Contains(list, "2 open bugs, and 1 *limits*") {
		t.Errorf("the list is %q", list)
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
