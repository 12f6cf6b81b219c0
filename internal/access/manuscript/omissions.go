package manuscript

import (
	"maps"
	"slices"
	"strings"
)

// The kinds of thing that are left out, in the member's words.
const (
	pictures   = "pictures, drawings and text boxes"
	formulas   = "formulas and special symbols"
	comments   = "comments"
	deleted    = "deleted text"
	hidden     = "hidden text"
	unreadable = "text that cannot be read in the document, such as black on black or white on white"
	faint      = "the colours of text that is hard to read, and may be meant as hidden"
	filledIn   = "what the word processor fills in, such as the author, the date, a form's answers or a table of contents"
	byline     = "the author's line"
	margins    = "headers and footers"
	targets    = "the addresses behind links"
	raising    = "the raising or lowering of letters"
	readings   = "the readings above words"
	counting   = "the document's own numbers for some items or headings, so that the page's may differ from there on"
	noteMarks  = "the notes' own numbers or marks, since a page counts its notes from 1"
	merging    = "the layout of cells that are merged, repeated, hidden or inside other cells"
	formatting = "formatting that wick does not know, which may change how the text reads"
	unknown    = "parts that wick does not know"
)

// An Omission is a kind of thing that the document has and the page lacks.
type Omission struct {
	What string
	// Places are the first words of the paragraphs in which, or just before which, it is missing.
	Places []string
}

// omissions gives each omission a place. One that is told waits for the next paragraph that has words.
type omissions struct {
	places  map[string][]string
	waiting map[string]bool
	last    string // the latest place
	// hasCover says that a box has been drawn over the text.
	hasCover bool
}

func newOmissions() omissions {
	return omissions{places: map[string][]string{}, waiting: map[string]bool{}}
}

func (o *omissions) tell(kind string) { o.waiting[kind] = true }

// tellOfWhole is for what has no place in the text.
func (o *omissions) tellOfWhole(kind string) { o.places[kind] = slices.Clip(o.places[kind]) }

// place is called at the end of each paragraph.
func (o *omissions) place(b block) {
	if quote := firstWords(b.spans); quote != "" {
		o.last = quote
		o.settle()
	}
}

// settle gives all that waits the latest place.
func (o *omissions) settle() {
	for kind := range o.waiting {
		o.places[kind] = append(o.places[kind], o.last)
	}
	clear(o.waiting)
}

func (o *omissions) list() (all []Omission) {
	o.settle()
	for _, kind := range slices.Sorted(maps.Keys(o.places)) {
		all = append(all, Omission{kind, slices.Compact(o.places[kind])})
	}
	return all
}

func firstWords(spans []span) string {
	const length = 40
	var quote []rune
	for _, s := range spans {
		for _, r := range s.text {
			if len(quote) == length {
				return strings.Join(strings.Fields(string(quote)), " ") + "…"
			} else if quote != nil || strings.TrimSpace(string(r)) != "" {
				quote = append(quote, r)
			}
		}
	}
	return strings.Join(strings.Fields(string(quote)), " ")
}

// skip tells of an element that is not taken, unless kinds says that it shows nothing.
func (o *omissions) skip(e *element, kinds map[string]string) {
	if kind, known := kinds[e.name]; !known {
		o.drop(e, unknown)
	} else if kind != "" {
		o.drop(e, kind)
	}
}

// drop tells of an element that is left out whole. Word processors differ on whether the numbered items in it count.
func (o *omissions) drop(e *element, kind string) {
	o.tell(kind)
	o.hasCover = o.hasCover || kind == pictures && isCover(e)
	if kind != deleted && kind != comments && e.has("numPr", "list", "h") {
		o.tell(counting)
	}
}

// kindsOf makes a table for skip from each kind's elements, which are separated by spaces.
func kindsOf(elements map[string]string) map[string]string {
	kinds := map[string]string{"": ""} // white space between elements
	for kind, names := range elements {
		for name := range strings.FieldsSeq(names) {
			kinds[name] = kind
		}
	}
	return kinds
}

func setOf(names string) map[string]bool {
	set := map[string]bool{}
	for name := range strings.FieldsSeq(names) {
		set[name] = true
	}
	return set
}
