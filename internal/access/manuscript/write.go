package manuscript

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A line of verse keeps an indent of two to mostIndent spaces, with a tab for tabWidth.
const mostIndent, tabWidth = 40, 4

// A writer turns blocks into Markdown in which the document's text stays text.
type writer struct {
	names *striker
	// meant gathers the words and numbers that the page is to show.
	meant *strings.Builder
}

func (d *document) markdown(names *striker) (text []byte, meant string) {
	w := writer{names, &strings.Builder{}}
	texts := w.blocks(d.blocks)
	for i, note := range d.notes {
		w.mean(numbered(i + 1))
		// A note's text begins on a line of its own, where a list or a table is read as one.
		texts = append(texts, fmt.Sprintf("[^%d]:%s", i+1, indent("\n"+cmp.Or(strings.Join(w.blocks(note), "\n\n"), nothing), "    ")))
	}
	if len(texts) == 0 {
		return nil, ""
	}
	return []byte(strings.Join(texts, "\n\n") + "\n"), w.meant.String()
}

func (w writer) mean(words string) { w.meant.WriteString(" " + words + " ") }

// indent leaves the first line as it is.
func indent(text, by string) string { return strings.ReplaceAll(text, "\n", "\n"+by) }

// openItems are those of Markdown's lists within which the next block is written, outermost first.
type openItems []block

// close ends the items of a depth or deeper, and returns the marker of the outermost of them.
func (o *openItems) close(depth int) (marker string) {
	for len(*o) > 0 && (*o)[len(*o)-1].depth >= depth {
		marker, *o = (*o)[len(*o)-1].marker, (*o)[:len(*o)-1]
	}
	return marker
}

func (o openItems) margin() (spaces string) {
	for _, item := range o {
		spaces += strings.Repeat(" ", len(item.marker))
	}
	return spaces
}

// inset shows the depth of a labelled item, as far as no open item does.
func (o openItems) inset(depth int) string {
	if len(o) > 0 {
		depth -= o[len(o)-1].depth
	}
	return strings.Repeat("\u00a0", tabWidth*max(depth-1, 0))
}

func (b block) isNumbered() bool { return b.marker != "" && b.marker != bullet && b.heading == 0 }

func (w writer) blocks(blocks []block) (texts []string) {
	var open openItems
	pauses := pausesIn(blocks)
	for i, b := range blocks {
		if b.isNumbered() {
			w.mean(b.marker)
		}
		text := w.inline(b)
		if b.rows != nil {
			text = w.table(b.rows)
		}
		if text == "" && !b.isNumbered() {
			continue
		} else if pauses[i] {
			texts = append(texts, nothing)
		}
		switch {
		case b.heading > 0:
			text, open = strings.Repeat("#", min(b.heading, 6))+" "+oneLine(text), nil
		case b.marker != "":
			before := open.close(b.depth)
			outer := open.margin()
			if open = append(open, b); !follows(b.marker, before) {
				texts = append(texts, outer+apart)
			}
			text = outer + b.marker + indent(cmp.Or(text, nothing), open.margin())
		case b.depth > 0 && b.labelled:
			open.close(b.depth)
			text = open.margin() + open.inset(b.depth) + indent(text, open.margin())
		case b.depth > 0:
			open.close(b.depth + 1)
			text = open.margin() + indent(text, open.margin())
		case b.quote:
			text, open = "> "+indent(text, "> "), nil
		default:
			open = nil
		}
		texts = append(texts, text)
	}
	return texts
}

// pausesIn marks the paragraphs that begin a stanza or a scene: more blank ones stand before them than usually do in this text.
func pausesIn(blocks []block) map[int]bool {
	gaps, counts, gap, inText := map[int]int{}, []int{0, 0, 0}, 0, false
	for i, b := range blocks {
		switch {
		case b.heading > 0, b.depth > 0, b.rows != nil:
			gap, inText = 0, false
		case b.blank:
			gap++
		case len(b.spans) > 0:
			if inText {
				gaps[i] = gap
				counts[min(gap, len(counts)-1)]++
			}
			gap, inText = 0, true
		}
	}
	usual, pauses := slices.Index(counts, slices.Max(counts)), map[int]bool{}
	for i, gap := range gaps {
		pauses[i] = gap > usual
	}
	return pauses
}

func oneLine(text string) string { return strings.ReplaceAll(text, lineBreak, " ") }

func (w writer) table(rows [][][]block) string {
	var lines []string
	columns := 0
	for _, row := range rows {
		columns = max(columns, len(row))
	}
	for i, row := range rows {
		var cells []string
		for _, cell := range row {
			cells = append(cells, strings.Join(w.flat(cell), " "))
		}
		if i > 0 {
			lines = append(lines, "| "+strings.Join(cells, " | ")+" |")
		} else {
			lines = append(lines, "| "+strings.Join(append(cells, make([]string, columns-len(cells))...), " | ")+" |", strings.Repeat("| --- ", columns)+"|")
		}
	}
	if columns == 0 {
		return ""
	}
	return strings.Join(lines, "\n")
}

// flat returns the paragraphs of a cell, and of any table in it.
func (w writer) flat(blocks []block) (texts []string) {
	for _, b := range blocks {
		number := ""
		if b.isNumbered() {
			number = b.marker
			w.mean(number)
		}
		texts = append(texts, number+oneLine(w.inline(b)))
		for _, row := range b.rows {
			for _, cell := range row {
				texts = append(texts, w.flat(cell)...)
			}
		}
	}
	return texts
}

