package news

import (
	"net/url"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// A Query is words that must all occur, whatever their case and accents.
type Query []string

// ParseQuery reads what the member has typed.
func ParseQuery(typed string) Query {
	return strings.FieldsFunc(fold(typed), func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) })
}

// Matches reports whether a text has all the words.
func (q Query) Matches(text string) bool {
	text = fold(text)
	return len(q) > 0 && !slices.ContainsFunc(q, func(word string) bool { return !strings.Contains(text, word) })
}

// Search returns the entries whose titles and paths match.
func (s Site) Search(q Query) []Entry {
	return slices.DeleteFunc(slices.Clone(s.Entries), func(e Entry) bool { return !q.Matches(e.Title + " " + e.Path()) })
}

// Path returns the entry's place in its site.
func (e Entry) Path() string {
	address, err := url.Parse(e.Link)
	if err != nil {
		return ""
	}
	return tidy(strings.TrimPrefix(address.Path, "/"))
}

func fold(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.In(r, unicode.Mn, unicode.Cf) {
			return -1
		}
		return unicode.ToLower(unicode.ToUpper(r))
	}, norm.NFKD.String(text))
}
