package manuscript

import (
	"cmp"
	"regexp"
	"strings"
)

// openSkipped is wordSkipped for OpenDocument, in which each field is an element of its own.
var openSkipped = kindsOf(map[string]string{
	pictures: "frame custom-shape g line rect circle ellipse path polygon polyline connector caption measure scene",
	comments: "annotation",
	deleted:  "change",
	hidden:   "hidden-text",
	readings: "ruby-text",
	filledIn: `table-of-content illustration-index table-index alphabetical-index user-index author-name author-initials initial-creator creator file-name
		date time modification-date creation-date user-defined page-number page-count chapter title subject sender-firstname sender-lastname
		control fieldmark placeholder text-input drop-down conditional-text variable-get variable-set variable-input user-field-get expression`,
	"": `number tracked-changes forms sequence-decls variable-decls user-field-decls dde-connection-decls soft-page-break bookmark bookmark-start bookmark-end
		reference-mark reference-mark-start reference-mark-end annotation-end fieldmark-start fieldmark-separator fieldmark-end toc-mark toc-mark-start toc-mark-end
		alphabetical-index-mark alphabetical-index-mark-start alphabetical-index-mark-end user-index-mark user-index-mark-start user-index-mark-end`,
})

// openWrappers only wrap text that the writer has put there.
var openWrappers = setOf("span ruby ruby-base meta sequence sequence-ref bookmark-ref reference-ref note-ref bibliography-mark")

// layout counts as one space. The spaces that a writer has typed beyond that are elements.
var layout = regexp.MustCompile(`[ \t\r\n]{2,}|[\t\r\n]`)

// An openReader reads an OpenDocument text.
type openReader struct {
	*document
	openStyles
	*openLists
	page pen
	// deletions are the tracked changes whose text may lie between two marks, and deleting those that are open.
	deletions, deleting map[string]bool
	// begun is the text of a paragraph whose end is deleted.
	begun  []span
	inNote bool
}

func readOpenDocument(a *archive, d *document) {
	for e := range a.part("META-INF/manifest.xml").all() {
		if e.name == "encryption-data" {
			a.fail(ErrLocked)
		}
	}
	content, common, properties := a.part("content.xml"), a.part("styles.xml"), a.part("meta.xml").at("meta")
	text := content.at("body", "text")
	if text == nil {
		a.fail(ErrDamaged)
	}
	styles := &element{children: []*element{cmp.Or(common, &element{}), cmp.Or(content.at("font-face-decls"), &element{}), cmp.Or(content.at("automatic-styles"), &element{})}}
	r := &openReader{
		document: d, openStyles: newOpenStyles(styles, d.fonts), openLists: newOpenLists(styles),
		page: pen{ground: pageColour(common)}, deletions: map[string]bool{}, deleting: map[string]bool{},
	}
	for id, change := range text.index("changed-region", "id") {
		r.deletions[id] = change.at("deletion") != nil
	}
	if strings.TrimSpace(common.at("master-styles").words()) != "" {
		d.tellOfWhole(margins)
	}
	if common.at("styles", "linenumbering-configuration") != nil && common.at("styles", "linenumbering-configuration").get("number-lines") != "false" {
		d.tellOfWhole(filledIn)
	}
	d.authors = append(strings.Split(properties.at("initial-creator").words(), ";"), strings.Split(properties.at("creator").words(), ";")...)
	d.blocks = r.text(text, r.page)
}

// followChange reports whether an element is a mark of a tracked change.
func (r *openReader) followChange(e *element) bool {
	if id := e.get("change-id"); e.name == "change-start" && r.deletions[id] {
		r.deleting[id] = true
		r.tell(deleted)
	} else if e.name == "change-end" {
		delete(r.deleting, id)
	}
	return e.name == "change-start" || e.name == "change-end"
}

// text reads the document, a note or a cell, beyond which no paragraph goes on.
func (r *openReader) text(parent *element, around pen) []block {
	blocks := r.blocks(parent, openPlace{pen: around})
	return append(blocks, r.unended()...)
}

