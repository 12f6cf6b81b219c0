package docs

import (
	"regexp"
	"strings"
	"testing"
)

// bugLists are not counted, since they must have every open bug however many there are.
var bugLists = regexp.MustCompile(`(?s)<!-- From journal/bugs.*<!-- End of the list\. -->`)

func TestTheREADMEAndTheManualStayShort(t *testing.T) {
	for _, text := range []struct {
		name  string
		pages []string
		limit int
	}{
		{"the README", []string{"../README.md"}, 800},
		{"the manual", pagesIn(t, "."), 28_000},
	} {
		words := 0
		for _, page := range text.pages {
			words += len(strings.Fields(bugLists.ReplaceAllString(read(t, page), "")))
		}
		if words >= text.limit {
			t.Errorf("%s has %d words, and must have under %d", text.name, words, text.limit)
		}
	}
}
