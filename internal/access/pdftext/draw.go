package pdftext

import (
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"
)

const (
	// narrowestSpace is the least gap between words, in thousandths of the font's size.
	narrowestSpace = 150
	// shortestWord is how many shapes in a row must be unknown for words to be unread. Signs and bullets stand alone, or are repeated.
	shortestWord = 4
)

// A pen writes down what one page or form shows.
type pen struct {
	*document
	resources types.Dict
	font      *font
	saved     []*font
	page      strings.Builder
	unknown   []string // the different shapes that are unknown, since the last that was known
	last      string   // the letters of the shape before, if the next one touches it and is in the same font
	spans     spans
}

// draw reads a program that may be cut into several streams. A form has the fonts of what draws it, unless it has its own.
func (d *document) draw(streams []types.StreamDict, resources types.Dict, inherited *font, depth int) {
	if !slices.ContainsFunc(streams, func(s types.StreamDict) bool { return !d.drawn[s.StreamOffset] }) {
		return
	}
	var program []byte
	for _, stream := range streams {
		if own := d.dict(stream.Dict["Resources"]); own != nil {
			resources = own
		}
		d.drawn[stream.StreamOffset] = true
		if program = append(append(program, d.unpack(stream)...), '\n'); len(program) > largestStream || depth > deepest {
			d.fail(ErrTooLarge)
			return
		}
	}
	p := &pen{document: d, resources: resources, font: inherited}
	forms := p.run(program)
	d.Page(p.page.String())
	for _, text := range p.spans.readings() {
		d.Page(text)
	}
	for _, form := range forms {
		d.draw([]types.StreamDict{form.StreamDict}, resources, form.font, depth+1)
	}
}

// A drawnForm has the font that was in use when it was drawn.
type drawnForm struct {
	types.StreamDict
	font *font
}

// run returns the forms that the program draws, so that only one program is in memory at a time.
func (p *pen) run(program []byte) (forms []drawnForm) {
	var lastName []byte
	var operands []token
	var actual types.Object // the text that follows the name ActualText among the operands
	seen := map[string]bool{}
	for t := range tokensOf(program) {
		switch t.kind {
		case name:
			lastName = t.value
		case text, number:
			if len(operands) == mostObjects {
				p.fail(ErrTooLarge)
				return nil
			}
			if operands = append(operands, t); t.kind == text && actual == nil && string(lastName) == "ActualText" {
				actual = types.NewHexLiteral(t.value)
			}
		case operator:
			p.spans.follow(string(t.value), operands)
			switch string(t.value) {
			case "BMC", "BDC":
				if actual == nil {
					actual = p.resolve(p.dict(p.resource("Properties", lastName))["ActualText"])
				}
				letters := textOf(actual)
				if p.spans.begin(letters); !p.spend(len(letters)) || p.spans.text.Len() > largestStream {
					p.fail(ErrTooLarge)
					return nil
				}
			case "EMC":
				p.spans.end()
			case "Tj", "TJ":
				p.show(operands)
			case "'", `"`:
				p.move()
				p.show(operands)
			case "Td", "TD", "Tm", "T*", "ET":
				p.move()
			case "Tf":
				p.font, p.last = p.fontOf(p.resource("Font", lastName)), ""
			case "q":
				p.saved = append(p.saved[:min(len(p.saved), mostObjects)], p.font)
			case "Q":
				if last := len(p.saved) - 1; last >= 0 {
					p.font, p.saved = p.saved[last], p.saved[:last]
				}
			case "Do":
				if form, ok := p.resolve(p.resource("XObject", lastName)).(types.StreamDict); ok && !seen[string(lastName)] && p.name(form.Dict["Subtype"]) == "Form" {
					forms, seen[string(lastName)] = append(forms, drawnForm{form, p.font}), true
				}
			}
			operands, actual = operands[:0], nil
		case bracket:
		}
	}
	return forms
}

func (p *pen) resource(kind string, spelt []byte) types.Object {
	name, _ := types.DecodeName(string(spelt)) // a name that is spelt wrongly is of no resource
	return p.dict(p.resources[kind])[name]
}

func (p *pen) move() {
	p.page.WriteByte(' ')
	p.spans.move()
	p.last = ""
}

func (p *pen) show(operands []token) {
	for _, operand := range operands {
		if operand.kind == number {
			if shift, _ := strconv.ParseFloat(string(operand.value), 64); shift <= -narrowestSpace { // no number is no shift
				p.move()
			}
			continue
		}
		for code, letters := range p.font.read(operand.value) {
			if p.page.Len() > largestStream {
				p.fail(ErrTooLarge)
				return
			}
			p.write(code, letters)
		}
	}
}

func (p *pen) write(code, letters string) {
	p.spend(len(letters))
	p.page.WriteString(letters)
	if p.spans.write(letters) {
		p.unknown, p.last = p.unknown[:0], ""
		return
	}
	first, _ := utf8.DecodeRuneInString(letters)
	before, _ := utf8.DecodeLastRuneInString(p.last)
	if isMisleading(first) || letters == unknown && unicode.IsLetter(before) || p.last == unknown && unicode.IsLetter(first) {
		p.fail(ErrNoWords) // one letter is enough to hide a name
	}
	if p.last = letters; letters != unknown {
		p.unknown = p.unknown[:0]
	} else if len(p.unknown) < shortestWord && !slices.Contains(p.unknown, code) {
		if p.unknown = append(p.unknown, code); len(p.unknown) == shortestWord {
			p.fail(ErrNoWords)
		}
	}
}
