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

var update = flag.Bool("update", false, "write the lists of bugs in README.md, docs/known-issues.md and journal/bug-index.md from the files in journal/bugs")

// harms are in the order of the lists.
var harms = []string{"lost data", "exposure", "wrong answer", "crash or hang", "availability", "checks"}

// These are places in harms.
const (
	exposure    = 1
	wrongAnswer = 2
)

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

// A cause is one section of the manual's list. Its title, its description and which bugs it has are written by hand.
type cause struct {
	title, about string
	bugs         []bug
}

const otherCauses = "Other causes"

// watching are the causes by which somebody learns who does what, and gets in nowhere.
var watching = []string{"Traffic can be watched", "Traffic keeps to a few relays", "Identities cost nothing", "A seizure opens recordings"}

var entryLink = regexp.MustCompile(`\(\.\./journal/bugs/([^)]+)\.md\)`)

// causesIn sorts all that is open as the manual's list does. What that has not described goes to the end.
func causesIn(list string, bugs []bug) (causes []cause) {
	unsorted := inState(bugs, "open", "limit")
	for section := range strings.SplitSeq(list, "\n## ") {
		head, lines, _ := strings.Cut(section, "\n- ")
		title, about, _ := strings.Cut(head, "\n")
		c := cause{title: title, about: strings.Join(strings.Fields(about), " ")}
		for _, m := range entryLink.FindAllStringSubmatch(lines, -1) {
			if i := slices.IndexFunc(unsorted, func(b bug) bool { return b.name == m[1] }); i >= 0 && c.about != "" {
				c.bugs = append(c.bugs, unsorted[i])
				unsorted = slices.Delete(unsorted, i, i+1)
			}
		}
		causes = append(causes, c)
	}
	return slices.DeleteFunc(append(causes, cause{title: otherCauses, bugs: unsorted}), func(c cause) bool { return len(c.bugs) == 0 })
}

func knownIssues(causes []cause, tests map[string]string) (list string) {
	for _, c := range causes {
		list += "\n## " + strings.TrimSpace(c.title+"\n\n"+c.about) + "\n\n"
		for _, b := range c.bugs {
			list += fmt.Sprintf("- %s ([%s](../journal/bugs/%s.md), [test](../%s))\n", b.brief(), b.kind(), b.name, tests[b.name])
		}
	}
	return list
}

// isGrave tells whether a bug of the given cause loses data, gives a wrong answer or lets somebody in.
func (b bug) isGrave(c cause) bool {
	return b.harm <= wrongAnswer && (b.harm != exposure || !slices.Contains(watching, c.title))
}

// summary has a sentence for each open bug that is grave, and counts the rest.
func summary(bugs []bug, causes []cause) string {
	var lists [wrongAnswer + 1]string
	graveLimits := 0
	for _, c := range causes {
		for _, b := range c.bugs {
			switch {
			case !b.isGrave(c):
			case b.state == "limit":
				graveLimits++
			default:
				lists[b.harm] += fmt.Sprintf("- %s ([bug](journal/bugs/%s.md))\n", b.brief(), b.name)
			}
		}
	}
	text := fmt.Sprintf("\nThe [full list](docs/known-issues.md) has %d open bugs and %d *limits*, which no known design removes. "+
		"Of the limits, %d can lose data, give away access or a secret, or give a wrong answer. The open bugs that can do so are listed here.\n",
		len(inState(bugs, "open")), len(inState(bugs, "limit")), graveLimits)
	for harm, title := range []string{"Lost data", exposure: "Access and secrets", wrongAnswer: "Wrong answers"} {
		if lists[harm] != "" {
			text += "\n### " + title + "\n\n" + lists[harm]
		}
	}
	return text
}

// suspicions lists what was reported, and has been neither repeated nor explained.
func suspicions(bugs []bug) (list string) {
	for _, b := range inState(bugs, "not shown") {
		list = cmp.Or(list, "\n## Reported, and not reproduced\n\n") + fmt.Sprintf("- %s ([report](../journal/bugs/%s.md))\n", b.brief(), b.name)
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
	manual, _ := os.ReadFile(root + "docs/known-issues.md") // a failure shows below
	causes := causesIn(string(manual), bugs)
	for file, list := range map[string]string{
		"README.md":            summary(bugs, causes),
		"docs/known-issues.md": knownIssues(causes, tests) + suspicions(bugs),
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

func TestTheListsFollowTheBugs(t *testing.T) {
	bugs := []bug{
		{name: "kept", state: "open", sees: "Sizes show."},
		{name: "new", state: "limit", sees: "It loses a file. That is rare."},
		{name: "gone", state: "fixed"},
	}
	line := func(text, kind, name, test string) string {
		return "- " + text + " ([" + kind + "](../journal/bugs/" + name + ".md), [test](../" + test + "))\n"
	}
	const sizes = "\n## Sizes\n\nThey differ.\n\n"
	old := "\n## Clocks\n\nThey drift.\n\n" + line("It was late.", "bug", "gone", "a") + sizes + line("It once did more.", "limit", "kept", "a")
	want := sizes + line("Sizes show.", "bug", "kept", "b") + "\n## Other causes\n\n" + line("It loses a file.", "limit", "new", "c")
	for _, from := range []string{old, want} {
		if got := knownIssues(causesIn(from, bugs), map[string]string{"kept": "b", "new": "c"}); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestTheREADMEHasEachGraveOpenBugAndTheManualHasAll(t *testing.T) {
	for section, grave := range map[string][]string{
		"Clocks":                       {"lost data", "exposure", "wrong answer"},
		"Clocks\n\nThe cause.":         {"lost data", "exposure", "wrong answer"},
		watching[0] + "\n\nThe cause.": {"lost data", "wrong answer"},
	} {
		for harm, name := range harms {
			for _, state := range []string{"open", "limit", "not shown"} {
				bugs := []bug{{name: "one", state: state, sees: "The sentence.", harm: harm}}
				causes := causesIn("\n## "+section+"\n\n- ([bug](../journal/bugs/one.md))\n", bugs)
				readme, manual := summary(bugs, causes), knownIssues(causes, nil)+suspicions(bugs)
				isGrave := slices.Contains(grave, name)
				if strings.Contains(readme, "The sentence.") != (isGrave && state == "open") ||
					strings.Contains(readme, "Of the limits, 1 can") != (isGrave && state == "limit") ||
					strings.Count(manual, "The sentence.") != 1 {
					t.Errorf("%s, %s, under %q: the README has %q and the manual %q", state, name, section, readme, manual)
				}
			}
		}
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
