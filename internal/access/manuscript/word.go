package manuscript

import (
	"cmp"
	"path"
	"slices"
	"strconv"
	"strings"
)

// wordSkipped are elements that are known not to be taken. Those with no kind show nothing.
var wordSkipped = map[string]string{
	"drawing": pictures, "pict": pictures, "object": pictures, "oMath": formulas, "oMathPara": formulas, "sym": formulas,
	"commentReference": comments, "del": deleted, "moveFrom": deleted, "altChunk": unknown, "": "", "pPr": "", "rPr": "",
}

// typedFields show what the writer has put there herself. Any other may show a property of the file or the computer.
var typedFields = []string{"HYPERLINK", "REF", "NOTEREF", "SEQ", "CITATION", "BIBLIOGRAPHY", "ADDIN"}

// A wordReader reads Office Open XML.
type wordReader struct {
	*document
	styles, lists, listKinds map[string]*element
	notes                    map[string]map[string]*element // by the element that cites them; nil within a note
	counts                   map[string]*[mostLevels]int
	fields                   []field // those that are open; one may span paragraphs
}

type field struct {
	instruction string
	shown       bool
}

func readWord(a *archive, d *document) {
	main := "word/document.xml"
	for _, relation := range a.part("_rels/.rels").inside() {
		if strings.HasSuffix(relation.get("Type"), "/officeDocument") {
			main = strings.TrimPrefix(relation.get("Target"), "/")
		}
	}
	beside := func(name string) *element { return a.part(path.Join(path.Dir(main), name)) }
	body, numbering := a.part(main).at("body"), beside("numbering.xml")
	if body == nil {
		a.fail(ErrDamaged)
	}
	r := &wordReader{
		document: d, styles: beside("styles.xml").index("style", "styleId"), counts: map[string]*[mostLevels]int{},
		lists: numbering.index("num", "numId"), listKinds: numbering.index("abstractNum", "abstractNumId"),
		notes: map[string]map[string]*element{
			"footnoteReference": beside("footnotes.xml").index("footnote", "id"), "endnoteReference": beside("endnotes.xml").index("endnote", "id"),
		},
	}
	properties := a.part("docProps/core.xml")
	d.authors = append(strings.Split(properties.at("creator").words(), ";"), properties.at("lastModifiedBy").words())
	for e := range body.all() {
		if e.name == "headerReference" || e.name == "footerReference" {
			d.leftOut[margins] = true
		}
	}
	d.blocks = r.blocks(body)
	if len(r.fields) > 0 { // all after its start has been lost
		a.fail(ErrDamaged)
	}
}

// contents returns an element's children, with those that only wrap others opened.
func (r *wordReader) contents(e *element) (all []*element) {
	for _, child := range e.inside() {
		switch child.name {
		case "hyperlink":
			if child.get("id") != "" {
				r.leftOut[targets] = true
			}
			fallthrough
		case "ins", "moveTo", "smartTag", "customXml", "dir", "bdo":
			all = append(all, r.contents(child)...)
		case "AlternateContent":
			if child.at("Choice", "drawing") != nil {
				r.leftOut[pictures] = true
			}
			all = append(all, r.contents(child.at("Fallback"))...)
		case "ruby":
			for _, run := range r.contents(child.at("rubyBase")) {
				all = append(all, r.contents(run)...)
			}
		case "fldSimple":
			if r.isTyped(child.get("instr")) {
				all = append(all, r.contents(child)...)
			}
		case "sdt":
			if binding := child.at("sdtPr", "dataBinding"); child.at("sdtPr", "showingPlcHdr") != nil || binding != nil && !strings.Contains(binding.get("xpath"), ":title") {
				r.leftOut[filledIn] = true
			} else {
				all = append(all, r.contents(child.at("sdtContent"))...)
			}
		default:
			all = append(all, child)
		}
	}
	return all
}

func (r *wordReader) isTyped(instruction string) bool {
	kind, _, _ := strings.Cut(strings.ToUpper(strings.TrimSpace(instruction)), " ")
	if !slices.Contains(typedFields, kind) {
		r.leftOut[filledIn] = true
		return false
	} else if kind == "HYPERLINK" {
		r.leftOut[targets] = true
	}
	return true
}

func (r *wordReader) blocks(parent *element) (blocks []block) {
	var initial []span // a large first letter, which Word keeps as a paragraph of its own
	for _, e := range r.contents(parent) {
		switch e.name {
		case "p":
			if b, belongs := r.paragraph(e); belongs {
				if initial != nil {
					b.spans, blocks = append(initial, b.spans...), blocks[:len(blocks)-1]
				}
				if blocks, initial = append(blocks, b), nil; cmp.Or(e.at("pPr", "framePr").get("dropCap"), "none") != "none" {
					initial = b.spans
				}
			}
		case "tbl":
			blocks, initial = append(blocks, r.table(e)), nil
		default:
			r.skip(e, wordSkipped)
		}
	}
	return blocks
}

func (r *wordReader) table(e *element) (table block) {
	for _, row := range r.contents(e) {
		if row.name != "tr" || row.at("trPr", "del") != nil {
			continue
		}
		var cells [][]block
		for _, cell := range r.contents(row) {
			if cell.name == "tc" {
				cells = append(append(cells, r.blocks(cell)), make([][]block, min(max(cell.at("tcPr", "gridSpan").number("val", 1), 1), mostColumns)-1)...)
			}
		}
		table.rows = append(table.rows, cells)
	}
	return table
}

