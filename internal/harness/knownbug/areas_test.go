package knownbug

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// An area is one section of the journal's index of bugs. No entry states its area: see [areaOf].
type area struct {
	title    string
	packages string // the last elements of its packages' paths
	words    string // how words in its bugs' names begin
}

// areas are in the order in which their words are tried. The last one takes what is left.
var areas = []area{
	{"The lab, the audit and the tests", "audit check plan play hostile report run explain sim skips", "audit lab seed test checks"},
	{"Histories, copies and news", "history mirror news filelist", "history erasure bin mirror"},
	{"Inboxes", "inbox outbox manuscript", "inbox outbox manuscript deliver cancel"},
	{"Second routers", "holders replica edition editionstore", "follow holder outrun arbiter signpost confirm retire edition"},
	{
		"Keys, backups and old disks", "home backup sealed sealing phrase store disk upgrade",
		"backup restor phrase disk rekey key revo grant renew seiz resume recover snapshot unlist",
	},
	{"Published folders", "folder discreet metadata markdown", "folder file photo"},
	{"Browsers and the home page", "browser homepage", "browser firefox chromium nickname button"},
	{
		"Programs and the web layer", "program proxy tun visitors serve server fetch hiding takeover message along relay",
		"program upload download request answer http socks proxy forward takeover reset connection form outage",
	},
	{
		"Routes, sessions and hiding",
		"node session leg door owner reader flow route directory census claim keylist witness slotkey lock depot shelf toll study known traffic routing visits faults",
		"guard door herald reader owner crowd claim split route shelf shelves",
	},
	{"Tunnels and home networks", "tunnel rate locate erasure slowlines gateway udp carrier homenet", "tunnel friend line nat gateway host"},
	{
		"Commands and the running router", "cli act config card naming control doctor autostart release daemon engine mesh packaging",
		"command publish status doctor join invit link stop",
	},
	{title: "Others"},
}

var namedTest = regexp.MustCompile(`\b([a-z0-9]+)\.(?:Test|Fuzz|Benchmark)[A-Z]`)

// testedIn returns the packages of the tests that an entry names, beginning with those of its paragraph on tests.
func testedIn(entry string) (packages []string) {
	before, tests, _ := strings.Cut(entry, "**Test")
	for _, m := range namedTest.FindAllStringSubmatch(tests+"\n"+before, -1) {
		packages = append(packages, m[1])
	}
	return packages
}

// areaOf goes by the package of a bug's test. If it has none, or only one of whole routers, it goes by the bug's name.
func areaOf(b bug, testFile string) int {
	for _, name := range append([]string{path.Base(path.Dir(testFile))}, b.packages...) {
		if i := slices.IndexFunc(areas, func(a area) bool { return slices.Contains(strings.Fields(a.packages), name) }); i >= 0 {
			return i
		}
	}
	for i, a := range areas {
		if slices.ContainsFunc(strings.Fields(a.words), func(word string) bool { return strings.Contains("-"+b.name, "-"+word) }) {
			return i
		}
	}
	return len(areas) - 1
}

// index lists every bug under its area, with the open ones first.
func index(bugs []bug, tests map[string]string) string {
	sorted := make([][]bug, len(areas))
	for _, state := range []string{"open", "limit", "not shown", "fixed", "closed"} {
		for _, b := range inState(bugs, state) {
			i := areaOf(b, tests[b.name])
			sorted[i] = append(sorted[i], b)
		}
	}
	contents, sections := "\n", ""
	for i, a := range areas {
		if len(sorted[i]) == 0 {
			continue
		}
		contents += fmt.Sprintf("- [%s](#%s)\n", a.title, strings.NewReplacer(" ", "-", ",", "").Replace(strings.ToLower(a.title)))
		sections += "\n## " + a.title + "\n\n| Bug | State | Harm | Rank |\n| --- | --- | --- | --- |\n"
		for _, b := range sorted[i] {
			sections += fmt.Sprintf("| [%s](bugs/%[1]s.md) | %s | %s | %s |\n", b.name, b.state, harms[b.harm], b.rank)
		}
	}
	return contents + sections
}

func TestABugsAreaFollowsItsTestAndThenItsName(t *testing.T) {
	for _, c := range []struct{ name, entry, testFile, want string }{
		{"full-inbox", "**Test.** `folder.TestA`", "internal/core/tunnel/a_test.go", "Tunnels and home networks"},
		{"full-inbox", "`cli.TestA` passed. **Test.** `e2e.TestB` and `folder.TestC`", "", "Published folders"},
		{"full-inbox", "**Test.** `e2e.TestB`", "e2e/a_test.go", "Inboxes"},
		{"cabin", "", "", "Others"},
	} {
		if got := areas[areaOf(bug{name: c.name, packages: testedIn(c.entry)}, c.testFile)].title; got != c.want {
			t.Errorf("%+v is in %q", c, got)
		}
	}
}

func TestTheIndexHasEveryBugOnceWithTheOpenOnesFirst(t *testing.T) {
	bugs := []bug{{name: "d", state: "closed"}, {name: "c", state: "fixed"}, {name: "b", state: "not shown"}, {name: "a", state: "limit"}, {name: "z", state: "open"}}
	order := ""
	for _, m := range regexp.MustCompile(`\(bugs/(\w)\.md\)`).FindAllStringSubmatch(index(bugs, nil), -1) {
		order += m[1]
	}
	if order != "zabcd" {
		t.Errorf("the index has %q", order)
	}
}
