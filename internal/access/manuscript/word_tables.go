package manuscript

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

func (r *wordReader) table(e *element, around pen) (table block) {
	r.open(e, func(row *element) {
		switch {
		case row.name != "tr":
			r.skip(row, wordSkipped)
		case row.at("trPr", "del") != nil:
			r.tell(deleted)
		case isOn(row.at("trPr", "hidden")), isFlat(row.at("trPr", "trHeight"), "hRule", "val") && strings.TrimSpace(row.words()) != "":
			r.drop(row, hidden)
		default:
			table.rows = append(table.rows, r.row(e, row, table.rows == nil, around))
		}
	})
	return table
}

// row has a cell for each column of the table's grid.
func (r *wordReader) row(table, row *element, isFirst bool, around pen) [][]block {
	if !areKnown(row.at("trPr")) {
		r.tell(formatting)
	}
	cells := r.emptyCells(row.at("trPr", "gridBefore").number("val", 0))
	r.open(row, func(cell *element) {
		if cell.name != "tc" {
			r.skip(cell, wordSkipped)
			return
		}
		at := map[string]bool{"firstRow": isFirst, "lastRow": row == table.last("tr"), "firstCol": len(cells) == 0, "lastCol": cell == row.last("tc")}
		with := r.cellPen(around, table.at("tblPr"), at, row.at("tblPrEx", "shd"), cell.at("tcPr"))
		cells = append(append(cells, r.cell(cell, with)), r.emptyCells(cell.at("tcPr", "gridSpan").number("val", 1)-1)...)
	})
	return cells
}

func (r *wordReader) cell(cell *element, with pen) []block {
	properties := cell.at("tcPr")
	merge := cmp.Or(properties.at("vMerge"), properties.at("hMerge"))
	switch isCovered := merge != nil && merge.get("val") != "restart"; {
	case properties.at("cellDel") != nil:
		r.tell(deleted)
		return nil
	case isCovered:
		if strings.TrimSpace(cell.words()) != "" {
			r.drop(cell, hidden)
		}
		return nil
	case merge != nil, properties.at("gridSpan").number("val", 1) > 1, cell.at("tbl") != nil:
		r.tell(merging)
	}
	return r.blocks(cell, with)
}

// tableEdges are the parts of a table that its style may set apart, weakest first, each with the attribute and the bit that turn it on.
var tableEdges = []struct {
	name, attribute string
	bit             uint64
}{{"firstCol", "firstColumn", 0x80}, {"lastCol", "lastColumn", 0x100}, {"firstRow", "firstRow", 0x20}, {"lastRow", "lastRow", 0x40}}

// cellPen applies a table's style, and the shading of the table, the row and the cell. The cell lies at some edges.
func (s wordStyles) cellPen(p pen, table *element, at map[string]bool, rowShading, cell *element) pen {
	styles := s.ancestry(table.at("tblStyle").get("val"))
	slices.Reverse(styles)
	layers := slices.Clone(styles)
	bits, _ := strconv.ParseUint(cmp.Or(table.at("tblLook").get("val"), "a0"), 16, 16) // an unreadable value turns all off
	for _, edge := range tableEdges {
		value := table.at("tblLook").get(edge.attribute)
		if on := value == "" && bits&edge.bit != 0 || value != "" && !isOff(value); !on || !at[edge.name] {
			continue
		}
		for _, style := range styles {
			layers = append(layers, style.with("tblStylePr", "type", edge.name))
		}
	}
	for _, layer := range layers {
		p = s.with(p, layer.at("rPr"))
		p.ground = cmp.Or(wordShading(layer.at("tcPr", "shd")), wordShading(layer.at("tblPr", "shd")), p.ground)
	}
	p.ground = cmp.Or(wordShading(cell.at("shd")), wordShading(rowShading), wordShading(table.at("shd")), p.ground)
	p.odd = p.odd || !areKnown(cell)
	return p
}
