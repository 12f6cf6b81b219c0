package manuscript

import (
	"bytes"
	"fmt"
	"html"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
)

// A passage is a piece of a document in both formats, with the words that it shows.
type passage struct {
	word, open, shows string
	// doubtful says that a page may differ there, if it quotes the place.
	doubtful bool
}

// A drawing makes one document at random, and knows what that shows.
type drawing struct {
	*rand.Rand
	wordNumbering, openStyles, wordNotes strings.Builder
	notes                                []string
	ids                                  int
}

func pick[T any](d *drawing, from ...T) T { return from[d.IntN(len(from))] }

func (d *drawing) id() int {
	d.ids++
	return d.ids
}

// secret is in all that nobody can read in the document, and drawnAuthor in its properties.
const secret, drawnAuthor = "Informant", "Jürgen Kołodziej"

func wordRun(properties, text string) string {
	return "<r><rPr>" + properties + "</rPr><t>" + html.EscapeString(text) + "</t></r>"
}

func plain(text string) passage {
	return passage{word: wordRun("", text), open: html.EscapeString(text), shows: text}
}

// styled takes the properties of each format.
func (d *drawing) styled(word, open, text, shows string, doubtful bool) passage {
	id := d.id()
	fmt.Fprintf(&d.openStyles, `<style name="s%d" family="text"><text-properties %s/></style>`, id, open)
	return passage{wordRun(word, text), fmt.Sprintf(`<span style-name="s%d">%s</span>`, id, html.EscapeString(text)), shows, doubtful}
}

var typedPieces = strings.Fields(`salt 5 1. 2.1 - + * _ ~ # | \ : ( ) ! < > & [x](y) [^1] {#a} --- https://a.example/Salt_road https://a.example/~k?a=1&b=2 ` +
	"www.a.example/x_y k_l@a.example ftp://a.example/* http: // www . ` é 灯台")

func (d *drawing) phrase() passage {
	typed := pick(d, typedPieces...) + pick(d, " ", "")
	switch d.IntN(16) {
	case 0:
		c := pick(d, [3]string{`<b/>`, `font-weight="bold"`}, [3]string{`<i/>`, `font-style="italic"`}, [3]string{`<strike/>`, `text-line-through-style="solid"`},
			[3]string{`<color val="FFFFFF"/><highlight val="black"/>`, `color="#ffffff" background-color="#000000"`},
			[3]string{`<highlight val="yellow"/><u val="single"/><sz val="16"/>`, `background-color="#ffff00" text-underline-style="solid" font-size="8pt"`})
		return d.styled(c[0], c[1], typed, typed, false)
	case 1:
		c := pick(d, [2]string{`<vanish/>`, `display="none"`}, [2]string{`<highlight val="black"/>`, `background-color="#000000"`},
			[2]string{`<color val="FEFEFE"/>`, `color="#fefefe"`}, [2]string{`<color themeColor="background1"/>`, `color="#000000" opacity="0%"`},
			[2]string{`<color val="FF0000"/><shd val="clear" fill="FF0000"/>`, `color="#ff0000" background-color="#ff0000"`},
			[2]string{`<shd val="solid" color="auto"/>`, `color="#111111" background-color="#000000"`}, [2]string{`<sz val="2"/>`, `font-size="1pt"`})
		return d.styled(c[0], c[1], secret, "", true)
	case 2:
		c := pick(d, [2]string{"m", "μ"}, [2]string{"\uf02d", "−"}, [2]string{"\uf0b1", "±"}, [2]string{"³", "≥"}, [2]string{"W2", "Ω2"})
		return d.styled(`<rFonts ascii="Symbol" hAnsi="Symbol"/>`, `font-family="'Symbol'"`, c[0], c[1], false)
	case 3:
		return d.styled(`<rFonts ascii="Wingdings" hAnsi="Wingdings"/>`, `font-name="Wingdings"`, pick(d, "J", "\uf0fe"), "☺", true)
	case 4:
		return pick(d,
			passage{`<r><fldChar fldCharType="begin"/></r><r><instrText>EQ \f(1,2)</instrText></r><r><fldChar fldCharType="end"/></r>`, `<drop-down><label value="½"/></drop-down>`, "½", true},
			passage{`<fldSimple instr="SYMBOL 176"/>`, `<page-number/>`, "°", true}, passage{`<r><future/></r>`, `<future/>`, "?", true},
			passage{`<r><ruby><rt><r><t>ひ</t></r></rt><rubyBase><r><t>灯</t></r></rubyBase></ruby></r>`, `<ruby><ruby-base>灯</ruby-base><ruby-text>ひ</ruby-text></ruby>`, "灯ひ", true},
			d.styled(`<future val="1"/>`, `future="1"`, "x", "?", true))
	case 5:
		d.notes = append(d.notes, "noted "+typed)
		n, note := len(d.notes), plain(d.notes[len(d.notes)-1])
		fmt.Fprintf(&d.wordNotes, `<footnote id="%d"><p>%s</p></footnote>`, n, note.word)
		return passage{
			word: fmt.Sprintf(`<r><footnoteReference id="%d"/></r>`, n), shows: fmt.Sprintf(" %d ", n),
			open: fmt.Sprintf(`<note><note-citation>%d</note-citation><note-body><p>%s</p></note-body></note>`, n, note.open),
		}
	case 6:
		name := plain(" " + pick(d, drawnAuthor, "JUERGEN KOLODZIEJ", "Kolodziej, Jurgen", "Jürgen M. Kołodziej") + " ")
		name.shows = " [name removed] "
		return name
	case 7:
		return passage{`<r><ptab/></r>`, `<tab/>`, " ", false}
	}
	return plain(typed)
}

