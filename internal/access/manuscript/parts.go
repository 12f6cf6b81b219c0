package manuscript

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// tellingPart is the length from which a part of a name also counts within other words. A shorter one lies within too many.
const tellingPart = 5

// nameParts are the single words of authors' names.
type nameParts struct {
	exact  keySet[string]
	spaced []namePart
}

// A namePart has a stem, which is its key without the ending that a language may change.
type namePart struct{ name, key, stem string }

func (ps *nameParts) add(name string, known map[string]string) {
	words := strings.FieldsFunc(name, func(r rune) bool { return !unicode.In(r, unicode.L, unicode.M) })
	for _, word := range words {
		first, _ := utf8.DecodeRuneInString(word)
		signs, key := []rune(word), keyed(word, known).key()
		isParticle := len(signs) <= 3 && unicode.IsLower(first) && name != strings.ToLower(name) // as in de Vries
		switch {
		case isUnspaced(first):
			for _, part := range append(unspacedParts(signs, len(words) == 1), word) {
				ps.exact.add(keyed(part, known).key(), name)
				ps.exact.add(latin(part), name)
			}
		case len(signs) > 1 && !isParticle:
			ps.exact.add(key, name)
			ps.spaced = append(ps.spaced, namePart{name, key, strings.TrimRight(strings.TrimSuffix(key, "s"), "aeiou")})
		}
	}
}

// unspacedParts guesses at the surname and the given name within a whole name. A surname has one to three signs, and comes first.
func unspacedParts(signs []rune, isWhole bool) (parts []string) {
	if !isWhole || !unicode.In(signs[0], unicode.Han, unicode.Hangul) {
		return nil
	}
	for cut := 1; cut <= 3 && cut < len(signs); cut++ {
		if cut > 1 || len(signs) <= 3 {
			parts = append(parts, string(signs[:cut]))
		}
		if len(signs)-cut > 1 {
			parts = append(parts, string(signs[cut:]))
		}
	}
	return parts
}

// in returns the places of the parts in a text, in order.
func (ps *nameParts) in(t keyedText) (places []place) {
	for i := 0; i < len(t.tokens); i++ {
		name, last := ps.within(t.word(i), t.keys[i]), i
		for key, j := t.keys[i], i; ps.exact.beginnings[key]; key += t.keys[j] {
			if found := ps.exact.values[key]; found != "" {
				name, last = found, j
			}
			if j++; j == len(t.tokens) || j > i+mostTokens || t.gap(j) != "" {
				break
			}
		}
		if name != "" {
			places, i = append(places, place{t.tokens[i].from, t.tokens[last].to, name}), last
		}
	}
	return places
}

// within returns the name of which a word has a part among other letters, or "".
// A property may also hold an account's name, which ends in the surname.
func (ps *nameParts) within(word, key string) string {
	first, _ := utf8.DecodeRuneInString(word)
	if isUnspaced(first) {
		return ""
	}
	// Short names take endings in other scripts, and those without capitals also put words before them.
	const shortestStem, longestAffix = 3, 3
	inflects, isCaseless := !unicode.Is(unicode.Latin, first), unicode.Is(unicode.Lo, first)
	for _, p := range ps.spaced {
		isClose := inflects && len(p.stem) >= shortestStem && len(key) <= len(p.stem)+longestAffix
		switch {
		case len(p.stem) >= tellingPart && strings.Contains(key, p.stem),
			len(p.key) >= tellingPart && strings.Contains(key, p.key),
			len(key) >= tellingPart && strings.HasSuffix(p.key, key),
			isClose && (strings.HasPrefix(key, p.stem) || isCaseless && strings.Contains(key, p.stem)):
			return p.name
		}
	}
	return ""
}
