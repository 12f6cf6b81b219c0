package manuscript

import (
	"cmp"
	"slices"
	"strings"
)

func isVisible(e *element) bool { return cmp.Or(e.get("visibility"), "visible") == "visible" }

func (r *openReader) rows(parent *element, with pen) (rows [][][]block) {
	for _, e := range parent.inside() {
		switch e.name {
		case "table-header-rows", "table-rows", "table-row-group", "table-columns", "table-header-columns", "table-column-group":
			if e.get("display") == "false" {
				r.drop(e, hidden)
			} else {
				rows = append(rows, r.rows(e, with)...)
			}
		case "table-column":
			if !isVisible(e) {
				r.tell(merging)
			}
		case "table-row":
			if e.number("number-rows-repeated", 1) > 1 && strings.TrimSpace(e.words()) != "" {
				r.tell(merging) // LibreOffice shows it once
			}
			if isVisible(e) {
				rows = append(rows, repeated(r.document, e, "number-rows-repeated", func() [][]block { return r.row(e, r.boxPen(with, e.name, e)) })...)
			} else {
				r.drop(e, hidden)
			}
		case "title", "desc":
		default:
			if !r.followChange(e) {
				r.skip(e, openSkipped)
			}
		}
	}
	return rows
}

// row has a cell for each column. The columns that a cell spans may or may not have elements of their own.
func (r *openReader) row(row *element, with pen) (cells [][]block) {
	spanned := 0 // the columns that no element has stood for yet
	for _, e := range row.inside() {
		switch e.name {
		case "table-cell":
			cells = append(cells, r.emptyCells(spanned)...)
			spanned = e.number("number-columns-spanned", 1) - 1
			cells = append(cells, repeated(r.document, e, "number-columns-repeated", func() []block { return r.cell(e, with) })...)
		case "covered-table-cell":
			if strings.TrimSpace(e.words()) != "" {
				r.drop(e, hidden)
			}
			n := e.number("number-columns-repeated", 1)
			cells, spanned = append(cells, r.emptyCells(n)...), spanned-n
		default:
			r.skip(e, openSkipped)
		}
	}
	return cells
}

func (r *openReader) cell(e *element, with pen) []block {
	if e.number("number-columns-spanned", 1) > 1 || e.number("number-rows-spanned", 1) > 1 || e.at("table") != nil {
		r.tell(merging)
	}
	hasValue := cmp.Or(e.get("value"), e.get("date-value"), e.get("time-value"), e.get("boolean-value"), e.get("string-value")) != ""
	if hasValue && strings.TrimSpace(e.words()) == "" {
		r.tell(filledIn)
	}
	return r.text(e, r.boxPen(with, e.name, e))
}

// repeated reads a row or a cell once, and returns as many as it stands for. Each takes room, so no number can exhaust memory.
func repeated[T any](d *document, e *element, attribute string, read func() T) []T {
	n := max(e.number(attribute, 1), 1)
	if n > 1 && e.has("list") {
		d.tell(counting)
	}
	before := d.room
	one := read()
	d.room--
	if each := before - d.room; d.room < 0 || n-1 > d.room/each {
		d.room = -1
		return nil
	}
	d.room -= (n - 1) * (before - d.room)
	return slices.Repeat([]T{one}, n)
}