func (p *passage) add(more passage) {
	*p = passage{p.word + more.word, p.open + more.open, p.shows + more.shows, p.doubtful || more.doubtful}
}

// phrases follow a word that no other paragraph has.
func (d *drawing) phrases() passage {
	p := plain(fmt.Sprintf("at%dq ", d.id()))
	for range d.IntN(5) {
		p.add(d.phrase())
	}
	return p
}

// A part of a document has lines, each of which is a paragraph or a row as a reader would copy it.
type part struct {
	word, open string
	lines      []passage
}

func (d *drawing) paragraph() part {
	p := d.phrases()
	switch d.IntN(4) {
	case 0:
		return part{`<p><pPr><pStyle val="h"/></pPr>` + p.word + "</p>", "<h>" + p.open + "</h>", []passage{p}}
	case 1: // a tracked change has joined two
		rest := plain("joined")
		word := `<p><pPr><rPr><` + pick(d, "del", "moveFrom") + `/></rPr></pPr>` + p.word + "</p><p><del>" + wordRun("", secret) + "</del>" + rest.word + "</p>"
		open := "<p>" + p.open + `<change-start change-id="c"/></p><p>` + secret + `<change-end change-id="c"/>` + rest.open + "</p>"
		p.add(rest)
		return part{word, open, []passage{p}}
	}
	return part{"<p>" + p.word + "</p>", "<p>" + p.open + "</p>", []passage{p}}
}

var drawnNumerals = []struct {
	word, open string
	spelt      []string
}{
	{"decimal", "1", strings.Fields("1 2 3 4 5 6 7 8 9 10 11 12")}, {"decimal", "1", strings.Fields("1 2 3 4 5 6 7 8 9 10 11 12")},
	{"lowerLetter", "a", strings.Fields("a b c d e f g h i j k l")}, {"upperRoman", "I", strings.Fields("I II III IV V VI VII VIII IX X XI XII")},
}

