package manuscript

import (
	"cmp"
	"path"
	"slices"
	"strconv"
	"strings"
)

// wordSkipped are the elements that are known not to be taken, by what they show.
var wordSkipped = kindsOf(map[string]string{
	pictures: "drawing pict object contentPart",
	formulas: "oMath oMathPara",
	comments: "commentReference",
	deleted:  "del moveFrom delText",
	filledIn: "pgNum dayShort dayLong monthShort monthLong yearShort yearLong",
	"": `pPr rPr sectPr tblPr tblPrEx tblGrid trPr tcPr smartTagPr customXmlPr bookmarkStart bookmarkEnd proofErr permStart permEnd
		commentRangeStart commentRangeEnd moveFromRangeStart moveFromRangeEnd moveToRangeStart moveToRangeEnd customXmlInsRangeStart
		customXmlInsRangeEnd customXmlDelRangeStart customXmlDelRangeEnd lastRenderedPageBreak softHyphen footnoteRef endnoteRef annotationRef`,
})

// A wordReader reads Office Open XML.
type wordReader struct {
	*document
	wordStyles
	lists  *wordLists
	notes  map[string]*wordNotes // by the element that cites them; nil within a note
	page   pen
	fields []field // those that are open; one may span paragraphs
}

// wordNotes are a document's footnotes, or its endnotes.
type wordNotes struct {
	byID  map[string]*element
	cited int
	// fromOne says that they are counted in figures from 1 throughout the document.
	fromOne bool
	lists   *wordLists
}

func readWord(a *archive, d *document) {
	main := "word/document.xml"
	for _, relation := range a.part("_rels/.rels").inside() {
		if strings.HasSuffix(relation.get("Type"), "/officeDocument") {
			main = strings.TrimPrefix(relation.get("Target"), "/")
		}
	}
	beside := partsBeside(a, main)
	top := a.part(main)
	body, numbering := top.at("body"), beside("numbering")
	if body == nil {
		a.fail(ErrDamaged)
	}
	for name, declared := range beside("fontTable").index("font", "name") {
		d.fonts.declare(name, name, slices.Contains([]string{"02", "2"}, declared.at("charset").get("val")))
	}
	r := &wordReader{document: d, wordStyles: newWordStyles(beside("styles"), d.fonts), notes: map[string]*wordNotes{}}
	r.lists = newWordLists(numbering)
	settings := beside("settings")
	for kind, numerals := range map[string]string{"footnote": "decimal", "endnote": "lowerRoman"} {
		r.notes[kind+"Reference"] = &wordNotes{
			byID: beside(kind+"s").index(kind, "id"), lists: newWordLists(numbering), fromOne: countsFromOne(kind+"Pr", numerals, settings, body),
		}
	}
	properties := a.part("docProps/core.xml")
	d.authors = append(strings.Split(properties.at("creator").words(), ";"), properties.at("lastModifiedBy").words())
	for e := range body.all() {
		switch e.name {
		case "headerReference", "footerReference":
			d.tellOfWhole(margins)
		case "lnNumType":
			d.tellOfWhole(filledIn)
		}
	}
	if top.last("body") != body {
		d.tellOfWhole(unknown)
	}
	r.page = r.with(pen{ground: wordColour(top.at("background"), "color", "themeColor")}, r.defaults.at("rPrDefault", "rPr"))
	d.blocks = r.blocks(body, r.page)
	if len(r.fields) > 0 { // all after its start has been lost
		a.fail(ErrDamaged)
	}
}

// partsBeside finds a part by its kind, under the name that the main part gives it, or else the usual one.
func partsBeside(a *archive, main string) func(kind string) *element {
	folder, name := path.Split(main)
	named := map[string]string{}
	for _, relation := range a.part(folder + "_rels/" + name + ".rels").inside() {
		named[path.Base(relation.get("Type"))] = relation.get("Target")
	}
	return func(kind string) *element {
		if target, fromTop := strings.CutPrefix(named[kind], "/"); fromTop {
			return a.part(target)
		}
		return a.part(path.Join(folder, cmp.Or(named[kind], kind+".xml")))
	}
}

// countsFromOne reads all the settings for one kind of notes, which otherwise count in some numerals.
func countsFromOne(settings, numerals string, parts ...*element) bool {
	for _, part := range parts {
		for e := range part.all() {
			if e.name != settings {
				continue
			}
			restarts, format := cmp.Or(e.at("numRestart").get("val"), "continuous") != "continuous", e.at("numFmt").get("val")
			if restarts || e.at("numStart").number("val", 1) != 1 || format != "" && format != "decimal" {
				return false
			}
			numerals = cmp.Or(format, numerals)
		}
	}
	return numerals == "decimal"
}

// open calls each for an element's children in order, with those that only wrap others opened.
func (r *wordReader) open(e *element, each func(*element)) {
	for _, child := range e.inside() {
		switch child.name {
		case "hyperlink":
			if child.get("id") != "" {
				r.tell(targets)
			}
			r.open(child, each)
		case "bdo": // it may turn the letters round
			r.tell(formatting)
			r.open(child, each)
		case "ins", "moveTo", "smartTag", "customXml", "dir":
			r.open(child, each)
		case "AlternateContent":
			if child.at("Choice", "drawing") != nil {
				r.tell(pictures)
			} else if len(child.at("Fallback").inside()) == 0 {
				r.tell(unknown)
			}
			r.open(child.at("Fallback"), each)
		case "fldSimple":
			if r.isTyped(child.get("instr"), len(child.inside()) > 0) {
				r.open(child, each)
			}
		case "sdt":
			if isFilledIn(child.at("sdtPr")) {
				r.dropControl(child, each)
			} else {
				r.open(child.at("sdtContent"), each)
			}
		default:
			each(child)
		}
	}
}