func (r *wordReader) ancestry(style *element) []*element {
	return ancestry(r.styles, style.get("val"), func(s *element) string { return s.at("basedOn").get("val") })
}

func (r *wordReader) paragraph(p *element) (b block, belongs bool) {
	styles, numbering := r.ancestry(p.at("pPr", "pStyle")), p.at("pPr", "numPr")
	b.blank, belongs = strings.TrimSpace(p.words()) == "", true
	var base look
	for _, style := range styles {
		belongs = r.takeStyle(&b, style.at("name").get("val")) && belongs
		numbering = cmp.Or(numbering, style.at("pPr", "numPr"))
	}
	for _, style := range slices.Backward(styles) {
		base = base.withWord(style.at("rPr"))
	}
	for _, e := range r.contents(p) {
		if e.name == "r" {
			r.run(&b, e, base, belongs)
		} else {
			r.skip(e, wordSkipped)
		}
	}
	if b.heading == 0 && len(b.spans) > 0 {
		r.number(&b, numbering)
	} else if b.heading > 0 && r.lists[numbering.at("numId").get("val")] != nil {
		r.leftOut[counting] = true
	}
	return b, belongs
}

func (r *wordReader) number(b *block, numbering *element) {
	id, level := numbering.at("numId").get("val"), min(numbering.at("ilvl").number("val", 0), mostLevels-1)
	list := r.lists[id]
	if list == nil {
		return
	}
	atLevel := func(parent *element, name string) *element {
		for _, e := range parent.inside()[:min(len(parent.inside()), 8*mostLevels)] {
			if e.name == name && e.number("ilvl", 0) == level {
				return e
			}
		}
		return nil
	}
	kind := atLevel(r.listKinds[list.at("abstractNumId").get("val")], "lvl")
	if r.counts[id] == nil {
		r.counts[id] = new([mostLevels]int)
	}
	counts := r.counts[id]
	b.depth, b.marker = level+1, numbered(atLevel(list, "lvlOverride").at("startOverride").number("val", kind.at("start").number("val", 1))+counts[level])
	if format := kind.at("numFmt").get("val"); format == "none" || kind != nil && kind.at("lvlText").get("val") == " " {
		b.marker = ""
	} else if format == "bullet" || format == "" {
		b.marker = bullet
	} else if format != "decimal" {
		r.leftOut[counting] = true
	}
	counts[level]++
	clear(counts[level+1:])
}

func (l look) withWord(properties *element) look {
	for _, p := range properties.inside() {
		switch on := !slices.Contains([]string{"0", "false", "off"}, p.get("val")); p.name {
		case "b":
			l.bold = on
		case "i":
			l.italic = on
		case "strike", "dstrike":
			l.struck = on
		case "vanish":
			l.hidden = on
		case "position": // in half points, of which one is only a nudge
			if height, _ := strconv.Atoi(p.get("val")); height < -1 || height > 1 {
				l.raised, l.lowered = height > 0, height < 0
			}
		case "vertAlign":
			l.raised, l.lowered = p.get("val") == "superscript", p.get("val") == "subscript"
		}
	}
	return l
}

// run follows the fields even of a paragraph that is not wanted.
func (r *wordReader) run(b *block, run *element, l look, wanted bool) {
	for _, style := range slices.Backward(r.ancestry(run.at("rPr", "rStyle"))) {
		l = l.withWord(style.at("rPr"))
	}
	l = l.withWord(run.at("rPr"))
	for _, e := range r.contents(run) {
		if r.followField(e) || !wanted {
			continue
		}
		switch e.name {
		case "t":
			r.add(b, strings.ReplaceAll(e.words(), "\n", " "), l)
		case "tab":
			r.add(b, "\t", l)
		case "br", "cr":
			r.add(b, "\n", l)
		case "noBreakHyphen":
			r.add(b, "\u2011", l)
		case "footnoteReference", "endnoteReference":
			if note := r.notes[e.name][e.get("id")]; note != nil {
				delete(r.notes[e.name], e.get("id")) // a note is read once, even if it cites itself
				inner := *r
				inner.notes, inner.fields = nil, nil
				r.addNote(b, l, func() []block { return inner.blocks(note) })
			}
		default:
			r.skip(e, wordSkipped)
		}
	}
}

// followField reports whether an element is a field's own, or lies in one that is not shown.
func (r *wordReader) followField(e *element) bool {
	last := len(r.fields) - 1
	switch kind := e.get("fldCharType"); {
	case e.name == "fldChar" && kind == "begin":
		r.fields = append(r.fields, field{})
	case last < 0:
		return e.name == "instrText"
	case e.name == "fldChar" && kind == "separate":
		r.fields[last].shown = r.isTyped(r.fields[last].instruction) && (last == 0 || r.fields[last-1].shown)
	case e.name == "fldChar":
		r.fields = r.fields[:last]
	case e.name == "instrText":
		if len(r.fields[last].instruction) < 100 { // only its first word counts
			r.fields[last].instruction += e.words()
		}
	default:
		return !r.fields[last].shown
	}
	return true
}
