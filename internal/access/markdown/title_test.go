package markdown

import "testing"

func TestATextIsTitledByItsFirstHeadingOrItsFrontMatter(t *testing.T) {
	for text, want := range map[string]string{
		"# The *Harbour* Review {#top}\r\n": "The Harbour Review", "\uFEFF<!-- hidden -->\n\nSalt &amp; \\*Water\n===\n": "Salt & *Water",
		"---\ntitle: \"Tides: a theory\"\n---\n## One\n": "Tides: a theory", "---\ntitle: Draft\n---\n# Final\n": "Final",
		"Words\n\n# Later\n": "", "    # code\n": "", "": "", "# A <!-- secret --> b": "A b",
	} {
		if got := Title([]byte(text)); got != want {
			t.Errorf("%q has the title %q", text, got)
		}
	}
}
