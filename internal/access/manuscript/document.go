package manuscript

import (
	"strconv"
	"strings"
)

// A document is all that a page can have. Nothing else of the file gets into it, but for authors, which are never written.
type document struct {
	omissions
	blocks  []block
	notes   [][]block
	authors []string
	fonts   fonts
	room    int // for text. Once it is negative no more is taken, since a note may be cited over and over.
}

// A block is a paragraph, or a table if it has rows.
type block struct {
	heading int
	quote   bool
	blank   bool // the writer has left it empty
	// depth is 1 or more in a list. An item's first paragraph has a marker, or else its text begins with a label.
	depth    int
	marker   string
	labelled bool
	spans    []span
	rows     [][][]block
}

// A span is text of one look, or the mark of a note.
type span struct {
	text string
	look look
	note int
}

// add puts what a text shows at the end of a paragraph.
func (d *document) add(b *block, text string, p pen) {
	switch isSpace := strings.TrimSpace(text) == ""; {
	case text == "", isSpace && p.hidden:
		return
	case isSpace:
	case p.hidden:
		d.tell(hidden)
		return
	case p.isUnreadable():
		d.tell(unreadable)
		if text, p = p.gap(), (pen{}); len(b.spans) > 0 && b.spans[len(b.spans)-1].text == text {
			return
		}
	default:
		text = d.shown(text, p)
	}
	if d.room -= len(text); d.room >= 0 {
		p.struck = p.struck || p.struckTwice
		b.spans = append(b.spans, span{text: text, look: p.look})
	}
}

// shown returns the characters that a readable text shows.
func (d *document) shown(text string, p pen) string {
	if p.odd {
		d.tell(formatting)
	}
	if p.isFaint() {
		d.tell(faint)
	}
	switch text = d.signs(text, p); {
	case p.raised:
		return d.shift(text, raisedSigns)
	case p.lowered:
		return d.shift(text, loweredSigns)
	}
	return text
}

// addNote marks a note at the end of a paragraph. The document shows it with a mark, which may not be the page's.
func (d *document) addNote(b *block, p pen, mark string, read func() []block) {
	if p.hidden || p.isUnreadable() {
		d.tell(hidden)
		return
	} else if d.room -= len("[^1][^1]: "); d.room < 0 {
		return
	}
	outer := d.omissions
	d.waiting, d.last = map[string]bool{}, ""
	d.notes = append(d.notes, read())
	if d.last != "" {
		d.settle()
	}
	for kind := range d.waiting { // of a note with no words
		outer.tell(kind)
	}
	outer.hasCover = d.hasCover
	d.omissions = outer
	b.spans = append(b.spans, span{note: len(d.notes)})
	if mark != strconv.Itoa(len(d.notes)) {
		d.tell(noteMarks)
	}
}

// mostColumns bounds the cells that one element may stand for.
const mostColumns = 64

// emptyCells returns the cells of some columns that have no element of their own.
func (d *document) emptyCells(n int) [][]block {
	if n > mostColumns {
		d.tell(merging)
	}
	n = min(max(n, 0), mostColumns)
	if d.room -= n; d.room < 0 {
		return nil
	}
	return make([][]block, n)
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
		d.tell(byline)
		return false
	case name == "quote", name == "intense quote", name == "block text", name == "quotations":
		b.quote = true
	}
	return true
}

// ancestry returns a style and those on which it is based, nearest first.
func ancestry(styles map[string]*element, name string, parent func(*element) string) (chain []*element) {
	const most = 32 // styles may be based on each other
	for style := styles[name]; style != nil && name != "" && len(chain) < most; style = styles[name] {
		chain, name = append(chain, style), parent(style)
	}
	return chain
}