// list has three levels, and may be interrupted, restarted, or have items that are only a picture.
func (d *drawing) list() (list part) {
	const levels = 3
	id, start, numerals, showsAll := d.id(), 1+d.IntN(3), [levels]int{d.IntN(4), d.IntN(4), d.IntN(4)}, d.IntN(2) == 0
	fmt.Fprintf(&d.wordNumbering, `<num numId="%d"><abstractNumId val="%[1]d"/></num><abstractNum abstractNumId="%[1]d">`, id)
	fmt.Fprintf(&d.openStyles, `<list-style name="l%d">`, id)
	for level, n := range numerals {
		text, shown := fmt.Sprintf("%%%d.", level+1), 1
		if showsAll {
			text, shown = "%1.%2.%3."[:3*level+3], level+1
		}
		fmt.Fprintf(&d.wordNumbering, `<lvl ilvl="%d"><start val="%d"/><numFmt val="%s"/><lvlText val="%s"/></lvl>`, level, start, drawnNumerals[n].word, text)
		fmt.Fprintf(&d.openStyles, `<list-level-style-number level="%d" start-value="%d" num-format="%s" num-suffix="." display-levels="%d"/>`, level+1, start, drawnNumerals[n].open, shown)
	}
	d.wordNumbering.WriteString("</abstractNum>")
	d.openStyles.WriteString("</list-style>")
	var numbers []int
	for range 1 + d.IntN(8) {
		level, instance, restart := d.IntN(levels), id, ""
		if level < len(numbers) {
			numbers = append(numbers[:level], numbers[level]+1)
		}
		for len(numbers) <= level {
			numbers = append(numbers, start)
		}
		if level == 0 && d.IntN(4) == 0 {
			instance, restart, numbers[0] = d.id(), ` start-value="1"`, 1
			fmt.Fprintf(&d.wordNumbering, `<num numId="%d"><abstractNumId val="%d"/><lvlOverride ilvl="0"><startOverride val="1"/></lvlOverride></num>`, instance, id)
		}
		label, item := "", d.phrases()
		for i, n := range numbers {
			if showsAll || i == level {
				label += drawnNumerals[numerals[i]].spelt[n-1] + "."
			}
		}
		item.shows = label + " " + item.shows
		list.word += fmt.Sprintf(`<p><pPr><numPr><ilvl val="%d"/><numId val="%d"/></numPr></pPr>%s</p>`, level, instance, item.word)
		list.open += fmt.Sprintf(`<list style-name="l%d" continue-numbering="true">%s<list-item%s><p>%s</p></list-item>%s</list>`,
			id, strings.Repeat("<list-item><list>", level), restart, item.open, strings.Repeat("</list></list-item>", level))
		if list.lines = append(list.lines, item); d.IntN(5) == 0 {
			between := d.paragraph()
			list = part{list.word + between.word, list.open + between.open, append(list.lines, between.lines...)}
		}
	}
	return list
}

// column stands for the start of a cell, in what a document and a page show.
const column = " ¦ "

// table has rows that begin late, and a cell that may have a list in it.
func (d *drawing) table() part {
	const columns = 4
	table := part{word: "<tbl>", open: "<table>"}
	for range 1 + d.IntN(3) {
		late := d.IntN(columns)
		table.word += fmt.Sprintf(`<tr><trPr><gridBefore val="%d"/></trPr>`, late)
		table.open += "<table-row>"
		if late > 0 {
			table.open += fmt.Sprintf(`<table-cell number-columns-repeated="%d"/>`, late)
		}
		for at := late; at < columns; at++ {
			cell := pick(d, d.paragraph, d.paragraph, d.list)()
			cell.lines[0].shows = strings.Repeat(column, 1+late*min(1, max(0, late+1-at))) + cell.lines[0].shows
			table = part{table.word + "<tc>" + cell.word + "</tc>", table.open + "<table-cell>" + cell.open + "</table-cell>", append(table.lines, cell.lines...)}
		}
		table.word, table.open = table.word+"</tr>", table.open+"</table-row>"
	}
	return part{table.word + "</tbl>", table.open + "</table>", table.lines}
}

