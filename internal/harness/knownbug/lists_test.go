package knownbug

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var update = flag.Bool("update", false, "write the lists of bugs in README.md and journal/README.md from the files in journal/bugs")

// harms are in the order of the lists, each with its heading in the README.
var harms = [][2]string{
	{"lost data", "Can lose data"}, {"exposure", "Can give somebody away, or let somebody in"}, {"wrong answer", "Can give a wrong answer"},
	{"crash or hang", "Can crash, hang or stall a router"}, {"availability", "Can keep a site or a reader waiting"}, {"checks", "Gaps in the checks"},
}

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
		harm := slices.IndexFunc(harms, func(h [2]string) bool { return m != nil && h[0] == m[4] })
		if harm < 0 || m[1]+".md" != path.Base(file) {
			err = errors.Join(err, fmt.Errorf("%s does not open with its name, its state, rank and harm, and what a member sees", file))
			continue
		}
		bugs = append(bugs, bug{m[1], m[2], m[3], strings.Join(strings.Fields(link.ReplaceAllString(m[5], "$1")), " "), harm})
	}
	slices.SortStableFunc(bugs, func(a, b bug) int { return cmp.Or(cmp.Compare(a.harm, b.harm), cmp.Compare(a.rank, b.rank)) })
	return bugs, err
}

// checkMarks wants a test that is expected to fail for every open bug and every limit, and for no other.
func checkMarks(project fs.FS, bugs []bug) error {
	marked := map[string]bool{}
	err := fs.WalkDir(project, ".", func(file string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && (file == "out" || file == ".git" || file == "internal/harness/knownbug") {
			return fs.SkipDir
		}
		if err == nil && strings.HasSuffix(file, "_test.go") {
			text, _ := fs.ReadFile(project, file)
			for _, m := range marker.FindAllSubmatch(text, -1) {
				marked[string(m[1])] = true
			}
		}
		return nil // other tests make and remove files meanwhile
	})
	for _, b := range bugs {
		if marked[b.name] != (b.state == "open" || b.state == "limit") {
			err = errors.Join(err, fmt.Errorf("%s is %s, and has a test that is expected to fail: %v", b.name, b.state, marked[b.name]))
		}
		delete(marked, b.name)
	}
	for name := range marked {
		err = errors.Join(err, fmt.Errorf("%s has no file in journal/bugs", name))
	}
	return err
}

// knownIssues lists the open bugs by their harm, and then the limits, which no design can remove.
func knownIssues(bugs []bug) (list string) {
	last, limits := -1, ""
	for _, b := range bugs {
		line := fmt.Sprintf("- %s ([%s](journal/bugs/%[2]s.md))\n", b.sees, b.name)
		if b.state == "limit" {
			limits += line
		}
		if b.state != "open" {
			continue
		}
		if b.harm != last {
			list, last = list+"\n### "+harms[b.harm][1]+"\n\n", b.harm
		}
		list += line
	}
	if limits != "" {
		list += "\n### Limits that no design removes\n\n" + limits
	}
	return list
}

func index(bugs []bug) string {
	list := "\n| Bug | Harm | Rank | State |\n| --- | --- | --- | --- |\n"
	for _, b := range bugs {
		list += fmt.Sprintf("| [%s](bugs/%[1]s.md) | %s | %s | %s |\n", b.name, harms[b.harm][0], b.rank, b.state)
	}
	return list
}

var listed = regexp.MustCompile(`(?s)(<!-- From journal/bugs[^\n]*\n).*(\n<!-- End of the list\. -->)`)

func TestEveryBugIsListedAndEveryOpenOneHasATest(t *testing.T) {
	const root = "../../../"
	bugs, err := readBugs(os.DirFS(root))
	if err = errors.Join(err, checkMarks(os.DirFS(root), bugs)); err != nil || len(bugs) == 0 {
		t.Errorf("of %d bugs: %v", len(bugs), err)
	}
	for file, list := range map[string]string{"README.md": knownIssues(bugs), "journal/README.md": index(bugs)} {
		text, err := os.ReadFile(root + file)
		at := listed.FindSubmatchIndex(text)
		switch {
		case at == nil:
			t.Fatalf("%s has no list of bugs: %v", file, err)
		case *update:
			if err := os.WriteFile(root+file, slices.Concat(text[:at[3]], []byte(list), text[at[4]:]), 0o600); err != nil {
				t.Fatal(err)
			}
		case string(text[at[3]:at[4]]) != list:
			t.Errorf("the list in %s is out of date: run this test with -update", file)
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
		bugs, err := readBugs(project)
		if err = errors.Join(err, checkMarks(project, bugs)); (err == nil) != (name == "") {
			t.Errorf("%q gives %v", name, err)
		}
	}
}
