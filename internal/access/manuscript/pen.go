package manuscript

import (
	"cmp"
	"encoding/hex"
	"math"
	"strings"
)

// A look is the formatting that a page keeps.
type look struct{ bold, italic, struck bool }

// A pen is all the formatting that decides what a piece of text shows.
type pen struct {
	look
	struckTwice, raised, lowered bool
	hidden                       bool
	tiny, squeezed, transparent  bool
	overtyped                    bool // its line, if it has one, is made of letters such as X
	// odd is set by any property, or value, that is not known to be harmless.
	odd bool
	// The text is in ink. Behind it lie a highlight, its own shading, and the ground of its paragraph, cell or page.
	ink, highlight, shading, ground colour
	// asciiFont is that of the characters of ASCII, and otherFont that of the rest.
	asciiFont, otherFont font
}

// Text of at most so many points, or so many percent of its width or opacity, cannot be read.
const tinyPoints, tinyPercent = 2, 15

// A colour that is not set is automatic in ink, and transparent behind it.
type colour struct {
	rgb [3]byte
	set bool
}

var black, white = colour{set: true}, colour{[3]byte{255, 255, 255}, true}

// colourOf reads six hexadecimal digits. Any other value, such as "auto", is no colour.
func colourOf(value string) colour {
	if rgb, err := hex.DecodeString(strings.TrimPrefix(value, "#")); err == nil && len(rgb) == 3 {
		return colour{[3]byte(rgb), true}
	}
	return colour{}
}

// over returns the colour of a pattern that covers a share of another colour.
func (c colour) over(under colour, share float64) colour {
	for i := range c.rgb {
		c.rgb[i] = byte(share*float64(c.rgb[i]) + (1-share)*float64(under.rgb[i]))
	}
	return c
}

// light is the luminance from 0 to 1, with the 0.05 that a screen's glare adds, so that a ratio of two is their contrast.
func (c colour) light() float64 {
	linear := func(i int) float64 { return math.Pow(float64(c.rgb[i])/255, 2.2) }
	return 0.05 + 0.2126*linear(0) + 0.7152*linear(1) + 0.0722*linear(2)
}

func (c colour) isDark() bool { return c.light() < 0.2 }

func (c colour) isNear(other colour) bool {
	const mostDifference = 32
	for i := range c.rgb {
		if max(c.rgb[i], other.rgb[i])-min(c.rgb[i], other.rgb[i]) > mostDifference {
			return false
		}
	}
	return true
}

// colours returns those of the text and of what lies right behind it. Automatic ink is white on a dark ground.
// Programs differ on a dark highlight or shading, where it is taken to stay black, since that is how people black out words.
func (p pen) colours() (ink, behind colour) {
	ground, automatic := cmp.Or(p.ground, white), black
	behind = cmp.Or(p.highlight, p.shading, ground)
	if ground.isDark() && behind.isDark() {
		automatic = white
	}
	return cmp.Or(p.ink, automatic), behind
}

func (p pen) isUnreadable() bool {
	ink, behind := p.colours()
	return p.tiny || p.squeezed || p.transparent || p.struck && p.overtyped || ink.isNear(behind)
}

func (p pen) isFaint() bool {
	const leastContrast = 1.5
	ink, behind := p.colours()
	a, b := ink.light(), behind.light()
	mayBeBarred := !p.ink.set && behind.isNear(black) // a program that keeps automatic ink black shows a bar
	return mayBeBarred || max(a, b) < leastContrast*min(a, b)
}

// bar stands for words that are blacked out. Its length tells nothing of them.
const bar = "████"

// gap returns what the document shows in place of text that cannot be read.
func (p pen) gap() string {
	if _, behind := p.colours(); behind.isDark() || p.struck && p.overtyped {
		return bar
	}
	return " "
}