func drawDocument(seed uint64) (files map[string][]byte, lines []passage) {
	d := &drawing{Rand: rand.New(rand.NewPCG(seed, 1))}
	var body part
	for range 1 + d.IntN(4) {
		more := pick(d, d.paragraph, d.paragraph, d.list, d.table)()
		body = part{body.word + more.word, body.open + more.open, append(body.lines, more.lines...)}
	}
	for i, note := range d.notes {
		body.lines = append(body.lines, passage{shows: fmt.Sprintf("%d. %s", i+1, note)})
	}
	return map[string][]byte{
		"a.docx": word(body.word, "word/numbering.xml", "<n>"+d.wordNumbering.String()+"</n>", "word/footnotes.xml", "<f>"+d.wordNotes.String()+"</f>",
			"word/styles.xml", `<s><style styleId="h"><name val="heading 1"/></style></s>`, "docProps/core.xml", "<p><creator>"+drawnAuthor+"</creator></p>"),
		"a.odt": open(`<tracked-changes><changed-region id="c"><deletion/></changed-region></tracked-changes>`+body.open,
			"styles.xml", "<s>"+d.openStyles.String()+"</s>", "meta.xml", "<m><meta><creator>"+drawnAuthor+"</creator></meta></m>"),
	}, body.lines
}

// judge fails unless a page shows each line, or quotes one that is doubtful. It also fails for a quote that is needless.
func judge(shown string, leftOut []Omission, lines []passage) error {
	if strings.Contains(shown, secret) {
		return fmt.Errorf("the page has what nobody can read in the document: %s", shown)
	}
	rest, inDoubt := strings.Join(strings.Fields(shown), " "), false
	for _, line := range lines {
		words := strings.Fields(line.shows)
		tag := slices.IndexFunc(words, func(word string) bool { return strings.HasPrefix(word, "at") })
		quoted := tag >= 0 && slices.ContainsFunc(leftOut, func(o Omission) bool {
			return o.What != deleted && slices.ContainsFunc(o.Places, func(place string) bool { return strings.Contains(place, words[tag]) })
		})
		if quoted != line.doubtful {
			return fmt.Errorf("%q is doubtful: %t, but the notices are %q", line.shows, line.doubtful, leftOut)
		} else if line.doubtful {
			words = words[:tag+1]
		}
		before, after, found := strings.Cut(rest, strings.Join(words, " "))
		if !found || !inDoubt && strings.TrimSpace(before) != "" {
			return fmt.Errorf("the page has %.200q for %q", rest, line.shows)
		}
		rest, inDoubt = after, line.doubtful
	}
	if !inDoubt && rest != "" {
		return fmt.Errorf("the page ends in %q", rest)
	}
	return nil
}

func shownBy(t *testing.T, page Page) string {
	return wordsOfPage(bytes.NewBufferString(strings.NewReplacer("<td>", column, "<th>", column).Replace(rendered(t, page.Text))))
}

func TestAPageHasWhatADrawnDocumentShowsOrQuotesThePlace(t *testing.T) {
	long.Test(t)
	failures := 0
	for seed := range uint64(500) {
		files, lines := drawDocument(seed)
		for name, file := range files {
			page, err := Convert(name, sectionOf(file), nil)
			if err == nil {
				err = judge(shownBy(t, page), page.LeftOut, lines)
			}
			if err != nil {
				if failures++; failures <= 5 {
					t.Errorf("seed %d, %s: %v", seed, name, err)
				}
			}
		}
	}
	if failures > 0 {
		t.Errorf("%d documents failed", failures)
	}
}

func TestTheJudgeOfDrawnDocumentsNoticesPlantedFaults(t *testing.T) {
	lines := []passage{{shows: "2.1. at1q 5 μg"}, {shows: "at2q ½", doubtful: true}}
	told := []Omission{{filledIn, []string{"at2q"}}}
	if err := judge("2.1. at1q 5 μg at2q", told, lines); err != nil {
		t.Fatal(err)
	}
	for shown, leftOut := range map[string][]Omission{
		"1. at1q 5 μg at2q": told, "2.1. at1q 5 mg at2q": told, "2.1. at1q 5 μg at2q": nil, "2.1. at1q 5 μg at2q " + secret: told, "2.1. at1q 5 μg x at2q": told,
	} {
		if judge(shown, leftOut, lines) == nil {
			t.Errorf("%q passes", shown)
		}
	}
}