// unended returns the paragraph that has begun, if any.
func (r *openReader) unended() []block {
	b := block{spans: r.begun}
	if r.begun = nil; b.spans == nil {
		return nil
	}
	r.place(b)
	return []block{b}
}

func (r *openReader) blocks(parent *element, in openPlace) (blocks []block) {
	for _, e := range parent.inside() {
		switch e.name {
		case "p", "h":
			if b, ends := r.paragraph(e, in); ends {
				blocks = append(blocks, b)
			}
			in.item = nil
		case "list":
			blocks = append(blocks, r.list(e, in, in.depth > 0 && e != parent.at("list"))...)
			in.item = nil
		case "numbered-paragraph":
			blocks = append(blocks, r.blocks(e, r.numberedPlace(e, in))...)
		case "table":
			blocks = append(blocks, r.unended()...)
			if with := r.boxPen(in.pen, "table", e); with.hidden {
				r.drop(e, hidden)
			} else {
				blocks = append(blocks, block{rows: r.rows(e, with)})
			}
		case "section":
			if inner := in; cmp.Or(e.get("display"), "true") == "true" {
				inner.pen = r.boxPen(in.pen, "section", e)
				blocks = append(blocks, r.blocks(e, inner)...)
			} else {
				r.drop(e, hidden)
			}
		default:
			if !r.followChange(e) {
				r.skip(e, openSkipped)
			}
		}
	}
	return blocks
}

// paragraph reports whether one ends here that belongs on the page.
func (r *openReader) paragraph(p *element, in openPlace) (b block, ends bool) {
	b.spans, b.depth, r.begun = r.begun, min(in.depth, mostLevels), nil
	if p.name == "h" {
		b.heading = max(p.number("outline-level", 1), 1)
	}
	b.blank = len(r.deleting) == 0 && strings.TrimSpace(p.words()) == ""
	belongs := r.takeStyle(&b, p.get("style-name"))
	for _, style := range r.ancestry("paragraph", p.get("style-name")) {
		belongs = r.takeStyle(&b, style.get("name")) && belongs
	}
	for e := range p.all() {
		if e.name == "hidden-paragraph" {
			r.tell(hidden)
			belongs = false
		}
	}
	with := r.paragraphPen(in.pen, p)
	r.inline(&b, p, with, belongs)
	if len(r.deleting) > 0 {
		if r.begun = b.spans; len(b.spans) > 0 && (in.item != nil || p.name == "h") {
			r.tell(counting) // programs differ on which paragraph's number stays
		}
		return b, false
	}
	r.number(&b, p, in, with)
	if belongs {
		r.place(b)
	}
	return b, belongs
}

// inline follows the changes even of a paragraph that is not wanted.
func (r *openReader) inline(b *block, parent *element, with pen, wanted bool) {
	for _, e := range parent.inside() {
		switch {
		case r.followChange(e):
		case e.name == "a":
			r.tell(targets)
			fallthrough
		case openWrappers[e.name]:
			r.inline(b, e, r.spanPen(with, e), wanted)
		case !wanted, len(r.deleting) > 0:
		case e.name == "":
			r.add(b, layout.ReplaceAllString(e.text, " "), with)
		case e.name == "s" && (len(b.spans) == 0 || strings.TrimSpace(b.spans[len(b.spans)-1].text) == ""):
			r.add(b, strings.Repeat(" ", min(e.number("c", 1), mostIndent)), with)
		case e.name == "s":
			r.add(b, " ", with)
		case e.name == "tab":
			r.add(b, "\t", with)
		case e.name == "line-break":
			r.add(b, "\n", with)
		case e.name == "note" && !r.inNote:
			inner := *r
			inner.inNote = true
			r.addNote(b, with, strings.TrimSpace(e.at("note-citation").words()), func() []block { return inner.text(e.at("note-body"), r.page) })
		default:
			r.skip(e, openSkipped)
		}
	}
}
