package manuscript

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"lanternwick.org/wick/internal/member/naming"
)

const (
	// inPlaceOfName shows readers that something has gone.
	inPlaceOfName = "[name removed]"
	// mostNames are looked for, each of at most mostNameWords words.
	mostNames, mostNameWords = 32, 8
	// mostEchoes are pointed out.
	mostEchoes = 50
)

// A striker takes the names that a document's properties give out of its text, where a writer may also have typed hers.
type striker struct {
	names          []writtenName
	parts          nameParts
	struck, echoes map[string]bool
}

type writtenName struct {
	name, word string // its last word, in lower case, without which the pattern need not be tried
	pattern    *regexp.Regexp
}

func wordsIn(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return !inWord(r) })
}

func inWord(r rune) bool { return unicode.In(r, unicode.L, unicode.M, unicode.N) }

func newStriker(authors, penNames []string) *striker {
	s := &striker{struck: map[string]bool{}, echoes: map[string]bool{}}
	for _, name := range authors {
		name = strings.TrimSpace(norm.NFC.String(name))
		words := wordsIn(name)
		known := slices.ContainsFunc(s.names, func(n writtenName) bool { return n.name == name })
		if known || utf8.RuneCountInString(name) < 2 || len(name) > 200 || len(words) == 0 || len(words) > mostNameWords || len(s.names) == mostNames || naming.Among(penNames, name) {
			continue
		}
		const gap, initials = `[^\pL\pM\pN]{0,3}`, `(?:[ .]{1,3}\pL){1,2}[ .]{1,3}`
		first, last := words[0], words[len(words)-1]
		pattern := first // a name of one word may be an ordinary one, such as "user", so its case counts
		if len(words) > 1 {
			others := strings.Join(words[:len(words)-1], gap)
			pattern = "(?i)" + strings.Join([]string{others + gap + last, last + gap + others, first + gap + last, first + initials + last}, "|")
		}
		s.names = append(s.names, writtenName{name, strings.ToLower(last), regexp.MustCompile(pattern)})
		s.parts.add(name)
	}
	return s
}

// isApart reports whether a match is no part of a longer word, in a script that has spaces between words.
func isApart(text string, from, to int) bool {
	before, _ := utf8.DecodeLastRuneInString(text[:from])
	after, _ := utf8.DecodeRuneInString(text[to:])
	cased := func(r rune) bool { return unicode.In(r, unicode.Lu, unicode.Ll) }
	return !cased(before) && !cased(after)
}

// find returns the places of the names in a text, in order.
func (s *striker) find(text string) (places [][]int) {
	lower := strings.ToLower(text)
	for _, n := range s.names {
		if !strings.Contains(lower, n.word) {
			continue
		}
		for _, at := range n.pattern.FindAllStringIndex(text, -1) {
			if len(wordsIn(n.name)) > 1 && strings.ContainsFunc(text[at[0]:at[1]], unicode.IsUpper) || isApart(text, at[0], at[1]) {
				places, s.struck[n.name] = append(places, at), true
			}
		}
	}
	slices.SortFunc(places, func(a, b []int) int { return cmp.Or(a[0]-b[0], b[1]-a[1]) })
	return places
}

// shapeless drops what could lie unseen within a name.
var shapeless = strings.NewReplacer("\u00ad", "", "\u200b", "", "\u2060", "", "\ufeff", "")

// strike reads a paragraph as one text, since a word processor may have cut a name into several spans. It also returns the text that is left.
func (s *striker) strike(spans []span, instead string) ([]span, string) {
	var whole strings.Builder
	spans = slices.Clone(spans)
	for i := range spans {
		spans[i].text = norm.NFC.String(shapeless.Replace(spans[i].text))
		whole.WriteString(spans[i].text)
	}
	places, at, struckTo := s.find(whole.String()), 0, 0
	whole.Reset()
	for i := range spans {
		var kept []byte
		for _, c := range []byte(spans[i].text) {
			for ; len(places) > 0 && places[0][0] == at; places = places[1:] {
				if at >= struckTo {
					kept = append(kept, instead...)
				}
				struckTo = max(struckTo, places[0][1])
			}
			if at++; at > struckTo {
				kept = append(kept, c)
			}
		}
		spans[i].text = string(kept)
		whole.Write(kept)
	}
	return spans, whole.String()
}

// fromText notes the parts of names that it leaves, since a word of the text may be an ordinary one.
func (s *striker) fromText(spans []span) []span {
	spans, rest := s.strike(spans, inPlaceOfName)
	for _, word := range letters.FindAllString(strings.ReplaceAll(rest, inPlaceOfName, " "), -1) {
		if len(s.echoes) < mostEchoes && s.parts.nameIn(word) != "" {
			s.echoes[word] = true
		}
	}
	return spans
}

// fromFileName takes out the parts of names too, since manuscripts are often called Surname_Title. It never returns the name of a hidden file.
func (s *striker) fromFileName(stem string) string {
	drop := func(word string) string {
		name := s.parts.nameIn(word)
		if name == "" {
			return word
		}
		s.struck[name] = true
		return ""
	}
	_, rest := s.strike([]span{{text: stem}}, "")
	rest = letters.ReplaceAllStringFunc(capitalised.ReplaceAllStringFunc(rest, drop), drop)
	return cmp.Or(strings.Trim(strings.TrimSuffix(rest, " by "), " -–—_.,"), "page")
}

// lacks reports whether a folder's name has no part of an author's.
func (s *striker) lacks(folder string) bool {
	words := slices.Concat(capitalised.FindAllString(folder, -1), letters.FindAllString(folder, -1))
	return !slices.ContainsFunc(words, func(word string) bool { return s.parts.nameIn(word) != "" })
}