// isFilledIn reports whether a content control shows a prompt, or a property other than the title.
func isFilledIn(control *element) bool {
	binding := control.at("dataBinding")
	return control.at("showingPlcHdr") != nil || binding != nil && !strings.Contains(binding.get("xpath"), ":title")
}

// dropControl leaves out a content control. Cells in it keep their columns.
func (r *wordReader) dropControl(control *element, each func(*element)) {
	r.drop(control, filledIn)
	for _, e := range control.at("sdtContent").inside() {
		if e.name == "tc" {
			each(&element{name: e.name, children: []*element{cmp.Or(e.at("tcPr"), &element{})}})
		}
	}
}

func (r *wordReader) blocks(parent *element, around pen) (blocks []block) {
	var begun *wordParagraph // its text goes on in the next paragraph
	end := func() {
		if begun != nil && len(begun.spans) > 0 {
			blocks = append(blocks, r.end(*begun))
		}
		begun = nil
	}
	r.open(parent, func(e *element) {
		switch e.name {
		case "p":
			p := r.paragraph(e, around, begun)
			if begun = nil; p.goesOn {
				begun = &p
			} else if b := r.end(p); p.belongs {
				blocks = append(blocks, b)
			}
		case "tbl":
			end()
			blocks = append(blocks, r.table(e, around))
		default:
			r.skip(e, wordSkipped)
		}
	})
	end()
	return blocks
}

// A wordParagraph has been read, but not yet counted.
type wordParagraph struct {
	block
	belongs bool
	goesOn  bool // its mark is deleted, or it is only a large first letter
	item    wordItem
	mark    pen
}

// paragraph continues the text of one that has begun, if any.
func (r *wordReader) paragraph(e *element, around pen, begun *wordParagraph) (p wordParagraph) {
	own := e.at("pPr")
	styles := r.ancestry(cmp.Or(own.at("pStyle").get("val"), r.usualStyle))
	p.blank, p.belongs, p.item = begun == nil && strings.TrimSpace(e.words()) == "", true, r.itemOf(own, styles)
	for _, style := range styles {
		p.belongs = r.takeStyle(&p.block, style.at("name").get("val")) && p.belongs
	}
	if begun != nil {
		if p.spans = begun.spans; len(p.spans) > 0 && begun.item.list != nil && begun.item != p.item {
			r.tell(counting) // programs differ on which paragraph's number stays
		}
	}
	base := r.paragraphPen(around, own, styles)
	r.runs(&p, e, base)
	p.mark = r.runPen(base, own.at("rPr"))
	isGone := own.at("rPr", "del") != nil || own.at("rPr", "moveFrom") != nil || p.mark.hidden && len(p.spans) == 0
	p.goesOn = isGone || cmp.Or(own.at("framePr").get("dropCap"), "none") != "none"
	return p
}

func (r *wordReader) end(p wordParagraph) block {
	r.number(&p.block, p.item, p.mark)
	if p.belongs {
		r.place(p.block)
	}
	return p.block
}

func (r *wordReader) runs(p *wordParagraph, parent *element, base pen) {
	r.open(parent, func(e *element) {
		if e.name == "r" {
			r.run(p, e, r.runPen(base, e.at("rPr")))
		} else {
			r.skip(e, wordSkipped)
		}
	})
}

// run follows the fields even of a paragraph that does not belong.
func (r *wordReader) run(p *wordParagraph, run *element, with pen) {
	r.open(run, func(e *element) {
		if r.followField(e) || !p.belongs {
			return
		}
		switch b := &p.block; e.name {
		case "t":
			r.add(b, strings.ReplaceAll(e.words(), "\n", " "), with)
		case "tab", "ptab":
			r.add(b, "\t", with)
		case "br", "cr":
			r.add(b, "\n", with)
		case "noBreakHyphen":
			r.add(b, "\u2011", with)
		case "sym":
			r.symbol(b, e, with)
		case "ruby":
			r.tell(readings)
			r.runs(p, e.at("rubyBase"), with)
		case "footnoteReference", "endnoteReference":
			r.note(b, e, with)
		default:
			r.skip(e, wordSkipped)
		}
	})
}

func (r *wordReader) symbol(b *block, e *element, with pen) {
	in := r.fontNamed(e.get("font"))
	with.asciiFont, with.otherFont = in, in
	code, err := strconv.ParseUint(e.get("char"), 16, 16)
	if err != nil || code < ' ' {
		code = signsFrom // which no font has
	}
	r.add(b, string(rune(code)), with)
}

func (r *wordReader) note(b *block, citation *element, with pen) {
	notes, id := r.notes[citation.name], citation.get("id")
	if notes == nil || notes.byID[id] == nil {
		r.tell(noteMarks)
		return
	}
	note, mark := notes.byID[id], ""
	delete(notes.byID, id) // a note is read once, even if it is cited over and over
	if custom := citation.get("customMarkFollows"); custom == "" || isOff(custom) {
		if notes.cited++; notes.fromOne {
			mark = strconv.Itoa(notes.cited)
		}
	}
	inner := *r
	inner.notes, inner.fields, inner.lists = nil, nil, notes.lists
	r.addNote(b, with, mark, func() []block { return inner.blocks(note, r.page) })
}
