package docs

import (
	"strings"
	"testing"
)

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
			words += len(strings.Fields(read(t, page)))
		}
		if words >= text.limit {
			t.Errorf("%s has %d words, and must have under %d", text.name, words, text.limit)
		}
	}
}
