package manuscript

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/markdown"
)

// These are the rules of each format that the drawn documents do not reach.
func TestEachFormatIsReadByItsOwnRules(t *testing.T) {
	p := func(properties, runs string) string { return "<p><pPr>" + properties + "</pPr>" + runs + "</p>" }
	item := func(list, level int, text string) string {
		return p(fmt.Sprintf(`<numPr><ilvl val="%d"/><numId val="%d"/></numPr>`, level, list), wordRun("", text))
	}
	level := func(n int, format, text, more string) string {
		return fmt.Sprintf(`<lvl ilvl="%d"><start val="1"/><numFmt val="%s"/><lvlText val="%s"/>%s</lvl>`, n, format, text, more)
	}
	numbering := []string{"word/numbering.xml", `<n><abstractNum abstractNumId="0">` + level(0, "upperRoman", "Part %1", `<pStyle val="h"/>`) +
		level(1, "decimal", "%1.%2", `<isLgl/><pStyle val="c"/>`) + level(2, "lowerLetter", "(%3)", `<lvlRestart val="0"/>`) + `</abstractNum>` +
		`<abstractNum abstractNumId="1"><numStyleLink val="l"/></abstractNum><num numId="1"><abstractNumId val="0"/></num><num numId="2"><abstractNumId val="1"/></num>` +
		`<num numId="3"><abstractNumId val="0"/><lvlOverride ilvl="0">` + level(0, "decimalZero", "%1:", "") + `<startOverride val="7"/></lvlOverride></num></n>`,
		"word/styles.xml", `<s><style styleId="h"><name val="heading 1"/><pPr><numPr><numId val="1"/></numPr></pPr></style>` +
			`<style styleId="c"><pPr><numPr><numId val="1"/></numPr></pPr></style><style styleId="l"><pPr><numPr><numId val="1"/></numPr></pPr></style>` +
			`<style styleId="t"><tblStylePr type="firstRow"><tcPr><shd val="clear" fill="000080"/></tcPr></tblStylePr></style></s>`}
	cell := func(properties, runs string) string {
		return "<tc><tcPr>" + properties + "</tcPr><p>" + runs + "</p></tc>"
	}
	const whiteInk = `<color val="FFFFFF"/>`
	openStyles := []string{"styles.xml", `<s><font-face name="F" font-family="Signs" font-charset="x-symbol"/><styles><outline-style name="Outline">` +
		`<outline-level-style level="1" num-format="1"/><outline-level-style level="2" num-format="a" display-levels="2"/></outline-style></styles>` +
		`<list-style name="L"><list-level-style-number level="1" num-format="1"/><list-level-style-number level="2" num-format="1" num-list-format="%1%-%2%"/></list-style>` +
		`<style name="a" family="paragraph"><paragraph-properties background-color="#000000"/></style><style name="a" family="text"><text-properties color="#000000"/></style>` +
		`<style name="f" family="text"><text-properties font-name="F"/></style><style name="c" family="table-cell"><table-cell-properties background-color="#000000"/></style></s>`}
	li := func(text string) string { return "<list-item><p>" + text + "</p></list-item>" }
	for name, c := range map[string]struct {
		file          []byte
		want, leftOut string
	}{
		"headings and styles that share a list": {word(p(`<pStyle val="h"/>`, wordRun("", "a"))+p(`<pStyle val="c"/>`, wordRun("", "b"))+item(1, 0, "c"), numbering...), "Part I a 1.1 b Part II c", ""},
		"a linked list":                         {word(item(1, 0, "a")+item(2, 0, "b"), numbering...), "Part I a Part II b", ""},
		"a level that never restarts":           {word(item(1, 2, "a")+item(1, 0, "b")+item(1, 2, "c"), numbering...), "(a) a Part II b (b) c", ""},
		"a level that is overridden":            {word(item(3, 0, "a")+item(3, 0, "b")+item(1, 0, "c"), numbering...), "07: a 08: b Part IX c", ""},
		"an item that is a picture":             {word(p(`<numPr><numId val="1"/></numPr>`, "<r><pict/></r>")+item(1, 0, "a"), numbering...), "Part I Part II a", pictures},
		"an item that is deleted":               {word(p(`<numPr><numId val="1"/></numPr><rPr><del/></rPr>`, "<del/>")+item(1, 0, "a"), numbering...), "Part I a", deleted},
		"white in a style's dark row": {word(`<tbl><tblPr><tblStyle val="t"/></tblPr><tr>`+cell("", wordRun(whiteInk, "a"))+"</tr><tr>"+cell("", wordRun(whiteInk, secret))+"</tr></tbl>", numbering...),
			"¦ a ¦", unreadable},
		"a dark paragraph": {word(p(`<shd val="clear" fill="000000"/>`, wordRun("", "a ")+wordRun(`<color val="000000"/>`, "x")+wordRun(`<color val="000000"/>`, "y"))), "a " + bar, unreadable + faint},
		"yellow on white":  {word(p("", wordRun(`<color val="FFFF00"/>`, "a"))), "a", faint},
		"merged cells": {word("<tbl><tr>" + cell(`<gridSpan val="2"/>`, wordRun("", "a")) + cell(`<vMerge/>`, wordRun("", secret)) + cell("", wordRun("", "b")) + "</tr></tbl>"),
			"¦ a ¦ ¦ ¦ b", hidden + merging},
		"a prompt in a cell":   {word(`<tbl><tr><sdt><sdtPr><showingPlcHdr/></sdtPr><sdtContent>` + cell("", wordRun("", secret)) + "</sdtContent></sdt>" + cell("", wordRun("", "a")) + "</tr></tbl>"), "¦ ¦ a", filledIn},
		"an inserted symbol":   {word(`<p><r><t>5</t><sym font="Symbol" char="F0B0"/></r></p>`), "5°", ""},
		"a declared sign font": {word(p("", wordRun(`<rFonts ascii="X"/>`, "a")), "word/fontTable.xml", `<f><font name="X"><charset val="02"/></font></f>`), "\ufffd", formulas},
		"an endnote":           {word(`<p><r><t>a</t><endnoteReference id="2"/></r></p>`, "word/endnotes.xml", `<e><endnote id="2">`+p("", wordRun("", "b"))+"</endnote></e>"), "a 1 1. b", noteMarks},
		"an entry of an index": {word(`<p><r><t>a</t><fldChar fldCharType="begin"/><instrText>XE "b"</instrText><fldChar fldCharType="end"/></r></p>`), "a", ""},

		"numbered headings": {open(`<h>a</h><h outline-level="2">b</h><h is-list-header="true">c</h><h restart-numbering="true" start-value="5">d</h>`, openStyles...), "1 a 1.a b c 5 d", ""},
		"a list that is continued by its ID": {open(`<list id="x" style-name="L">`+li("a")+li("b")+`</list><list style-name="L">`+li("c")+`</list><list continue-list="x" style-name="L">`+
			"<list-header><p>d</p></list-header><list-item><p>e</p><list>"+li("f")+"</list><list>"+li("g")+"</list></list-item></list>", openStyles...), "1. a 2. b 1. c d 3. e 3-1 f 3-1 g", ""},
		"styles of one name": {open(`<p style-name="a">a <span style-name="a">`+secret+"</span></p>", openStyles...), "a " + bar, unreadable + faint},
		"words that are typed over": {open(`<p>a <span style-name="x">`+secret+`</span></p>`, "styles.xml",
			`<s><style name="x" family="text"><text-properties text-line-through-style="solid" text-line-through-text="X"/></style></s>`), "a " + bar, unreadable},
		"a declared open font": {open(`<p><span style-name="f">a</span></p>`, openStyles...), "\ufffd", formulas},
		"a span with no covered cell": {open(`<table><table-row><table-cell number-columns-spanned="2"><p>a</p></table-cell><table-cell number-columns-repeated="2"><p>b</p></table-cell>`+
			`<table-cell style-name="c"><p><span style-name="a">`+secret+`</span></p></table-cell></table-row></table>`, openStyles...), "¦ a ¦ ¦ b ¦ b ¦ " + bar, unreadable + merging},
		"a note with a star": {open(`<p>a<note><note-citation>*</note-citation><note-body><list style-name="L">`+li("b")+li("c")+`</list></note-body></note></p>`, openStyles...), "a 1 1. 1. b 2. c", noteMarks},
	} {
		page, err := Convert("a.docx", sectionOf(c.file), nil)
		if got := strings.Join(strings.Fields(shownBy(t, page)), " "); err != nil || got != c.want || kindsLeftOut(page) != c.leftOut {
			t.Errorf("with %s, the page has %q and not %q, without %q: %v", name, got, c.want, page.LeftOut, err)
		}
	}
}

