package people

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// tellingPart is the length from which a part of a name also counts within other words. A shorter one lies within too many.
const tellingPart = 5

// nameParts are the single words of authors' names.
type nameParts struct {
	exact keySet[string]
	// sounds are the Latin forms of names, by which one is known in the other forms of its Chinese characters, such as 張 for 张.
	sounds keySet[string]
	spaced []namePart
}

// A namePart has a stem, which is its key without the ending that a language may change.
type namePart struct{ name, key, stem string }

func stemOf(key string) string { return strings.TrimRight(strings.TrimSuffix(key, "s"), "aeiou") }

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
				ps.sounds.add(loosen(latin(part)), name)
			}
		case len(signs) > 1 && !isParticle:
			ps.exact.add(key, name)
			ps.spaced = append(ps.spaced, namePart{name, key, stemOf(key)})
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
func (ps *nameParts) in(t keyedText) (places []Place) {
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
		if sounded, end := ps.sounded(t, i); sounded != "" && end > last {
			name, last = sounded, end
		}
		if name != "" {
			places, i = append(places, Place{t.tokens[i].from, t.tokens[last].to, name}), last
		}
	}
	return places
}

// sounded returns the name that two or more Chinese characters from some token on sound like, and the last of them.
func (ps *nameParts) sounded(t keyedText, first int) (name string, last int) {
	spelt := ""
	for i := first; i < len(t.tokens) && t.tokens[i].unspaced && (i == first || strings.TrimSpace(t.gap(i)) == ""); i++ {
		sign, _ := utf8.DecodeRuneInString(t.word(i))
		if spelt += latin(t.word(i)); !unicode.Is(unicode.Han, sign) || !ps.sounds.beginnings[loosen(spelt)] || i > first+mostTokens {
			break
		} else if found := ps.sounds.values[loosen(spelt)]; found != "" && i > first {
			name, last = found, i
		}
	}
	return name, last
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
			len(p.stem) >= shortestStem && unicode.IsUpper(first) && stemOf(key) == p.stem,
			isClose && (strings.HasPrefix(key, p.stem) || isCaseless && strings.Contains(key, p.stem)):
			return p.name
		}
	}
	return ""
}
