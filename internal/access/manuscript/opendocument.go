package manuscript

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// openSkipped is wordSkipped for OpenDocument, in which each field is an element of its own.
var openSkipped = map[string]string{
	"frame": pictures, "custom-shape": pictures, "g": pictures, "annotation": comments, "tracked-changes": deleted,
	"hidden-text": hidden, "table-of-content": filledIn, "author-name": filledIn, "author-initials": filledIn, "initial-creator": filledIn,
	"creator": filledIn, "file-name": filledIn, "date": filledIn, "time": filledIn, "user-defined": filledIn, "page-number": filledIn,
	"sender-firstname": filledIn, "sender-lastname": filledIn, "": "", "number": "",
}

// layout counts as one space. The spaces that a writer has typed beyond that are elements.
var layout = regexp.MustCompile(`[ \t\r\n]{2,}|[\t\r\n]`)

// An openReader reads an OpenDocument text.
type openReader struct {
	*document
	styles, listStyles map[string]*element
	outline            []*element     // how each level of heading is numbered
	counts             map[string]int // the last number of the last list of each style
	// deletions are the tracked changes whose text may lie between two marks, and deleting those that are open.
	deletions, deleting map[string]bool
	inNote              bool
}

func readOpenDocument(a *archive, d *document) {
	for e := range a.part("META-INF/manifest.xml").all() {
		if e.name == "encryption-data" {
			a.fail(ErrLocked)
		}
	}
	content, common, properties := a.part("content.xml"), a.part("styles.xml"), a.part("meta.xml").at("meta")
	text, both := content.at("body", "text"), &element{children: slices.Concat(common.inside(), content.at("automatic-styles").inside())}
	if text == nil {
		a.fail(ErrDamaged)
	}
	r := &openReader{
		document: d, styles: both.index("style", "name"), listStyles: both.index("list-style", "name"),
		outline: common.at("styles", "outline-style").inside(), counts: map[string]int{}, deletions: map[string]bool{}, deleting: map[string]bool{},
	}
	for id, change := range text.index("changed-region", "id") {
		r.deletions[id] = change.at("deletion") != nil
	}
	if strings.TrimSpace(common.at("master-styles").words()) != "" {
		d.leftOut[margins] = true
	}
	d.authors = append(strings.Split(properties.at("initial-creator").words(), ";"), strings.Split(properties.at("creator").words(), ";")...)
	d.blocks = r.blocks(text, place{})
}

// A place is where in a list something lies.
type place struct {
	depth int
	style string
}

// followChange reports whether an element is a mark of a tracked change.
func (r *openReader) followChange(e *element) bool {
	if id := e.get("change-id"); e.name == "change-start" && r.deletions[id] {
		r.deleting[id] = true
	} else if e.name == "change-end" {
		delete(r.deleting, id)
	}
	return e.name == "change-start" || e.name == "change-end"
}

func (r *openReader) blocks(parent *element, in place) (blocks []block) {
	for _, e := range parent.inside() {
		switch e.name {
		case "p", "h":
			if b, belongs := r.paragraph(e); belongs {
				b.depth = min(in.depth, mostLevels)
				blocks = append(blocks, b)
			}
		case "list":
			blocks = append(blocks, r.list(e, place{in.depth + 1, cmp.Or(e.get("style-name"), in.style)})...)
		case "table":
			blocks = append(blocks, block{rows: r.rows(e)})
		case "section":
			if cmp.Or(e.get("display"), "true") == "true" {
				blocks = append(blocks, r.blocks(e, in)...)
			} else {
				r.leftOut[hidden] = true
			}
		default:
			if !r.followChange(e) {
				r.skip(e, openSkipped)
			}
		}
	}
	return blocks
}

func (r *openReader) list(list *element, in place) (blocks []block) {
	var kind *element
	for _, level := range r.listStyles[in.style].inside() {
		if level.number("level", 0) == in.depth {
			kind = level
			break
		}
	}
	count := kind.number("start-value", 1) - 1
	if in.depth == 1 && (list.get("continue-numbering") == "true" || list.get("continue-list") != "") {
		count = r.counts[in.style]
	}
	for _, item := range list.inside() {
		own := r.blocks(item, in)
		if item.name == "list-item" && len(own) > 0 && own[0].depth == in.depth {
			count, own[0].marker = item.number("start-value", count+1), bullet
			format := kind.get("num-format")
			if format != "" {
				own[0].marker = numbered(count)
			}
			if format != "" && (format != "1" || own[0].heading > 0) {
				r.leftOut[counting] = true
			}
		}
		blocks = append(blocks, own...)
	}
	if in.depth == 1 {
		r.counts[in.style] = count
	}
	return blocks
}

