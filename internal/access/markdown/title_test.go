package markdown

import "testing"

func TestATextIsTitledByItsFirstHeadingOrItsFrontMatter(t *testing.T) {
	for text, want := range map[string]string{
		"# The *Harbour* Review {#top}\r\n": "The Harbour Review", "\uFEFF<!-- hidden -->\n\nSalt &amp; \\*Water\n===\n": "Salt & *Water",
		"---\ntitle: \"Tides: a theory\"\n---\n## One\n": "Tides: a theory", "---\ntitle: Draft\n---\n# Final\n": "Final",
		"---\ntitle: 'The keeper''s log'\n---\n": "The keeper's log", "---\ntitle: \"The \\\"Salt\\\" Road\"\n---\n": `The "Salt" Road`,
		"---\ntitle: Fog # a better one?\n---\n": "Fog", "---\ntitle: A year at the\n  light\n---\n": "A year at the light", "---\ntitle: >-\n  Salt\n  water\n---\n": "Salt water",
		"---\ntitle: 007\n---\n": "007", "---\ntitle: Tides: a theory\n---\n": "Tides: a theory", "---\ntitle: [Draft]\n---\n": "[Draft]", "---\ntitle: ~\n---\n## One": "One",
		"---\nnote: |\n  a\n\"title\": Caf\u00e9\n---\n": "Café", "---\n{\"title\": \"Fog\"}\n---\n": "Fog",
		"+++\ntitle = \"Caf\\u00e9\" # x\n+++\n": "Café", "+++\n[menu]\ntitle = 'Other'\n+++\n": "", "+++\ntitle = '''\nSalt\nwater'''\n+++\n": "Salt water",
		"Words\n\n# Later\n": "", "    # code\n": "", "": "", "# A <!-- secret --> b": "A b",
	} {
		if got := Title([]byte(text)); got != want {
			t.Errorf("%q has the title %q", text, got)
		}
	}
}
