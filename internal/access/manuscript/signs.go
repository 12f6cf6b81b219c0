package manuscript

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// A font says what the characters of a text stand for.
type font int

const (
	plainFont  font = iota // themselves
	symbolFont             // Greek letters and mathematical signs, in the order of the font Symbol
	signFont               // signs that wick does not know
)

var (
	symbolFonts = regexp.MustCompile(`^(symbol ?(mt|ps|std)?|standard symbols.*|euclid symbol)$`)
	signFonts   = regexp.MustCompile(`dings|dingbat|^(marlett|mt extra|euclid (extra|math)|monotype sorts|bookshelf symbol|ms outlook|ms reference specialty|wp |starbats|starmath|mathematical ?pi)`)
)

// fonts knows those of one document by their names.
type fonts map[string]font

// declare takes a font's family, and whether the document says that it has signs in place of letters.
func (f fonts) declare(name, family string, ofSigns bool) {
	family, _, _ = strings.Cut(strings.ReplaceAll(strings.ToLower(family), ";", ","), ",")
	switch family = strings.Trim(family, `'" `); {
	case symbolFonts.MatchString(family):
		f[name] = symbolFont
	case family == "opensymbol", family == "starsymbol": // these follow Unicode, whatever they declare
		f[name] = plainFont
	case ofSigns, signFonts.MatchString(family):
		f[name] = signFont
	default:
		f[name] = plainFont
	}
}

func (f fonts) named(name string) font {
	if _, known := f[name]; !known {
		f.declare(name, name, false)
	}
	return f[name]
}

// symbols are the signs of the font Symbol, from the space on.
var symbols = []rune(" !∀#∃%&∋()∗+,−./0123456789:;<=>?≅ΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ[∴]⊥_‾αβχδεφγηιϕκλμνοπθρστυϖωξψζ{|}∼" +
	strings.Repeat(string(lostSign), 0xa0-0x7f) + "€ϒ′≤⁄∞ƒ♣♦♥♠↔←↑→↓°±″≥×∝∂•÷≠≡≈…⏐⎯↵ℵℑℜ℘⊗⊕∅∩∪⊃⊇⊄⊂⊆∈∉∠∇®©™∏√⋅¬∧∨⇔⇐⇑⇒⇓◊⟨®©™∑")

const (
	// lostSign shows readers that a sign is missing, so that −12 cannot become 12.
	lostSign = unicode.ReplacementChar
	// signsFrom starts the 256 characters for private use in which word processors also store a font's signs.
	signsFrom = 0xf000
)

// signs returns the characters that a text shows in its fonts.
func (d *document) signs(text string, p pen) string {
	return strings.Map(func(r rune) rune {
		in, code := p.otherFont, r
		if r>>8 == signsFrom>>8 {
			in, code = max(p.asciiFont, p.otherFont), r-signsFrom
		} else if r <= unicode.MaxASCII {
			in = p.asciiFont
		}
		isItself := in == plainFont || code > unicode.MaxLatin1 || unicode.IsSpace(r)
		sign := rune(lostSign)
		if isItself && (r < 0xe000 || !unicode.Is(unicode.Co, r)) {
			return r
		} else if i := int(code - ' '); in == symbolFont && i >= 0 && i < len(symbols) {
			sign = symbols[i]
		}
		if sign == lostSign {
			d.tell(formulas)
		}
		return sign
	}, text)
}

// Markdown cannot raise or lower text, so figures take the signs that Unicode has for that. Otherwise 10⁶ would become 106.
const levelSigns, raisedSigns, loweredSigns = "0123456789+-−–=()", "⁰¹²³⁴⁵⁶⁷⁸⁹⁺⁻⁻⁻⁼⁽⁾", "₀₁₂₃₄₅₆₇₈₉₊₋₋₋₌₍₎"

func (d *document) shift(text, signs string) string {
	level, shifted := []rune(levelSigns), []rune(signs)
	return strings.Map(func(r rune) rune {
		if i := slices.Index(level, r); i >= 0 {
			return shifted[i]
		} else if unicode.In(r, unicode.L, unicode.N) {
			d.tell(raising)
		}
		return r
	}, text)
}
