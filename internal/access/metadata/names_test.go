package metadata

import "testing"

func TestANameInTheMiddleOfACommentIsFound(t *testing.T) {
	for _, c := range []struct {
		name, content string
		held          bool
	}{
		{"a.html", "<p>Lamps<!-- this is what Ada Example saw -->", true},
		{"a.html", "<p>Lamps<!-- from Jo van Real, who was there -->", true},
		{"a.html", "<p>Lamps<!-- the Main Navigation goes here -->", false},
		{"a.tex", "% Preamble\nLamps", false},
		{"a.txt", "Spring\nrain\n%%\nAutumn\nleaves fall\n%%\nWinter\n", false},
	} {
		if got := find(c.name, c.content); (got != Traces{}) != c.held {
			t.Errorf("%s with %q has %q", c.name, c.content, got)
		}
	}
}
