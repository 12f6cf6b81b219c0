package main

import (
	"regexp"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/phrase"
)

// typist answers each prompt for a phrase with the next of its ways to type the words that were shown.
type typist struct {
	screen strings.Builder
	ways   []func([]string) string
	lines  chan string
}

func (t *typist) words() []string {
	return collect(regexp.MustCompile(`\d+\. ([a-z]+)`).FindAllStringSubmatch(t.screen.String(), -1), func(m []string) string { return m[1] })
}

func (t *typist) Write(p []byte) (int, error) {
	if strings.HasPrefix(string(p), "Type ") {
		t.lines <- t.ways[0](t.words())
		t.ways = t.ways[1:]
	}
	return t.screen.Write(p)
}

func removeKeys(path string, ways ...func([]string) string) (shown string, _ error) {
	member := &typist{ways: ways, lines: make(chan string, 1)}
	cmd := keysRemoveCommand(&app{out: member, progress: member, path: path, typed: member.lines})
	cmd.SetArgs([]string{})
	cmd.SilenceErrors, cmd.SilenceUsage = true, true
	err := cmd.Execute()
	return strings.Join(member.words(), " "), err
}

func TestWordsOnPaperOutlastEveryMistake(t *testing.T) {
	dir, err := home.Create(t.TempDir(), home.DefaultConfig())
	if err != nil {
		t.Fatal(err)
	}
	right := func(words []string) string { return strings.Join(words, " ") }
	misspelt := func(words []string) string { return "zzzz " + right(words[1:]) }
	twice := func(words []string) string { return right(words) + " " + words[0] }
	another := func([]string) string { return right(phrase.Seed{1}.Words()) }
	giveUp := func([]string) string { return "" }

	first, err := removeKeys(dir.Path(""), misspelt, twice, giveUp)
	if err == nil || !strings.Contains(err.Error(), "same words") {
		t.Fatalf("giving up ended with %v", err)
	}
	if again, err := removeKeys(dir.Path(""), another, misspelt, right); err != nil || again != first || first == "" {
		t.Fatalf("after %q it showed %q, %v", first, again, err)
	}
	if ring, err := dir.Keyring(); err != nil || !ring.Removed || len(ring.Seeds) > 0 {
		t.Errorf("the router still has %+v, %v", ring, err)
	}
}
