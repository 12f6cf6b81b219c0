package docs

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// bugLists are not counted, since they must have every open bug however many there are.
var bugLists = regexp.MustCompile(`(?s)<!-- From journal/bugs.*<!-- End of the list\. -->`)

// references are the pages that are looked things up in, as those of the protocol are. A member reads any other whole.
var references = []string{
	"architecture.md", "audit.md", "contributing.md", "lab.md", "performance.md", "promises.md", "stored-formats.md", "terms.md",
	"threat-model.md", "timers.md",
}

func TestTheREADMEAndEachMembersPageStayShort(t *testing.T) {
	limits := map[string]int{"../README.md": 800}
	for _, page := range pagesIn(t, ".") {
		if filepath.Dir(page) == "." && !slices.Contains(references, page) {
			limits[page] = 900
		}
	}
	if limits["quick-start.md"] == 0 {
		t.Fatalf("the quick start is not among %v", limits)
	}
	for page, limit := range limits {
		if words := len(strings.Fields(bugLists.ReplaceAllString(read(t, page), ""))); words >= limit {
			t.Errorf("%s has %d words, and must have under %d", page, words, limit)
		}
	}
}
