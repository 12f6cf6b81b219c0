package filelist

import (
	"bytes"
	"path"
	"slices"
	"strings"
	"testing"
)

var sample = []Entry{{"a b\n%2F\xff?#+.txt", 3, Sum{1}}, {"d.txt", 0, Sum{2}}, {"d/", 0, Sum{}}, {"d/é", 5 << 30, Sum{}}}

func TestAListIsReadAsWrittenAndOnlyWhole(t *testing.T) {
	list := Append(nil, sample)
	if got, err := Read(bytes.NewReader(list)); err != nil || !slices.Equal(got, sample) {
		t.Errorf("got %v, %v", got, err)
	}
	for end := range len(list) - 1 {
		if _, err := Read(bytes.NewReader(list[:end])); err == nil {
			t.Errorf("%q passes for a list", list[:end])
		}
	}
}

var refused = []string{
	"- 1 ../x", "- 1 /etc/x", "- 1 %2E%2E/x", "- 0 a/\n- 1 a%2F..%2F..%2Fx", "- 0 .git/", "- 1 .wick-mirror", "- 1 a%00", "- 1 a%", "- 1 ", "- 0 /",
	"- 1 a//b", "- 1 a/b", "- 1 a\n- 1 a", "- 1 b\n- 1 a", "- 1 a\n- 0 a/", "- 1 a\n- 1 a/b",
	"- -1 a", "- 99999999999999999 a", "00 1 a", "- 1 " + strings.Repeat("x", MaxName+1), "- 1 " + strings.Repeat("x", 1<<20),
}

func TestWhatNoFolderPublishesIsRefused(t *testing.T) {
	for _, lines := range refused {
		if got, err := Read(strings.NewReader(heading + "\n" + lines + "\nend\n")); err == nil {
			t.Errorf("%.50q is read as %.50v", lines, got)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(string(Append(nil, sample)))
	for _, lines := range refused[:len(refused)-2] {
		f.Add(heading + "\n" + lines + "\nend\n")
	}
	f.Fuzz(func(t *testing.T, text string) {
		entries, _ := Read(strings.NewReader(text))
		for _, e := range entries {
			if name := "/" + strings.TrimSuffix(e.Name, "/"); path.Clean(name) != name || strings.Contains(name, "/.") || e.Size < 0 {
				t.Fatalf("%q has %v", text, e)
			}
		}
		if again, err := Read(bytes.NewReader(Append(nil, entries))); err != nil || !slices.Equal(again, entries) {
			t.Fatalf("%v comes back as %v, %v", entries, again, err)
		}
	})
}
