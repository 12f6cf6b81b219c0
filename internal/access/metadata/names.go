package metadata

import (
	_ "embed"
	"regexp"
	"strings"
	"sync"
	"unicode"
)

// labelText has words with which people label the parts of a page, or begin a remark, and names of programs.
//
//go:embed labels.txt
var labelText string

var labels = sync.OnceValue(func() map[string]bool { return wordsOf(labelText) })

const (
	nameWord = `\p{Lu}(?:['’]\p{Lu})?\p{Ll}+(?:-?\p{Lu}\p{Ll}+)?`
	// firstName has no capital inside, as the names of programs and their parts often do.
	firstName = `(\p{Lu}\p{Ll}+)(?:-\p{Lu}\p{Ll}+)?`
	particle  = `(?:van|von|de[lnr]?|d[aiu]|l[ae]|bin|ibn|al|el)`
	lastNames = `(?: +(?:\p{Lu}\.|` + particle + `))*(?: +` + nameWord + `)`
	// filling is what may stand around a name on its line: a date, and signs.
	filling = `[^\pL\n]*`

	taskOwner      = `(?:TODO|FIXME|NOTE|XXX) ?\(@?(\pL+)\)`
	wordInSentence = `(?:^|\PL)\p{Ll}+,? ` + firstName + `(?:['’]s)?(?: \p{Ll}|[.,!?])`
	nameInSentence = `(?:^|\PL)\p{Ll}+,? ` + firstName + lastNames + `,? \p{Ll}`
)

// Each of these has the first word of a likely name as its first group.
var (
	nameAlone = anyOf(
		`(?m)^`+filling+`(?:\p{Lu}\. *(?:`+particle+` )*)*`+firstName+`(?:,?`+lastNames+`){0,3}(?: \p{Lu}\.)?`+filling+`$`,
		`(?m)(?:\s--?|[–—~]) ?`+firstName+`(?:`+lastNames+`){0,3}`+filling+`$`, // a signature
		`(?m)^[ \t*-]*`+firstName+`(?:`+lastNames+`)?[:,] `,                    // who speaks, or is spoken to
		`\b(?i:ask|asked|tell|thanks?(?: to)?|cc|ping|check with|according to|signed),? `+firstName+`(?:\PL|$)`,
		taskOwner, nameInSentence, wordInSentence,
	)
	// Comments in code are full of capitalised labels, such as Dark Mode, so a name counts only where it does what people do.
	nameInCode = anyOf(taskOwner,
		`(?:^|\PL)`+firstName+lastNames+` (?:likes|liked|wants|wanted|wrote|said|asked|prefers|suggested|made|saw|took)\b`,
		`\b(?i:ask|asked|thanks(?: to)?|(?:suggested|requested|fixed|designed|coded|built) by|(?:made|written|built|designed) for),? `+firstName+lastNames,
	)
	nameInCaption = append(anyOf(`(?:^|\PL)\p{Ll}+,? `+firstName+`(?:\PL|$)`, `(?:^|\PL)`+firstName+lastNames+`(?:\PL|$)`), nameInCode...)
	// In prose, comments label nothing, so a full name counts wherever it stands.
	nameInProse = append(anyOf(`(?:^|\PL)`+firstName+lastNames+`(?:\PL|$)`), nameAlone...)
)

var restOfName = lazily(`\A(?:-\pL+)?(?:,?` + lastNames + `)*`)

// A namer looks for bare names in the comments of one text. It knows no names, so it takes a word with a capital
// for one if it stands where a name would, and is neither a label nor found in small letters elsewhere in the text.
type namer struct {
	text     []byte
	ordinary map[string]bool
}

// in gives found each likely name, with the capitalised words that follow it.
func (n *namer) in(comment []byte, patterns []func() *regexp.Regexp, found func(...string)) {
	for _, pattern := range patterns {
		for _, at := range pattern().FindAllSubmatchIndex(comment, -1) {
			first := string(comment[at[2]:at[3]])
			if word := strings.ToLower(first); !labels()[word] && (first == word || !n.isOrdinary(word)) {
				found(first + string(restOfName().Find(comment[at[3]:])))
			}
		}
	}
}

func (n *namer) isOrdinary(word string) bool {
	if n.ordinary == nil {
		n.ordinary = wordsOf(string(n.text))
	}
	return n.ordinary[word]
}

// wordsOf returns the words of a text that have no capital.
func wordsOf(text string) map[string]bool {
	words := map[string]bool{}
	for word := range strings.FieldsFuncSeq(text, func(r rune) bool { return !unicode.IsLetter(r) }) {
		if len(words) < maxWords && !strings.ContainsFunc(word, unicode.IsUpper) {
			words[word] = true
		}
	}
	return words
}

// maxWords bounds the memory that a text of random letters can take.
const maxWords = 100_000

// remark reads a picture's caption or comment, which no page shows.
func (s *search) remark(text []byte) {
	s.comment(text)
	(&namer{text: text}).in(text, nameInCaption, s.perhaps)
}
