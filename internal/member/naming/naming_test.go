package naming

import (
	"strings"
	"testing"
)

func TestCleanName(t *testing.T) {
	for typed, want := range map[string]string{
		" Ada ": "ada", "Zoe\u0308": "zoë", "नमस्ते": "नमस्ते", "my-site.2": "my-site.2",
		"": "", "Ａｄａ": "ada", "Mary  O’Brien": "mary o'brien", "J. R.": "j. r.", "a\u200bb": "ab", "oʼb": "oʼb", "a\xe9": "", "-f": "", "..": "", "a,b": "", "a;b": "", "a\x1b": "", "a\u202e": "a", strings.Repeat("a", 65): "",
	} {
		if got, err := Clean("block", typed); got != want || (err == nil) != (want != "") {
			t.Errorf("%q: got %q, %v", typed, got, err)
		}
	}
}