func TestAPageThatReadsOtherwiseThanItWasMeantIsRefused(t *testing.T) {
	for text, meant := range map[string]string{"1. a\n\n3. b": "1. a 3. b", "a *b*": "a *b*", "a": "a b", "[^1]: a": "1 : a"} {
		if err := readBack([]byte(text), meant); !errors.Is(err, ErrAltered) {
			t.Errorf("%q passes for %q: %v", text, meant, err)
		}
	}
}

func TestAStruckSignKeepsItsLine(t *testing.T) {
	for want, runs := range map[string]string{
		"<del>-</del>5": wordRun(`<strike/>`, "-") + wordRun("", "5"), "a<del>€</del> $40": wordRun("", "a") + wordRun(`<strike/><b/>`, "€ ") + wordRun("", "$40"),
		"yes <del>✓ 5%</del>": wordRun("", "yes") + wordRun(`<dstrike/>`, " ✓ 5%"),
	} {
		page, err := Convert("a.docx", sectionOf(word("<p>"+runs+"</p>")), nil)
		var shown bytes.Buffer
		if err = errors.Join(err, markdown.Render(&shown, page.Text)); err != nil || !strings.Contains(regexp.MustCompile(`<!--.*?-->`).ReplaceAllString(shown.String(), ""), want) {
			t.Errorf("%q shows as %q, and not %q: %v", page.Text, shown.String(), want, err)
		}
	}
}