const (
	lineBreak = "\\\n"
	// apart keeps two marks from being read as one. It shows nothing.
	apart = "<!-- -->"
	// nothing is a paragraph that shows nothing.
	nothing = "&nbsp;"
)

var (
	escaper = strings.NewReplacer(
		`\`, `\\`, "*", `\*`, "_", `\_`, "`", "\\`", "[", `\[`, "]", `\]`, "<", `\<`, ">", `\>`, "&", `\&`, "~", "&#126;", "|", `\|`, "#", `\#`,
		"\r", " ",
	)
	// addressBreaker keeps the renderer from making a link of an address, within which no escape would count.
	addressBreaker = strings.NewReplacer("://", `\://`, "@", `\@`, "www.", `www\.`)
	// afterNote matches what would make a link or a definition of a note's mark.
	afterNote = regexp.MustCompile(`(\[\^\d+\])([(:])`)
	// blockStart matches what would make a line something else than a paragraph's.
	blockStart = regexp.MustCompile(`^(\d*)([-+=.):;])`)
)

func inWord(r rune) bool { return unicode.In(r, unicode.L, unicode.M, unicode.N) }

func (w writer) inline(b block) string {
	var text strings.Builder
	marked := false // the text ends in a mark
	spans := w.names.fromText(b.spans)
	for _, s := range spans {
		if w.meant.WriteString(s.text); s.note > 0 {
			w.mean(strconv.Itoa(s.note))
		}
	}
	w.mean("")
	for i := 0; i < len(spans); {
		s := spans[i]
		if i++; s.note > 0 {
			fmt.Fprintf(&text, "[^%d]", s.note)
			marked = false
			continue
		}
		joined := []string{s.text}
		for ; i < len(spans) && spans[i].note == 0 && spans[i].look == s.look; i++ {
			joined = append(joined, spans[i].text)
		}
		if b.heading > 0 {
			s.look = look{struck: s.look.struck}
		}
		// A mark counts only beside a letter, so other characters at the ends stay outside.
		whole, edge := strings.Join(joined, ""), func(r rune) bool { return !inWord(r) }
		rest := strings.TrimLeftFunc(whole, edge)
		before, core := whole[:len(whole)-len(rest)], strings.TrimRightFunc(rest, edge)
		opening, closing := s.look.marks()
		if s.look.struck && strings.TrimSpace(whole) != core {
			writeStruckSigns(&text, before, core, rest[len(core):], s.look)
			marked = false
			continue
		}
		if core == "" || opening == "" {
			text.WriteString(escaper.Replace(whole))
			marked = marked && whole == ""
			continue
		} else if before == "" && (marked || s.look.struck && text.Len() > 0) {
			text.WriteString(apart)
		}
		text.WriteString(escaper.Replace(before) + opening + escaper.Replace(core) + closing + escaper.Replace(rest[len(core):]))
		if marked = len(core) == len(rest); marked && s.look.struck {
			text.WriteString(apart)
		}
	}
	return joinLines(afterNote.ReplaceAllString(addressBreaker.Replace(text.String()), `$1\$2`), b.heading == 0 && b.depth == 0)
}

// writeStruckSigns also strikes the signs before and after some words, which would otherwise read as if they stood.
func writeStruckSigns(text *strings.Builder, before, words, after string, l look) {
	opening, closing := look{bold: l.bold && words != "", italic: l.italic && words != ""}.marks()
	whole := escaper.Replace(before) + opening + escaper.Replace(words) + closing + escaper.Replace(after)
	shown := strings.TrimSpace(whole)
	lead, trail, _ := strings.Cut(whole, shown)
	if last, _ := utf8.DecodeLastRuneInString(text.String()); lead == "" && text.Len() > 0 && !unicode.IsSpace(last) {
		lead = apart
	}
	text.WriteString(lead + "~~" + shown + "~~" + apart + trail)
}

// joinLines drops the blank lines at a paragraph's ends.
func joinLines(text string, keepIndents bool) string {
	var lines []string
	for line := range strings.SplitSeq(strings.TrimRightFunc(text, unicode.IsSpace), "\n") {
		rest := strings.TrimLeftFunc(line, unicode.IsSpace)
		if rest == "" && lines == nil {
			continue
		}
		margin := line[:len(line)-len(rest)]
		width := min(utf8.RuneCountInString(margin)+(tabWidth-1)*strings.Count(margin, "\t"), mostIndent)
		if width < 2 || rest == "" || !keepIndents {
			width = 0
		}
		if line = strings.TrimRight(strings.ReplaceAll(rest, "\t", " "), " "); strings.HasSuffix(line, `\`) { // or the renderer takes it for part of the break
			line += " "
		}
		lines = append(lines, strings.Repeat("\u00a0", width)+blockStart.ReplaceAllString(line, `$1\$2`))
	}
	return strings.Join(lines, lineBreak)
}

func (l look) marks() (opening, closing string) {
	for _, m := range []struct {
		on   bool
		mark string
	}{{l.struck, "~~"}, {l.bold, "**"}, {l.italic, "*"}} {
		if m.on {
			opening, closing = opening+m.mark, m.mark+closing
		}
	}
	return opening, closing
}