func (r *openReader) rows(table *element) (rows [][][]block) {
	for _, e := range table.inside() {
		switch e.name {
		case "table-header-rows", "table-rows", "table-row-group":
			rows = append(rows, r.rows(e)...)
		case "table-row":
			var cells [][]block
			for _, cell := range e.inside() {
				switch cell.name {
				case "table-cell":
					cells = append(cells, r.blocks(cell, place{}))
				case "covered-table-cell":
					cells = append(cells, nil)
				}
			}
			rows = append(rows, cells)
		}
	}
	return rows
}

func (r *openReader) ancestry(e *element) []*element {
	return ancestry(r.styles, e.get("style-name"), func(s *element) string { return s.get("parent-style-name") })
}

func (r *openReader) paragraph(p *element) (b block, belongs bool) {
	if p.name == "h" {
		b.heading = max(p.number("outline-level", 1), 1)
		if slices.ContainsFunc(r.outline[:min(len(r.outline), 8*mostLevels)], func(e *element) bool { return e.number("level", 0) == b.heading && e.get("num-format") != "" }) {
			r.leftOut[counting] = true
		}
	}
	b.blank = len(r.deleting) == 0 && strings.TrimSpace(p.words()) == ""
	belongs = r.takeStyle(&b, p.get("style-name"))
	for _, style := range r.ancestry(p) {
		belongs = r.takeStyle(&b, style.get("name")) && belongs
	}
	for e := range p.all() {
		if e.name == "hidden-paragraph" {
			r.leftOut[hidden], belongs = true, false
		}
	}
	r.inline(&b, p, look{hidden: !belongs}, belongs)
	return b, belongs
}

func (l look) withOpen(properties *element) look {
	set := func(to *bool, attribute string, off ...string) {
		if value := properties.get(attribute); value != "" {
			*to = !slices.Contains(off, value)
		}
	}
	set(&l.bold, "font-weight", "normal", "100", "200", "300", "400", "500")
	set(&l.italic, "font-style", "normal")
	set(&l.struck, "text-line-through-style", "none")
	set(&l.hidden, "display", "true")
	if height, _, _ := strings.Cut(properties.get("text-position"), " "); height != "" {
		percent, _ := strconv.ParseFloat(strings.TrimSuffix(height, "%"), 64) // or else it is a word
		l.raised, l.lowered = height == "super" || percent > 0, height == "sub" || percent < 0
	}
	return l
}

// inline follows the changes even of a paragraph that is not wanted.
func (r *openReader) inline(b *block, parent *element, l look, wanted bool) {
	for _, style := range slices.Backward(r.ancestry(parent)) {
		l = l.withOpen(style.at("text-properties"))
	}
	for _, e := range parent.inside() {
		switch {
		case r.followChange(e):
		case e.name == "a":
			r.leftOut[targets] = true
			fallthrough
		case slices.Contains([]string{"span", "ruby", "ruby-base", "meta", "sequence", "sequence-ref", "bookmark-ref", "reference-ref", "note-ref", "bibliography-mark"}, e.name):
			r.inline(b, e, l, wanted)
		case !wanted, len(r.deleting) > 0:
		case e.name == "":
			r.add(b, layout.ReplaceAllString(e.text, " "), l)
		case e.name == "s" && (len(b.spans) == 0 || strings.TrimSpace(b.spans[len(b.spans)-1].text) == ""):
			r.add(b, strings.Repeat(" ", min(e.number("c", 1), mostIndent)), l)
		case e.name == "s":
			r.add(b, " ", l)
		case e.name == "tab":
			r.add(b, "\t", l)
		case e.name == "line-break":
			r.add(b, "\n", l)
		case e.name == "note" && !r.inNote:
			inner := *r
			inner.inNote = true
			r.addNote(b, l, func() []block { return inner.blocks(e.at("note-body"), place{}) })
		default:
			r.skip(e, openSkipped)
		}
	}
}
