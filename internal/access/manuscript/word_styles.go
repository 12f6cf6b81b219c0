package manuscript

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// wordProperties lists, for each holder of properties, those that are read elsewhere or change no word whatever their value.
// Any other is told of. A run's properties whose values matter are in with.
var wordProperties = map[string]map[string]bool{
	"rPr": setOf(`rStyle bCs iCs szCs caps smallCaps u em bdr outline shadow emboss imprint effect lang noProof kern rtl cs snapToGrid webHidden specVanish
		fitText eastAsianLayout oMath ins del moveFrom moveTo rPrChange ligatures numForm numSpacing stylisticSets cntxtAlts glow reflection textOutline props3d scene3d`),
	"pPr": setOf(`pStyle numPr rPr shd framePr sectPr spacing ind jc tabs pBdr outlineLvl keepNext keepLines pageBreakBefore widowControl contextualSpacing
		suppressLineNumbers suppressAutoHyphens suppressOverlap kinsoku wordWrap overflowPunct topLinePunct autoSpaceDE autoSpaceDN bidi adjustRightInd
		snapToGrid mirrorIndents textDirection textAlignment textboxTightWrap divId cnfStyle pPrChange collapsed`),
	"lvl":  setOf(`start numFmt lvlRestart pStyle isLgl suff lvlText lvlPicBulletId legacy lvlJc pPr rPr`),
	"trPr": setOf(`gridBefore gridAfter wBefore wAfter del hidden ins trHeight tblHeader cantSplit jc tblCellSpacing cnfStyle divId trPrChange`),
	"tcPr": setOf(`gridSpan hMerge vMerge cellDel shd cellIns tcW tcBorders tcMar noWrap textDirection tcFitText vAlign hideMark headers cnfStyle tcPrChange`),
}

// areKnown reports whether all of some properties are on their list.
func areKnown(properties *element) bool {
	return !slices.ContainsFunc(properties.inside(), func(p *element) bool { return p.name != "" && !wordProperties[properties.name][p.name] })
}

// wordStyles works out the pen of each place in a document.
type wordStyles struct {
	byID       map[string]*element
	defaults   *element
	usualStyle string // that of a paragraph which names none
	fontNamed  func(string) font
}

func newWordStyles(styles *element, known fonts) wordStyles {
	s := wordStyles{byID: styles.index("style", "styleId"), defaults: styles.at("docDefaults"), fontNamed: known.named}
	for _, style := range styles.inside() {
		if usual := style.get("default"); style.get("type") == "paragraph" && usual != "" && !isOff(usual) {
			s.usualStyle = style.get("styleId")
		}
	}
	return s
}

func (s wordStyles) ancestry(id string) []*element {
	return ancestry(s.byID, id, func(style *element) string { return style.at("basedOn").get("val") })
}

func isOff(value string) bool { return value == "0" || value == "false" || value == "off" }

func isOn(property *element) bool { return property != nil && !isOff(property.get("val")) }

// isFlat reports whether a line or a row has a fixed height, in twentieths of a point, in which no text can be read.
func isFlat(e *element, rule, height string) bool {
	return e.get(rule) == "exact" && e.number(height, 1e6) <= 20*tinyPoints
}

func (s wordStyles) paragraphPen(p pen, own *element, styles []*element) pen {
	var shading *element
	take := func(properties *element) {
		shading = cmp.Or(properties.at("shd"), shading)
		p.odd = p.odd || !areKnown(properties) || isFlat(properties.at("spacing"), "lineRule", "line")
	}
	take(s.defaults.at("pPrDefault", "pPr"))
	for _, style := range slices.Backward(styles) {
		take(style.at("pPr"))
		p = s.with(p, style.at("rPr"))
	}
	take(own)
	p.ground = cmp.Or(wordShading(shading), p.ground)
	return p
}

func (s wordStyles) runPen(p pen, own *element) pen {
	for _, style := range slices.Backward(s.ancestry(own.at("rStyle").get("val"))) {
		p = s.with(p, style.at("rPr"))
	}
	return s.with(p, own)
}

// with applies a run's properties.
func (s wordStyles) with(p pen, properties *element) pen {
	for _, e := range properties.inside() {
		value := e.get("val")
		figure, err := strconv.ParseFloat(strings.TrimSuffix(strings.TrimSuffix(value, "%"), "pt"), 64)
		switch e.name {
		case "":
		case "b":
			p.bold = isOn(e)
		case "i":
			p.italic = isOn(e)
		case "strike":
			p.struck = isOn(e)
		case "dstrike":
			p.struckTwice = isOn(e)
		case "vanish":
			p.hidden = isOn(e)
		case "position": // in half points, of which one is only a nudge
			if figure < -1 || figure > 1 {
				p.raised, p.lowered = figure > 0, figure < 0
			}
		case "vertAlign":
			p.raised, p.lowered = value == "superscript", value == "subscript"
		case "sz": // in half points
			p.tiny = err == nil && figure <= 2*tinyPoints
		case "w":
			p.squeezed = err == nil && figure > 0 && figure <= tinyPercent
		case "spacing": // in twentieths of a point, by which letters may lie on each other
			p.odd = p.odd || figure < -20*tinyPoints
		case "color":
			p.ink = wordColour(e, "val", "themeColor")
		case "textFill": // it overrules the colour
			p.transparent, p.odd = e.at("noFill") != nil, true
		case "highlight":
			digits, known := highlights[value]
			p.highlight, p.odd = colourOf(digits), p.odd || !known
		case "shd":
			p.shading = wordShading(e)
		case "rFonts":
			p.asciiFont, p.otherFont = s.font(e, "ascii", p.asciiFont), s.font(e, "hAnsi", p.otherFont)
		default:
			p.odd = p.odd || !wordProperties["rPr"][e.name]
		}
	}
	return p
}

func (s wordStyles) font(fonts *element, slot string, inherited font) font {
	if fonts.get(slot+"Theme") != "" {
		return plainFont
	} else if name := fonts.get(slot); name != "" {
		return s.fontNamed(name)
	}
	return inherited
}

var highlights = map[string]string{
	"none": "", "black": "000000", "white": "ffffff", "red": "ff0000", "green": "00ff00", "blue": "0000ff", "cyan": "00ffff", "magenta": "ff00ff", "yellow": "ffff00",
	"darkRed": "800000", "darkGreen": "008000", "darkBlue": "000080", "darkCyan": "008080", "darkMagenta": "800080", "darkYellow": "808000",
	"darkGray": "808080", "lightGray": "c0c0c0",
}

// wordColour reads a colour, which Word stores beside the name that it has in the theme. Other programs may store only that.
func wordColour(e *element, value, theme string) colour {
	named := map[string]colour{"background1": white, "light1": white, "text1": black, "dark1": black}
	return cmp.Or(colourOf(e.get(value)), named[e.get(theme)])
}

// wordShading returns the colour of a pattern over a fill.
func wordShading(shading *element) colour {
	if shading == nil {
		return colour{}
	}
	pattern, fill, share := shading.get("val"), wordColour(shading, "fill", "themeFill"), 0.5
	if percent, err := strconv.ParseUint(strings.TrimPrefix(pattern, "pct"), 10, 8); err == nil {
		share = min(float64(percent)/100, 1)
	}
	switch pattern {
	case "nil":
		return colour{}
	case "clear", "":
		return fill
	case "solid":
		share = 1
	}
	return cmp.Or(wordColour(shading, "color", "themeColor"), black).over(cmp.Or(fill, white), share)
}