func TestNoPageIsMadeOfATextWithABoxDrawnOverIt(t *testing.T) {
	box := func(anchor, wrap, fill string) []byte {
		return word(`<p><r><t>a</t><drawing><anchor behindDoc="` + anchor + `"><posOffset>5</posOffset><` + wrap + `/><graphic><graphicData><wsp><spPr><prstGeom prst="rect"/><` + fill +
			`/></spPr></wsp></graphicData></graphic></anchor></drawing></r></p>`)
	}
	for want, files := range map[error][][]byte{
		ErrCovered: {
			box("0", "wrapNone", "solidFill"), word(`<p><r><t>a</t><pict><rect style="position:absolute;z-index:2"/></pict></r></p>`),
			open(`<p>a<rect anchor-type="paragraph"><p/></rect></p>`), open(`<p>a<custom-shape anchor-type="char"><enhanced-geometry type="rectangle"/></custom-shape></p>`),
		},
		nil: {
			box("1", "wrapNone", "solidFill"), box("0", "wrapSquare", "solidFill"), box("0", "wrapNone", "noFill"), word(`<p><r><t>a</t><pict><rect hr="t"/></pict></r></p>`),
			open(`<p>a<rect anchor-type="paragraph"><p>A note</p></rect></p>`), open(`<p>a<rect anchor-type="as-char"/></p>`),
		},
	} {
		for i, file := range files {
			if _, err := Convert("a.docx", sectionOf(file), nil); !errors.Is(err, want) {
				t.Errorf("file %d gives %v, and not %v", i, err, want)
			}
		}
	}
}

func TestCellsThatAreRepeatedWithoutEndAreRefused(t *testing.T) {
	file := open(`<p>a</p><table><table-row number-rows-repeated="99999"><table-cell number-columns-repeated="99999"/></table-row></table>`)
	if _, err := Convert("a.odt", sectionOf(file), nil); !errors.Is(err, ErrTooLarge) {
		t.Error(err)
	}
}

func TestAPageHasTheNumbersThatLibreOfficeShows(t *testing.T) {
	want := strings.Fields(string(sample(t, "clauses.txt")))
	for _, name := range []string{"clauses.docx", "clauses.odt"} {
		page, err := Convert(name, sectionOf(sample(t, name)), nil)
		if got := strings.Fields(strings.ReplaceAll(shownBy(t, page), column, " ")); err != nil || !slices.Equal(got, want) || page.LeftOut != nil {
			t.Errorf("%s has %q, without %q: %v", name, got, page.LeftOut, err)
		}
	}
}
