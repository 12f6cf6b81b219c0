package homepage

import (
	"cmp"
	"fmt"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"

	"lanternwick.org/wick/internal/member/home"
)

// A message may name a file, a folder or a person, and such a name may read like a technical phrase or the end of a sentence.
// So each name that is in quotes, or that the member's state, form or command has, is out of the message while that is reworded.

var (
	inQuotes = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`"(?:[^"\\\n]|\\.)*"`) })
	// partOfCommand also matches what lies between two arguments that have quotes of their own, as on Windows.
	partOfCommand = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^"(?: |(?:sudo )?(?:wick|chmod) )`) })
)

// shields returns what puts a mark in the place of each name in a text, and what puts the names back.
// A single word needs none: no rewording takes one by itself, and the same word in wick's own phrase must stay in reach.
func shields(text string, names []string) (hide, show *strings.Replacer) {
	var spellings, hiding, showing []string
	for _, name := range names {
		if strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }) {
			spellings = append(spellings, name)
		}
	}
	for _, quoted := range inQuotes().FindAllString(text, -1) {
		if !partOfCommand().MatchString(quoted) {
			spellings = append(spellings, quoted)
		}
	}
	slices.SortFunc(spellings, func(a, b string) int { return cmp.Or(len(b)-len(a), strings.Compare(a, b)) })
	for i, name := range slices.Compact(spellings) {
		if mark := fmt.Sprintf("\x00%d\x00", i); strings.ContainsFunc(name, unicode.IsLetter) && strings.Contains(text, name) {
			hiding, showing = append(hiding, name, mark), append(showing, mark, name)
		}
	}
	return strings.NewReplacer(hiding...), strings.NewReplacer(showing...)
}

// namesOf returns the member's names for sites, folders and people.
func namesOf(s *home.State) (names []string) {
	if s == nil {
		return nil
	}
	for _, b := range s.Blocks {
		names = append(names, b.Name)
		for _, service := range b.AllServices() {
			names = append(names, service.Source())
		}
		for _, reader := range b.Links.Readers {
			names = append(names, reader.Name)
		}
		for _, holder := range b.Holders {
			names = append(names, holder.Name)
		}
	}
	for _, f := range s.Follows {
		names = append(names, f.Name, string(f.Folder))
	}
	for _, f := range s.Friends {
		names = append(names, f.Name)
	}
	return names
}

// namesTyped returns those that a button's form has.
func namesTyped(form url.Values) []string {
	return slices.Concat(form["path"], form["in"], form["site"], form["name"], form["reader"], form["router"], form["as"], []string{filepath.Base(form.Get("path"))})
}

// Plain words a message of the router's for the page. It may have further names that only the caller knows.
func (v *view) Plain(text string, names ...string) string {
	return sentence(text, append(names, namesOf(v.Report.State)...)...)
}
