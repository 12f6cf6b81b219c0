package people

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/gosimple/unidecode"
	"golang.org/x/text/unicode/norm"
)

// A token is a word of a spaced script, a part of one that begins with a capital, or one sign of an unspaced script.
type token struct {
	from, to int
	unspaced bool
}

// unspacedScripts have no spaces between words, or join particles to names.
var unspacedScripts = []*unicode.RangeTable{unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar, unicode.Tibetan}

func isUnspaced(r rune) bool {
	return r >= 0xe00 && (unicode.In(r, unspacedScripts...) || r == 'ー')
}

func tokensOf(text string) (tokens []token) {
	var before rune
	for at, r := range text {
		end, last := at+utf8.RuneLen(r), len(tokens)-1
		touches := last >= 0 && tokens[last].to == at
		switch next, _ := utf8.DecodeRuneInString(text[min(end, len(text)):]); {
		case unicode.IsMark(r) && touches:
			tokens[last].to = end
			continue
		case !unicode.IsLetter(r):
		case !touches, tokens[last].unspaced, isUnspaced(r), unicode.IsUpper(r) && (unicode.IsLower(before) || unicode.IsLower(next)):
			tokens = append(tokens, token{at, end, isUnspaced(r)})
		default:
			tokens[last].to = end
		}
		before = r
	}
	return tokens
}

// withoutPoints lowers a letter, and drops the vowel points of Hebrew and Arabic, which most writers leave out.
func withoutPoints(r rune) rune {
	if r >= 0x591 && r <= 0x6ed && unicode.Is(unicode.Mn, r) {
		return -1
	}
	return unicode.ToLower(r)
}

// latin spells a text in the small letters of ASCII, with nothing else.
func latin(text string) string {
	spelt := make([]byte, 0, len(text))
	take := func(ascii string) {
		for i := range len(ascii) {
			if c := ascii[i] | 0x20; c >= 'a' && c <= 'z' {
				spelt = append(spelt, c)
			}
		}
	}
	for text != "" { // only the runs beyond ASCII need the tables
		isASCII := text[0] < utf8.RuneSelf
		end := 1
		for end < len(text) && (text[end] < utf8.RuneSelf) == isASCII {
			end++
		}
		if isASCII {
			take(text[:end])
		} else {
			take(unidecode.Unidecode(strings.Map(withoutPoints, norm.NFKC.String(text[:end]))))
		}
		text = text[end:]
	}
	return string(spelt)
}

// keyOf is the same for the usual ways to type a word: in any case, with or without its marks, and in Latin letters.
// Chinese characters stay as they are, since many have the same sound, and so does whatever has no Latin form.
func keyOf(word string) string {
	first, _ := utf8.DecodeRuneInString(word)
	if spelt := latin(word); spelt != "" && !unicode.Is(unicode.Han, first) {
		return loosen(spelt)
	}
	return strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Variation_Selector, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKC.String(word))
}

// loosen drops what people spell either way: ü is u or ue, å is a or aa, đ is d or dj, and й is i, j or y.
func loosen(spelt string) string {
	out := make([]byte, 0, len(spelt))
	for _, c := range []byte(spelt) {
		var last byte
		if len(out) > 0 {
			last = out[len(out)-1]
		}
		switch {
		case c == 'e' && (last == 'a' || last == 'o' || last == 'u'), c == 'a' && last == 'a', c == 'j' && last == 'd':
		case c == 'i', c == 'j', c == 'y':
			if last != 'i' {
				out = append(out, 'i')
			}
		case c == 'w':
			out = append(out, 'v')
		default:
			out = append(out, c)
		}
	}
	return string(out)
}

// A keyedText is one that is ready to be searched for names.
type keyedText struct {
	text   string
	tokens []token
	keys   []string
}

// keyed remembers each token's key in known, since most words recur.
func keyed(text string, known map[string]string) keyedText {
	t := keyedText{text: text, tokens: tokensOf(text)}
	for i := range t.tokens {
		key, ok := known[t.word(i)]
		if !ok {
			key = keyOf(t.word(i))
			known[strings.Clone(t.word(i))] = key
		}
		t.keys = append(t.keys, key)
	}
	return t
}

func (t keyedText) word(i int) string { return t.text[t.tokens[i].from:t.tokens[i].to] }

// gap returns what stands between a token and the one before it.
func (t keyedText) gap(i int) string { return t.text[t.tokens[i-1].to:t.tokens[i].from] }

func (t keyedText) key() string { return strings.Join(t.keys, "") }

// A keySet has keys, each with what it stands for, and knows all their beginnings.
type keySet[T any] struct {
	values     map[string]T
	beginnings map[string]bool
}

func newKeySet[T any]() keySet[T] { return keySet[T]{map[string]T{}, map[string]bool{}} }

// add takes the keys of some tokens in a row, which may also be typed as one word.
func (s keySet[T]) add(joined string, value T) {
	for _, key := range []string{joined, loosen(joined)} {
		if _, taken := s.values[key]; !taken && key != "" {
			s.values[key] = value
		}
		for end := range len(key) {
			s.beginnings[key[:end+1]] = true
		}
	}
}
