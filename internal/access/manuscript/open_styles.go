package manuscript

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// openProperties matches, for each holder of properties, the attributes that are read elsewhere or change no word whatever their value.
// Any other is told of. Layout is allowed by whole families. Those of text whose values matter are in with.
var openProperties = map[string]*regexp.Regexp{
	"text-properties": regexp.MustCompile(`^(font-.*|(language|country|script|rfc-language-tag)(-.*)?|hyphenat.*|letter-kerning|.*rsid|use-window-font-color|color-lum-.*|` +
		`theme-color|condition|char-shading-value|text-(underline-.*|(line-through|overline)-.*|outline|emphasize|transform|combine.*|shadow|blinking|rotation-.*)|` +
		`(border|padding|shadow).*|writing-mode|text-align|href)$`),
	"paragraph-properties": regexp.MustCompile(`^((margin|padding|border|hyphenation|line|keep|break|background|writing-mode|text-align|tab-stop).*|` +
		`text-(autospace|indent)|auto-text-indent|punctuation-wrap|number-lines|font-independent-line-spacing|contextual-spacing|justify-single-word|` +
		`widows|orphans|shadow|page-number|snap-to-layout-grid|vertical-align|join-border|register-true)$`),
}

// openStyles works out the pen of each place in a document.
type openStyles struct {
	byFamily  map[string]map[string]*element
	defaults  map[string]*element // by family
	fontNamed func(string) font
	harmless  map[[2]string]bool // what openProperties has answered
}

func newOpenStyles(styles *element, known fonts) openStyles {
	s := openStyles{map[string]map[string]*element{}, styles.index("default-style", "family"), known.named, map[[2]string]bool{}}
	for e := range styles.all() {
		switch family := e.get("family"); e.name {
		case "font-face":
			known.declare(e.get("name"), cmp.Or(e.get("font-family"), e.get("name")), e.get("font-charset") == "x-symbol")
		case "style":
			if s.byFamily[family] == nil {
				s.byFamily[family] = map[string]*element{}
			}
			s.byFamily[family][e.get("name")] = e
		}
	}
	return s
}

// ancestry also finds a style that names no family.
func (s openStyles) ancestry(family, name string) []*element {
	if s.byFamily[family][name] == nil {
		family = ""
	}
	return ancestry(s.byFamily[family], name, func(style *element) string { return style.get("parent-style-name") })
}

// layers returns the styles that apply to an element, weakest first.
func (s openStyles) layers(family string, e *element) (styles []*element) {
	const mostClasses = 8
	classes := strings.Fields(e.get("class-names"))
	for _, name := range append(classes[:min(len(classes), mostClasses)], e.get("style-name"), e.get("cond-style-name")) {
		chain := s.ancestry(family, name)
		slices.Reverse(chain)
		styles = append(styles, chain...)
	}
	return styles
}

func (s openStyles) isHarmless(properties *element, attribute string) bool {
	key := [2]string{properties.name, attribute}
	if _, known := s.harmless[key]; !known {
		s.harmless[key] = openProperties[properties.name].MatchString(attribute)
	}
	return s.harmless[key]
}

// fillOf returns the colour that some properties put behind the text, or else the one that they inherit.
func fillOf(properties *element, inherited colour) colour {
	switch fill, background := properties.get("fill"), properties.get("background-color"); {
	case fill == "solid":
		return cmp.Or(colourOf(properties.get("fill-color")), inherited)
	case background != "":
		return colourOf(background)
	}
	return inherited
}

// pageColour returns the colour of the pages, if they all have the same.
func pageColour(common *element) colour {
	layouts, drawn := common.index("page-layout", "name"), common.at("automatic-styles").index("style", "name")
	var colours []colour
	for _, page := range common.index("master-page", "name") {
		ground := fillOf(layouts[page.get("page-layout-name")].at("page-layout-properties"), colour{})
		colours = append(colours, fillOf(drawn[page.get("style-name")].at("drawing-page-properties"), ground))
	}
	if colours = slices.Compact(colours); len(colours) == 1 {
		return colours[0]
	}
	return colour{}
}

