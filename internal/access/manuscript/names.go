package manuscript

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"lanternwick.org/wick/internal/access/metadata"
	"lanternwick.org/wick/internal/member/naming"
)

const (
	// mostNames are looked for, each of at most mostTokens.
	mostNames, mostTokens = 64, 32
	// mostEchoes are pointed out.
	mostEchoes = 50
	// tellingName is the length from which a name counts however it is divided into words. Al So must not be found in "also".
	tellingName = 8
)

// A striker takes the names that a document's properties give out of its text, where a writer may also have typed hers.
// A name is found as a run of whole tokens, by their keys.
type striker struct {
	names          keySet[writtenName]
	parts          nameParts
	keys           map[string]string // of the words that it has met
	struck, echoes map[string]bool
}

// A writtenName is one order of a name's words.
type writtenName struct {
	name   string
	tokens int
}

// A place is where a text has a name, or a part of one.
type place struct {
	from, to int
	name     string
}

func newStriker(authors, penNames []string) *striker {
	s := &striker{names: newKeySet[writtenName](), parts: nameParts{exact: newKeySet[string]()}, keys: map[string]string{}, struck: map[string]bool{}, echoes: map[string]bool{}}
	var taken []string
	for _, name := range authors {
		name = strings.TrimSpace(norm.NFC.String(shapeless.Replace(name)))
		words := strings.FieldsFunc(name, func(r rune) bool { return !inWord(r) })
		isName := len(words) > 0 && utf8.RuneCountInString(name) > 1 && len(name) <= 4*metadata.MaxName
		if !isName || slices.Contains(taken, name) || len(taken) == mostNames || naming.Among(penNames, name) {
			continue
		}
		taken = append(taken, name)
		s.parts.add(name, s.keys)
		last := len(words) - 1
		orders := [][]string{words}
		if last > 0 {
			orders = append(orders, slices.Concat(words[last:], words[:last]), slices.Concat(words[1:], words[:1]), []string{words[0], words[last]}, []string{words[last], words[0]})
		}
		for _, order := range orders {
			written := keyed(strings.Join(order, " "), s.keys)
			s.names.add(written.key(), writtenName{name, len(written.tokens)})
		}
	}
	return s
}

// find returns the places of whole names in a text, in order.
func (s *striker) find(t keyedText) (places []place) {
	for i := 0; i < len(t.tokens); i++ {
		if last, name := s.longest(t, i, i, 0, t.keys[i]); name != "" {
			places, i = append(places, place{t.tokens[i].from, t.tokens[last].to, name}), last
		}
	}
	return places
}

// longest returns the longest name that begins with the tokens from first to last, which have a key, and the token that ends it.
// Up to two initials in the middle are passed over.
func (s *striker) longest(t keyedText, first, last, passed int, key string) (end int, name string) {
	if !s.names.beginnings[key] || last-first > mostTokens {
		return 0, ""
	}
	for next := last + 1; next < len(t.tokens) && passed+next-last <= 3 && t.joins(next); next++ {
		if end, name = s.longest(t, first, next, passed+next-last-1, key+t.keys[next]); name != "" {
			return end, name
		} else if !isInitial(t.word(next)) {
			break
		}
	}
	written, found := s.names.values[key]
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

// shapeless drops what could lie unseen within a name.
var shapeless = strings.NewReplacer("\u00ad", "", "\u200b", "", "\u2060", "", "\ufeff", "")

// cut takes some places out of a paragraph, whose spans make up the text that they were found in.
func (s *striker) cut(spans []span, places []place, instead string) (rest string) {
	at := 0
	var whole strings.Builder
	for i := range spans {
		var kept []byte
		for _, c := range []byte(spans[i].text) {
			if len(places) > 0 && at == places[0].to {
				places = places[1:]
			}
			if len(places) == 0 || at < places[0].from {
				kept = append(kept, c)
				whole.WriteByte(c)
			} else if at == places[0].from {
				kept, s.struck[places[0].name] = append(kept, instead...), true
				whole.WriteByte(' ')
			}
			at++
		}
		spans[i].text = string(kept)
	}
	return whole.String()
}

// fromText reads a paragraph as one text, since a word processor may have cut a name into several spans.
// It notes the parts of names that it leaves, since those may be ordinary words.
func (s *striker) fromText(spans []span) []span {
	var whole strings.Builder
	spans = slices.Clone(spans)
	for i := range spans {
		spans[i].text = norm.NFC.String(shapeless.Replace(spans[i].text))
		whole.WriteString(spans[i].text)
	}
	t := keyed(whole.String(), s.keys)
	if places := s.find(t); places != nil {
		t = keyed(s.cut(spans, places, metadata.NameRemoved), s.keys)
	}
	for _, p := range s.parts.in(t) {
		s.echo(t.text[p.from:p.to])
	}
	return spans
}

func (s *striker) echo(word string) {
	if len(s.echoes) < mostEchoes {
		s.echoes[word] = true
	}
}

// fromFileName takes out the parts of names too, since manuscripts are often called Surname_Title. It never returns the name of a hidden file.
func (s *striker) fromFileName(stem string) string {
	name := []span{{text: norm.NFC.String(shapeless.Replace(stem))}}
	s.cut(name, s.find(keyed(name[0].text, s.keys)), "")
	text := name[0].text
	s.cut(name, slices.DeleteFunc(s.parts.in(keyed(text, s.keys)), func(p place) bool {
		mayBeOther := isSignAmongOthers(text, p)
		if mayBeOther {
			s.echo(text[p.from:p.to])
		}
		return mayBeOther
	}), "")
	return cmp.Or(strings.Trim(strings.TrimSuffix(name[0].text, " by "), " \u3000-–—_.,"), "page")
}

// isSignAmongOthers reports whether a place is a single sign within a run of an unspaced script, as 王 is in 王国.
func isSignAmongOthers(text string, p place) bool {
	sign, size := utf8.DecodeRuneInString(text[p.from:])
	before, _ := utf8.DecodeLastRuneInString(text[:p.from])
	after, _ := utf8.DecodeRuneInString(text[p.to:])
	return p.from+size == p.to && isUnspaced(sign) && (isUnspaced(before) || isUnspaced(after))
}

// lacks reports whether a folder's name has no part of an author's.
func (s *striker) lacks(folder string) bool {
	t := keyed(norm.NFC.String(folder), s.keys)
	return s.find(t) == nil && s.parts.in(t) == nil
}
