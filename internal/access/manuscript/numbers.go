package manuscript

import (
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

const mostLevels = 10

// A counter has the present number of each level of one list.
type counter struct {
	numbers [mostLevels]int
	begun   [mostLevels]bool
}

// next counts an item. A level above it that has had no item counts as begun, so the first label of a list may be 1.1.
// Each level below begins anew if restarts says so.
func (c *counter) next(level int, start func(level int) int, restarts func(level int) bool) {
	for i := range mostLevels {
		switch {
		case i > level:
			c.begun[i] = c.begun[i] && !restarts(i)
		case !c.begun[i]:
			c.numbers[i], c.begun[i] = start(i), true
		case i == level:
			c.numbers[i]++
		}
	}
}

// The numerals in which a list may count. Each is named as OpenDocument does, but for the letters that go on with aa, bb.
const (
	noNumerals, digits, twoDigits = "", "1", "01, 02, 03, ..."
	smallLetters, capitals        = "a", "A"
	smallRepeated, capsRepeated   = "aa", "AA"
	smallRoman, capitalRoman      = "i", "I"
)

// numeral writes digits for any numerals that it does not know, and tells of that.
func (d *document) numeral(n int, numerals string) (text string) {
	const alphabet, mostSpelt = 26, 3999
	switch {
	case numerals == noNumerals:
		return ""
	case numerals == digits, numerals == twoDigits && n > 9:
		return strconv.Itoa(n)
	case numerals == twoDigits:
		return "0" + strconv.Itoa(n)
	case n < 1, n > mostSpelt:
	case strings.EqualFold(numerals, smallRoman):
		text = roman(n)
	case strings.EqualFold(numerals, smallRepeated):
		text = strings.Repeat(string(rune('a'+(n-1)%alphabet)), 1+(n-1)/alphabet)
	case strings.EqualFold(numerals, smallLetters):
		for rest := n; rest > 0; rest = (rest - 1) / alphabet {
			text = string(rune('a'+(rest-1)%alphabet)) + text
		}
	}
	if text == "" {
		d.tell(counting)
		return strconv.Itoa(n)
	} else if numerals == strings.ToUpper(numerals) {
		return strings.ToUpper(text)
	}
	return text
}

func roman(n int) (text string) {
	values := []int{1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1}
	for i, signs := range strings.Fields("m cm d cd c xc l xl x ix v iv i") {
		text, n = text+strings.Repeat(signs, n/values[i]), n%values[i]
	}
	return text
}

const bullet = "- "

func numbered(n int) string { return strconv.Itoa(n) + ". " }

// follows reports whether Markdown, which counts on from a list's first number, would show an item with its own marker after another.
func follows(marker, before string) bool {
	n, err := strconv.Atoi(strings.TrimSuffix(before, ". "))
	return err != nil || marker == bullet || marker == numbered(n+1)
}

// label begins the item with the number n. Markdown's lists count only in plain figures, so any other label becomes text.
func (d *document) label(b *block, label string, n int, p pen) {
	label, figure := strings.TrimSpace(label), strconv.Itoa(n)
	isPlain := slices.Contains([]string{figure, figure + ".", figure + ")"}, label)
	switch {
	case label == "":
	case p.hidden, p.isUnreadable():
		d.tell(counting)
	case isPlain && b.heading == 0:
		b.marker = numbered(n)
	default:
		var start block
		d.add(&start, label+" ", pen{asciiFont: p.asciiFont, otherFont: p.otherFont})
		b.spans, b.labelled = append(start.spans, b.spans...), true
	}
}

// ticks are the bullets that say something.
const ticks = "☐☑☒✓✔✗✘"

// mark begins an item that is not counted. Its bullet is kept if that is a tick or a word.
func (d *document) mark(b *block, sign string) {
	isWord := utf8.RuneCountInString(sign) > 1 && strings.ContainsFunc(sign, func(r rune) bool { return unicode.In(r, unicode.L, unicode.N) })
	if isWord || strings.ContainsAny(sign, ticks) {
		d.label(b, sign, -1, pen{})
	} else if sign != " " {
		b.marker = bullet
	}
}