// boxPen applies the style of a section, a table, a row or a cell, whose family has the element's name.
func (s openStyles) boxPen(p pen, family string, e *element) pen {
	var own colour
	for _, style := range s.layers(family, e) {
		properties := style.at(family + "-properties")
		own, p.hidden = fillOf(properties, own), p.hidden || properties.get("display") == "false"
		p.odd = p.odd || isTiny(properties.get("row-height"))
		p = s.with(p, style.at("text-properties"))
	}
	p.ground = cmp.Or(own, p.ground)
	return p
}

func (s openStyles) paragraphPen(p pen, e *element) pen {
	var own colour
	for _, style := range slices.Insert(s.layers("paragraph", e), 0, s.defaults["paragraph"]) {
		if properties := style.at("paragraph-properties"); properties != nil {
			own, p.odd = fillOf(properties, own), p.odd || isTiny(properties.get("line-height"))
			for _, a := range properties.attributes {
				p.odd = p.odd || !s.isHarmless(properties, a.Name.Local)
			}
		}
		own, p = fillOf(style.at("graphic-properties"), own), s.with(p, style.at("text-properties"))
	}
	p.ground = cmp.Or(own, p.ground)
	return p
}

func (s openStyles) spanPen(p pen, e *element) pen {
	for _, style := range s.layers("text", e) {
		p = s.with(p, style.at("text-properties"))
	}
	return p
}

var pointsPer = map[string]float64{"pt": 1, "pc": 12, "px": 0.75, "in": 72, "cm": 28.35, "mm": 2.835}

// pointsOf reads a length. A percentage is taken to be of text of the usual size.
func pointsOf(length string) (points float64, ok bool) {
	const usualPoints = 12
	unit := strings.TrimLeft(length, "+-.0123456789")
	figure, err := strconv.ParseFloat(strings.TrimSuffix(length, unit), 64)
	if unit == "%" {
		return figure * usualPoints / 100, err == nil
	}
	return figure * pointsPer[unit], err == nil && pointsPer[unit] != 0
}

func isTiny(length string) bool {
	points, ok := pointsOf(length)
	return ok && points <= tinyPoints
}

func percentOf(value string) float64 {
	percent, _ := strconv.ParseFloat(strings.TrimSuffix(value, "%"), 64) // or else it is a word
	return percent
}

// with applies the properties of text.
func (s openStyles) with(p pen, properties *element) pen {
	if properties == nil {
		return p
	}
	for _, a := range properties.attributes {
		switch name, value := a.Name.Local, a.Value; name {
		case "font-weight":
			p.bold = !slices.Contains([]string{"normal", "100", "200", "300", "400", "500"}, value)
		case "font-style":
			p.italic = value != "normal"
		case "text-line-through-style":
			p.struck = value != "none"
		case "text-line-through-text":
			p.overtyped = strings.TrimSpace(value) != ""
		case "display":
			p.hidden = value != "true"
		case "text-position":
			height, size, _ := strings.Cut(value, " ")
			p.raised, p.lowered = height == "super" || percentOf(height) > 0, height == "sub" || percentOf(height) < 0
			p.odd = p.odd || isTiny(size)
		case "font-size":
			p.tiny = isTiny(value)
		case "text-scale":
			p.squeezed = percentOf(value) <= tinyPercent
		case "opacity":
			p.transparent = percentOf(value) <= tinyPercent && properties.get("use-window-font-color") != "true"
		case "letter-spacing":
			points, _ := pointsOf(value)
			p.odd = p.odd || points < -tinyPoints
		case "text-overline-style": // it may mean a negation, or a figure that recurs
			p.odd = p.odd || value != "none"
		case "color":
			p.ink = colourOf(value)
		case "background-color":
			p.shading = colourOf(value)
		default:
			p.odd = p.odd || !s.isHarmless(properties, name)
		}
	}
	if properties.get("use-window-font-color") == "true" {
		p.ink = colour{}
	}
	if name := cmp.Or(properties.get("font-name"), properties.get("font-family")); name != "" {
		p.asciiFont = s.fontNamed(name)
		if p.asciiFont == plainFont && properties.get("font-name") == "" && properties.get("font-charset") == "x-symbol" {
			p.asciiFont = signFont
		}
		p.otherFont = p.asciiFont
	}
	return p
}
