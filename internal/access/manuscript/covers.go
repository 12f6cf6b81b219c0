package manuscript

import (
	"slices"
	"strings"
)

// People black out words by drawing a box over them. Only the layout of a page says which words those are,
// so no page is made of a document that has such a box.

// isCover reports whether a drawing is a filled box with no words of its own, which floats in front of the text.
func isCover(drawing *element) bool {
	if strings.TrimSpace(wordsShown(drawing)) != "" {
		return false
	}
	switch drawing.name {
	case "drawing":
		anchor := drawing.at("anchor")
		shape := anchor.at("graphic", "graphicData", "wsp", "spPr")
		isInFront := anchor.at("wrapNone") != nil && !slices.Contains([]string{"1", "true"}, anchor.get("behindDoc"))
		return isInFront && shape.at("noFill") == nil && slices.Contains([]string{"rect", "roundRect"}, shape.at("prstGeom").get("prst"))
	case "pict":
		box := drawing.at("rect")
		isFilled := box.get("filled") != "f" && box.at("imagedata") == nil
		return strings.Contains(box.get("style"), "position:absolute") && !strings.Contains(box.get("style"), "z-index:-") && isFilled
	case "rect", "custom-shape":
		isBox := drawing.name == "rect" || strings.Contains(drawing.at("enhanced-geometry").get("type"), "rect")
		return isBox && drawing.get("anchor-type") != "as-char"
	}
	return false
}

// wordsShown leaves out the figures by which a drawing is placed, and its description.
func wordsShown(drawing *element) (words string) {
	for inner := range drawing.all() {
		if inner.name == "p" && strings.TrimSpace(words) == "" {
			words = inner.words()
		}
	}
	return words
}
