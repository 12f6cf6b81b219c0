package manuscript

import (
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// The kinds of thing that are left out, in the member's words.
const (
	pictures = "pictures, drawings and text boxes"
	formulas = "formulas and special symbols"
	comments = "comments"
	deleted  = "deleted text"
	hidden   = "hidden text"
	filledIn = "what the word processor fills in, such as the author, the date or a table of contents"
	byline   = "the author's line"
	margins  = "headers and footers"
	targets  = "the addresses behind links"
	raising  = "the raising or lowering of letters"
	counting = "the numbers before headings, and those of lists that count in letters"
	unknown  = "text in parts that wick does not know"
)

// A document is all that a page can have. Nothing else of the file gets into it, but for authors, which are never written.
type document struct {
	blocks  []block
	notes   [][]block
	authors []string
	leftOut map[string]bool
	room    int // for text. Once it is negative no more is taken, since a note may be cited over and over.
}

// A block is a paragraph, or a table if it has rows.
type block struct {
	heading int
	quote   bool
	blank   bool // the writer has left it empty
	// depth is 1 or more in a list. An item's first paragraph has a marker.
	depth  int
	marker string
	spans  []span
	rows   [][][]block
}

// A span is text of one look, or the mark of a note.
type span struct {
	text string
	look look
	note int
}

type look struct{ bold, italic, struck, hidden, raised, lowered bool }

// Markdown cannot raise or lower text, so figures take the signs that Unicode has for that. Otherwise 10⁶ would become 106.
const levelSigns, raisedSigns, loweredSigns = "0123456789+-−–=()", "⁰¹²³⁴⁵⁶⁷⁸⁹⁺⁻⁻⁻⁼⁽⁾", "₀₁₂₃₄₅₆₇₈₉₊₋₋₋₌₍₎"

func (d *document) shift(text, signs string) string {
	level, shifted := []rune(levelSigns), []rune(signs)
	return strings.Map(func(r rune) rune {
		if i := slices.Index(level, r); i >= 0 {
			return shifted[i]
		} else if unicode.IsLetter(r) {
			d.leftOut[raising] = true
		}
		return r
	}, text)
}

const mostLevels = 9

// add puts text at the end of a paragraph, unless it is hidden.
func (d *document) add(b *block, text string, l look) {
	if l.hidden {
		d.leftOut[hidden] = true
	} else if d.room -= len(text); d.room >= 0 && text != "" {
		if l.raised {
			text = d.shift(text, raisedSigns)
		} else if l.lowered {
			text = d.shift(text, loweredSigns)
		}
		l.raised, l.lowered = false, false
		b.spans = append(b.spans, span{text: text, look: l})
	}
}

// addNote marks a note at the end of a paragraph.
func (d *document) addNote(b *block, l look, read func() []block) {
	if d.room -= len("[^1][^1]: "); !l.hidden && d.room >= 0 {
		note := read()
		d.notes = append(d.notes, note)
		b.spans = append(b.spans, span{note: len(d.notes)})
	}
}

// skip notes what an element that is not taken would have shown.
func (d *document) skip(e *element, kinds map[string]string) {
	if kind, known := kinds[e.name]; known && kind != "" {
		d.leftOut[kind] = true
	} else if !known && strings.TrimSpace(e.words()) != "" {
		d.leftOut[unknown] = true
	}
}

// takeStyle gives a paragraph the role of a named style, and reports whether the paragraph belongs on the page.
func (d *document) takeStyle(b *block, name string) bool {
	name = strings.ToLower(strings.ReplaceAll(name, "_20_", " "))
	level, isHeading := strings.CutPrefix(name, "heading ")
	switch n, _ := strconv.Atoi(level); {
	case isHeading && b.heading == 0:
		b.heading = max(n, 0)
	case name == "title":
		b.heading = 1
	case name == "author", name == "sender", name == "signature":
		d.leftOut[byline] = true
		return false
	case name == "quote", name == "intense quote", name == "block text", name == "quotations":
		b.quote = true
	}
	return true
}

// ancestry returns a style and those on which it is based, nearest first.
func ancestry(styles map[string]*element, name string, parent func(*element) string) (chain []*element) {
	const most = 12 // styles may be based on each other
	for style := styles[name]; style != nil && name != "" && len(chain) < most; style = styles[name] {
		chain, name = append(chain, style), parent(style)
	}
	return chain
}

func numbered(n int) string { return strconv.Itoa(n) + ". " }

// follows reports whether Markdown, which counts on from a list's first number, would show an item with its own marker after another.
func follows(marker, before string) bool {
	n, err := strconv.Atoi(strings.TrimSuffix(before, ". "))
	return err != nil || marker == bullet || marker == numbered(n+1)
}

const bullet = "- "
