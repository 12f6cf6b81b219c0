// Package people finds the names of some people in a text, in the usual ways to type them.
// A name is a run of whole words, which are compared by one key. See journal/pages-that-keep-their-words.md.
package people

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

const (
	// mostNames are looked for, each of at most longestName bytes and mostTokens.
	mostNames, longestName, mostTokens = 64, 400, 32
	// tellingName is the length from which a name counts however it is divided into words. Al So must not be found in "also".
	tellingName = 8
	// mostKeys are remembered.
	mostKeys = 50_000
)

// Names are those that are looked for. They are for one goroutine at a time.
type Names struct {
	whole keySet[writtenName]
	parts nameParts
	// clues has a piece of each name that any text with that name has, once all but its letters are dropped.
	clues []string
	keys  map[string]string // of the words that have been met
}

// A writtenName is one order of a name's words.
type writtenName struct {
	name   string
	tokens int
}

// A Place is where a text has a name, or a part of one.
type Place struct {
	From, To int
	Name     string
}

var shapeless = strings.NewReplacer("\u00ad", "", "\u200b", "", "\u2060", "", "\ufeff", "")

// Plain composes a text's letters, and drops what could lie unseen within a name.
func Plain(text string) string { return norm.NFC.String(shapeless.Replace(text)) }

// Named passes over what cannot be a name.
func Named(names ...string) *Names {
	n := &Names{whole: newKeySet[writtenName](), parts: nameParts{exact: newKeySet[string](), sounds: newKeySet[string]()}, keys: map[string]string{}}
	var taken []string
	for _, name := range names {
		name = strings.TrimSpace(Plain(name))
		words := strings.FieldsFunc(name, func(r rune) bool { return !unicode.In(r, unicode.L, unicode.M, unicode.N) })
		isName := len(words) > 0 && utf8.RuneCountInString(name) > 1 && len(name) <= longestName
		if !isName || slices.Contains(taken, name) || len(taken) == mostNames {
			continue
		}
		taken = append(taken, name)
		n.parts.add(name, n.keys)
		last := len(words) - 1
		n.clues = append(n.clues, clueOf(n.keyed(words[last]).key()))
		orders := [][]string{words}
		if last > 0 {
			orders = append(orders, slices.Concat(words[last:], words[:last]), slices.Concat(words[1:], words[:1]), []string{words[0], words[last]}, []string{words[last], words[0]})
		}
		for _, order := range orders {
			written := n.keyed(strings.Join(order, " "))
			n.whole.add(written.key(), writtenName{name, len(written.tokens)})
			n.parts.sounds.add(loosen(latin(written.text)), name)
		}
	}
	return n
}

// clueOf leaves out a key's first vowels, which the word before it may absorb. A key that is not in Latin letters gives no clue.
func clueOf(key string) string {
	if latin(key) != key {
		return ""
	}
	return strings.TrimLeft(loosen(key), "aeiou")
}

// mayBeIn spares most texts the division into words.
func (n *Names) mayBeIn(text string) bool {
	spelt := loosen(latin(text))
	return slices.ContainsFunc(n.clues, func(clue string) bool { return strings.Contains(spelt, clue) })
}

func (n *Names) keyed(text string) keyedText {
	if len(n.keys) > mostKeys {
		clear(n.keys)
	}
	return keyed(text, n.keys)
}

// PartsIn returns the places of single words of the names, in order. Those may be ordinary words.
func (n *Names) PartsIn(text string) []Place { return n.parts.in(n.keyed(text)) }

// IsAmongSigns reports whether a place is a single sign within a run of an unspaced script, as 王 is in 王国.
func (p Place) IsAmongSigns(text string) bool {
	sign, size := utf8.DecodeRuneInString(text[p.From:])
	before, _ := utf8.DecodeLastRuneInString(text[:p.From])
	after, _ := utf8.DecodeRuneInString(text[p.To:])
	return p.From+size == p.To && isUnspaced(sign) && (isUnspaced(before) || isUnspaced(after))
}

// In returns the places of whole names in a text, in order.
func (n *Names) In(text string) (places []Place) {
	if !n.mayBeIn(text) {
		return nil
	}
	t := n.keyed(text)
	for i := 0; i < len(t.tokens); i++ {
		if last, name := n.longest(t, i, i, 0, t.keys[i]); name != "" {
			places, i = append(places, Place{t.tokens[i].from, t.tokens[last].to, name}), last
		}
	}
	return places
}

// longest returns the longest name that begins with the tokens from first to last, which have a key, and the token that ends it.
// Up to two initials in the middle are passed over.
func (n *Names) longest(t keyedText, first, last, passed int, key string) (end int, name string) {
	if !n.whole.beginnings[key] || last-first > mostTokens {
		return 0, ""
	}
	for next := last + 1; next < len(t.tokens) && passed+next-last <= 3 && t.joins(next); next++ {
		if end, name = n.longest(t, first, next, passed+next-last-1, key+t.keys[next]); name != "" {
			return end, name
		} else if !isInitial(t.word(next)) {
			break
		}
	}
	written, found := n.whole.values[key]
	switch typed := t.text[t.tokens[first].from:t.tokens[last].to]; {
	case !found:
	case written.tokens == 1: // it may be an ordinary word, such as "user", so only its own spelling counts
		if typed == written.name {
			return last, written.name
		}
	case len(key) >= tellingName, last-first-passed+1 == written.tokens:
		return last, written.name
	}
	return 0, ""
}

func isInitial(word string) bool {
	first, size := utf8.DecodeRuneInString(word)
	return size == len(word) && unicode.IsUpper(first)
}

// joins reports whether a token may belong to the same name as the one before it: no figure and no sentence's end lie between them.
func (t keyedText) joins(i int) bool {
	const longestGap = 3
	gap := t.gap(i)
	endsSentence := strings.ContainsAny(gap, "!?。！？") || strings.Contains(gap, ". ") && !isInitial(t.word(i-1))
	return !endsSentence && utf8.RuneCountInString(strings.TrimSpace(gap)) <= longestGap && !strings.ContainsFunc(gap, unicode.IsNumber)
}
