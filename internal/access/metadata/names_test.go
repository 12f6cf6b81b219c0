package metadata

import "testing"

func TestANameInTheMiddleOfACommentIsFound(t *testing.T) {
	for _, c := range []struct {
		name, content string
		held          bool
	}{
		{"a.html", "<p>Lamps<!-- this is what Ada Example saw -->", true},
		{"a.html", "<p>Lamps<!-- from Jo van Real, who was there -->", true},
		{"a.txt", "Lamps %% written by Ada Example %%", true},
		{"a.tex", "% Author: Ada Example\nLamps", true},
		{"a.tex", "Lamps % this is what Ada Example saw\n", true},
		{"a.html", "<p>Lamps<!-- the Main Navigation goes here -->", false},
		{"a.txt", "This is what Ada Example saw.", false},
		{"a.tex", "A 5\\% share is what Ada Example got. % check the sum\n", false},
	} {
		if got := find(c.name, c.content); (got != Traces{}) != c.held {
			t.Errorf("%s with %q has %q", c.name, c.content, got)
		}
	}
}
