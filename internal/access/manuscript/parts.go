package manuscript

import (
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

const (
	// A part of a name has at least shortestPart letters. With fewer than tellingPart it lies within too many other words to count there.
	shortestPart, tellingPart = 3, 5
)

var (
	letters     = regexp.MustCompile(`[\pL\pM]+`)
	capitalised = regexp.MustCompile(`\p{Lu}[\p{Ll}\pM]+`)
)

// nameParts are the single words of authors' names. They are known in any case and without their accents, as addresses and files' names have them.
type nameParts []namePart

type namePart struct {
	name, folded string
	telling      bool
}

func fold(word string) (folded string, length int) {
	folded = strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Mn, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKD.String(word))
	return folded, utf8.RuneCountInString(word)
}

func (ps *nameParts) add(name string) {
	for _, word := range letters.FindAllString(name, mostNameWords) {
		if folded, length := fold(word); length >= shortestPart && folded != "" {
			*ps = append(*ps, namePart{name, folded, length >= tellingPart})
		}
	}
}

// nameIn returns the name of which a word shows a part, or "". A property may hold an account's name, which ends in the surname.
func (ps nameParts) nameIn(word string) string {
	folded, length := fold(word)
	for _, p := range ps {
		if folded == p.folded || p.telling && strings.Contains(folded, p.folded) || length >= tellingPart && strings.HasSuffix(p.folded, folded) {
			return p.name
		}
	}
	return ""
}
