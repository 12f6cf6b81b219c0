package pdftext

import (
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Some scripts join their letters, or draw them in another order than they are typed. A span of a page then gives the actual text of its shapes.

// inLine stands where the pen has moved within a line, which may be between two words or two syllables.
const inLine = "\x00"

// spans writes down a page as it was typed.
type spans struct {
	text   strings.Builder
	depth  int    // of the spans that are open
	giver  int    // the depth of the one that gives the text, or 0
	actual string // what that gives, until it is written
	isUsed bool

	moved           bool
	height, written float64 // of the pen, and of the last letters
}

// follow keeps the pen's height through one operator.
func (s *spans) follow(operator string, operands []token) {
	switch operator {
	case "BT":
		s.height = 0
	case "Tm", "Td", "TD":
		if operator == "Tm" {
			s.height = 0
		}
		if len(operands) > 0 {
			rise, _ := strconv.ParseFloat(string(operands[len(operands)-1].value), 64) // no number is no rise
			s.height += rise
		}
	case "T*", "'", `"`:
		s.height-- // any other height is another line
	}
}

func (s *spans) begin(actual string) {
	if s.depth++; s.giver == 0 && actual != "" {
		s.giver, s.actual, s.isUsed = s.depth, actual, true
	}
}

func (s *spans) end() {
	if s.depth == s.giver {
		s.write("") // the span may be of a picture
		s.giver, s.moved = 0, false
	}
	s.depth = max(0, s.depth-1)
}

func (s *spans) move() { s.moved = true }

// write takes the letters of a shape, and reports whether a span has given others in their place.
func (s *spans) write(letters string) (isGiven bool) {
	const slack = 0.1 // for rounding
	if isGiven = s.giver != 0; isGiven {
		letters, s.actual = s.actual, ""
	}
	if first, _ := utf8.DecodeRuneInString(letters); letters != "" && !unicode.IsMark(first) { // a mark belongs to the letter before it, wherever it is
		if s.height > s.written+slack || s.height < s.written-slack {
			s.text.WriteByte(' ')
		} else if s.moved {
			s.text.WriteString(inLine)
		}
		s.written = s.height
	}
	s.text.WriteString(letters)
	s.moved = false
	return isGiven
}

// readings takes the moves within lines once for spaces and once for nothing. There are none if no span gave a text.
func (s *spans) readings() []string {
	if !s.isUsed {
		return nil
	}
	text := s.text.String() + s.actual
	return []string{strings.ReplaceAll(text, inLine, " "), strings.ReplaceAll(text, inLine, "")}
}

// isMisleading reports whether a shape needs a span to be read. It is a vowel of South Asia that is drawn before the consonant
// that it follows, or a radical that a font gives in the place of a Chinese character.
func isMisleading(r rune) bool {
	return r >= 0x900 && strings.ContainsRune(earlyVowels, r) || r >= 0x2e80 && r <= 0x2ef3
}

const earlyVowels = "\u093f\u09bf\u09c7\u09c8\u0a3f\u0abf\u0b47\u0bc6\u0bc7\u0bc8\u0d46\u0d47\u0d48\u0dd9\u0ddb\u1031\u17c1\u17c2\u17c3"
