package manuscript

import (
	"archive/zip"
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/html"

	"lanternwick.org/wick/internal/access/markdown"
	"lanternwick.org/wick/internal/access/metadata"
)

var samples = []string{"pandoc.docx", "pandoc.odt", "libreoffice.docx", "libreoffice.odt"}

func sample(t testing.TB, name string) []byte {
	data, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func sectionOf(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}

// packed takes pairs of a part's name and its text.
func packed(parts ...string) []byte {
	var file bytes.Buffer
	w := zip.NewWriter(&file)
	for pair := range slices.Chunk(parts, 2) {
		part, _ := w.Create(pair[0])
		_, _ = io.WriteString(part, pair[1])
	}
	_ = w.Close()
	return file.Bytes()
}

func word(body string, more ...string) []byte {
	return packed(append(more, "word/document.xml", "<document><body>"+body+"</body></document>")...)
}

func open(body string, more ...string) []byte {
	return packed(append(more, "content.xml", "<content><body><text>"+body+"</text></body></content>")...)
}

func rendered(t *testing.T, text []byte) string {
	var page bytes.Buffer
	if err := markdown.Render(&page, text); err != nil {
		t.Fatal(err)
	}
	return page.String()
}

func kindsLeftOut(page Page) (kinds string) {
	for _, omission := range page.LeftOut {
		kinds += omission.What
	}
	return kinds
}

func TestWhatRealProgramsHaveSavedBecomesAPageThatNamesNobody(t *testing.T) {
	for _, name := range samples {
		t.Run(name, func(t *testing.T) {
			page, err := Convert("Realname, Joanna - Salt"+filepath.Ext(name), sectionOf(sample(t, name)), nil)
			if err != nil {
				t.Fatal(err)
			}
			shown := strings.Join(strings.Fields(rendered(t, page.Text)), " ")
			for _, want := range []string{
				">A Theory of Salt Water</h1>", ">The quay</h1>", "<em>cold</em>, and <strong>very</strong> dark, and <em><strong>both</strong></em>; <del>warm</del>.",
				"3 * 4 = 12 &lt;b&gt;coins&lt;/b&gt;.<sup", "See my notes.", "Then the tide came quickly.", "In <em>old</em> money.",
				"<p>Second</p> <ul> <li> <p>inner one</p>", "</ul> </li> <li> <p>Third</p> </li> </ol>", "<blockquote> <p>A lamp",
				"<td>High</td> <td>Six</td>", "red,<br> violets", "Written by [name removed], 1984.",
			} {
				if !strings.Contains(shown, want) {
					t.Errorf("no %q in\n%s", want, shown)
				}
			}
			for _, secret := range []string{"joanna", "realname", "edith", "secret remark", "slowly", "file:"} {
				if strings.Contains(strings.ToLower(page.Name+string(page.Text)), secret) {
					t.Errorf("%q is in %s:\n%s", secret, page.Name, page.Text)
				}
			}
			if found := metadata.Find(page.Name, sectionOf(page.Text)); page.Name != "Salt.md" || found != (metadata.Traces{}) || !slices.Equal(page.Struck, []string{"Joanna Realname"}) {
				t.Errorf("%s names %v, and %q were struck", page.Name, found, page.Struck)
			}
		})
	}
}

func TestOnlyWhatIsOnTheListIsTaken(t *testing.T) {
	const kept, secret = "<r><t>Kept</t></r>", "<r><t>SECRET</t></r>"
	field := func(instruction, result string) string {
		return `<r><fldChar fldCharType="begin"/></r><r><instrText>` + instruction + `</instrText></r><r><fldChar fldCharType="separate"/></r>` + result + `<r><fldChar fldCharType="end"/></r>`
	}
	for name, file := range map[string][]byte{
		"a field":           word("<p>" + field(" AUTHOR ", secret) + field(`HYPERLINK "SECRET"`, kept) + "</p>"),
		"a field in one":    word("<p>" + field("TOC", "</p><p>"+field("HYPERLINK", secret)) + kept + "</p>"),
		"a simple field":    word(`<p><fldSimple instr="FILENAME \p">` + secret + "</fldSimple>" + kept + "</p>"),
		"a bound control":   word(`<p><sdt><sdtPr><dataBinding xpath="/p/ns0:creator[1]"/></sdtPr><sdtContent>` + secret + "</sdtContent></sdt>" + kept + "</p>"),
		"hidden text":       word("<p><r><rPr><vanish/></rPr><t>SECRET</t></r>" + kept + "</p>"),
		"a hidden style":    word(`<p><r><rPr><rStyle val="a"/></rPr><t>SECRET</t></r>`+kept+"</p>", "word/styles.xml", `<s><style styleId="a"><basedOn val="b"/></style><style styleId="b"><rPr><vanish/></rPr></style></s>`),
		"moved text":        word("<p><moveFrom>" + secret + "</moveFrom><moveTo>" + kept + "</moveTo></p>"),
		"a text box":        word("<p><r><pict><p>" + secret + "</p></pict></r>" + kept + "</p>"),
		"something new":     word("<p><future>" + secret + "</future>" + kept + "</p>"),
		"an open field":     open("<p>Kept<author-name>SECRET</author-name><future>SECRET</future></p>"),
		"a hidden section":  open(`<section display="none"><p>SECRET</p></section><p>Kept</p>`),
		"a hidden span":     open(`<p>Kept<span style-name="a">SECRET</span></p>`, "styles.xml", `<s><style name="a"><text-properties display="none"/></style></s>`),
		"a marked deletion": open(`<tracked-changes><changed-region id="c"><deletion/></changed-region></tracked-changes><p><change-start change-id="c"/>SECRET</p><p>SECRET<change-end change-id="c"/>Kept</p>`),
	} {
		if page, err := Convert("a.docx", sectionOf(file), nil); err != nil || string(page.Text) != "Kept\n" || len(page.LeftOut) == 0 {
			t.Errorf("with %s, the page is %q, without %q: %v", name, page.Text, page.LeftOut, err)
		}
	}
}

func TestAPageSaysWhatItsDocumentSays(t *testing.T) {
	const indent = "\u00a0\u00a0\u00a0\u00a0"
	p := func(properties, text string) string {
		return "<p><pPr>" + properties + "</pPr><r><t>" + text + "</t></r></p>"
	}
	shifted := func(how, text string) string {
		return `<r><rPr><vertAlign val="` + how + `"/></rPr><t>` + text + "</t></r>"
	}
	moved := func(by, text string) string {
		return `<r><rPr><position val="` + by + `"/></rPr><t>` + text + "</t></r>"
	}
	item := func(list, text string) string { return p(`<numPr><numId val="`+list+`"/></numPr>`, text) }
	lists := func(format string) []string {
		return []string{"word/numbering.xml", `<n><abstractNum abstractNumId="0"><lvl ilvl="0"><start val="1"/><lvlText val="%1."/><numFmt val="` + format + `"/></lvl></abstractNum>` +
			`<num numId="1"><abstractNumId val="0"/></num><num numId="2"><abstractNumId val="0"/><lvlOverride ilvl="0"><startOverride val="1"/></lvlOverride></num></n>`}
	}
	for _, c := range []struct {
		file          []byte
		want, leftOut string
	}{
		{word("<p><r><t>10</t></r>" + shifted("superscript", "-6") + "<r><t> H</t></r>" + shifted("subscript", "2") + "</p>"), "<p>10⁻⁶ H₂</p>", ""},
		{word("<p><r><t>10</t></r>" + moved("8", "–6") + moved("0", " 1") + moved("-1", "0") + moved("-2", "2") + "</p>"), "<p>10⁻⁶ 10₂</p>", ""},
		{word("<p><r><t>2</t></r>" + shifted("superscript", "n") + "</p>"), "<p>2n</p>", raising},
		{open(`<p>10<span style-name="a">6</span> H<span style-name="b">2</span><span style-name="c">3</span></p>`, "styles.xml",
			`<s><style name="a"><text-properties text-position="super 58%"/></style><style name="b"><text-properties text-position="-33% 58%"/></style>`+
				`<style name="c"><text-properties text-position="0% 100%"/></style></s>`), "<p>10⁶ H₂3</p>", ""},
		{word(item("1", "a")+item("1", "b")+item("2", "c"), lists("decimal")...), "<ol><li><p>a</p></li><li><p>b</p></li></ol><!-- raw HTML omitted --><ol><li>c</li></ol>", ""},
		{word(item("1", "a"), lists("lowerLetter")...), "<p>a. a</p>", ""},
		{word(item("1", "a"), lists("hebrew1")...), "<ol><li>a</li></ol>", counting},
		{open("<h>Fog</h>", "styles.xml", `<s><styles><outline-style><l level="1" num-format="I"/></outline-style></styles></s>`), `<h1 id="i-fog">I Fog</h1>`, ""},
		{word(p("", "a") + p("", "b") + "<p/>" + p("", "c") + "<p><r><tab/><t>d</t></r></p>"), "<p>a</p><p>b</p><p>\u00a0</p><p>c</p><p>" + indent + "d</p>", ""},
		{open("<p/><p>a</p><p/><p>b</p><p/><p>c</p><p/><p/><p>\n  d<line-break/><s c=\"4\"/>e</p>"), "<p>a</p><p>b</p><p>c</p><p>\u00a0</p><p>d<br>" + indent + "e</p>", ""},
		{word(p("", "a") + p("", "b") + "<p><del><r><delText>x</delText></r></del></p>" + p("", "c")), "<p>a</p><p>b</p><p>c</p>", deleted},
		{word(p(`<framePr dropCap="drop"/>`, "T") + p("", "he sea")), "<p>The sea</p>", ""},
	} {
		page, err := Convert("a.docx", sectionOf(c.file), nil)
		if got := strings.ReplaceAll(rendered(t, page.Text), "\n", ""); err != nil || got != c.want || kindsLeftOut(page) != c.leftOut {
			t.Errorf("%q, and not %q, without %q: %v", got, c.want, page.LeftOut, err)
		}
	}
}

func TestAFolderThatIsNamedAfterTheAuthorIsPointedOut(t *testing.T) {
	file := word("<p><r><t>Text</t></r></p>", "docProps/core.xml", "<p><creator>Jo Real</creator></p>")
	if page, err := Convert("essays/RealDrafts/salt.docx", sectionOf(file), nil); err != nil || page.Name != "salt.md" || !slices.Equal(page.Folders, []string{"RealDrafts"}) {
		t.Errorf("%s, in %q: %v", page.Name, page.Folders, err)
	}
}

func TestAPenNameStaysAndAPartOfANameIsPointedOut(t *testing.T) {
	file := word("<p><r><t>By Ada Quill and JO REAL, says Mrs Real. Really.</t></r></p>", "docProps/core.xml", "<p><creator>Ada Quill; Jo Real</creator></p>")
	page, err := Convert("jo_real.docx", sectionOf(file), []string{"ada quill"})
	if want := `By Ada Quill and \[name removed\], says Mrs Real. Really.` + "\n"; err != nil || string(page.Text) != want || page.Name != "page.md" || !slices.Equal(page.Echoes, []string{"Real"}) {
		t.Errorf("%s is %q, with %q: %v", page.Name, page.Text, page.Echoes, err)
	}
}

func TestNoPartOfANameLeavesUnsaidHoweverItIsSpelt(t *testing.T) {
	by := func(author, name, text string) Page {
		page, err := Convert(name+".docx", sectionOf(word("<p><r><t>"+text+"</t></r></p>", "docProps/core.xml", "<p><creator>"+author+"</creator></p>")), nil)
		if err != nil {
			t.Fatal(err)
		}
		return page
	}
	for name, want := range map[string]string{
		"realname_salt": "salt", "Realname_Salt": "Salt", "RealnameSalt": "Salt", "JRealname-Salt": "J-Salt", "joserealnamesalt": "page",
		"salt-jose2": "salt-2", "José M. Realname - Salt": "Salt", "LeeSalt": "Salt",
	} {
		if page := by("José Lee Realname", name, "Text"); page.Name != want+".md" || len(page.Struck) != 1 {
			t.Errorf("%s has become %s, and %q were struck", name, page.Name, page.Struck)
		}
	}
	for _, c := range []struct{ author, text, echoes string }{
		{"José García", "By Jose Garcia", ""},
		{"José García", "Jose wrote to Mr Garcia", "Garcia Jose"},
		{"Joanna Realname", `jrealname@a.example, C:\Users\realname`, "jrealname realname"},
		{"jrealname", "By Joanna Realname", "Realname"},
		{"joanna.realname@a.example", "By Joanna Realname", "Joanna Realname"},
		{"Lee Name", "Asleep, by Lee M. Name, or Lee Na\u2060me", ""},
	} {
		if page := by(c.author, "Asleep", c.text); strings.Join(page.Echoes, " ") != c.echoes || page.Name != "Asleep.md" || c.echoes == "" && (bytes.Contains(page.Text, []byte("Lee")) || bytes.Contains(page.Text, []byte("Garcia"))) {
			t.Errorf("%s by %s is %q, and points out %q", page.Name, c.author, page.Text, page.Echoes)
		}
	}
}

func TestWhatCannotBecomeAWholePageIsRefused(t *testing.T) {
	good := sample(t, "libreoffice.docx")
	flipped := bytes.Clone(good)
	flipped[bytes.Index(good, []byte("word/document.xml"))+300] ^= 1
	for name, c := range map[string]struct {
		file []byte
		want error
	}{
		"empty": {nil, ErrDamaged}, "cut": {good[:len(good)/2], ErrDamaged}, "flipped": {flipped, ErrDamaged}, "another archive": {packed("a", "b"), ErrDamaged},
		"a part twice": {open("<p>a</p>", "content.xml", "<a/>"), ErrDamaged},
		"unclosed":     {word("<p>"), ErrDamaged}, "deep": {word(strings.Repeat("<ins>", 1000) + strings.Repeat("</ins>", 1000)), ErrDamaged},
		"old": {compoundFile, ErrLocked}, "locked": {open("", "META-INF/manifest.xml", "<m><encryption-data/></m>"), ErrLocked},
		"blank": {word("<p/>"), ErrEmpty}, "long": {open("<p>" + strings.Repeat("word ", 250e3) + "</p>"), ErrTooLarge},
		"a bomb": {word(strings.Repeat(" ", maxUnpacked)), ErrTooLarge},
	} {
		if _, err := Convert("a.docx", sectionOf(c.file), nil); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAWritersTextStaysText(t *testing.T) {
	pieces := strings.Fields(`a b é 字 1 1. 2) - + = --- * ** _ __ ~ ~~ # > < <b> &amp; [ ] ( ) [x](y) ! | \ : , . " {#a} <!-- --> ` + "` ```")
	pieces = append(pieces, " ", " ", "    ", "\n", "\t")
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		var b block
		var want, got string
		for range 1 + random.IntN(8) {
			b.spans = append(b.spans, span{text: pieces[random.IntN(len(pieces))], look: look{bold: random.IntN(3) == 0, italic: random.IntN(3) == 0, struck: random.IntN(6) == 0}})
			want += b.spans[len(b.spans)-1].text
		}
		text, _ := (&document{blocks: []block{b}}).markdown(newStriker(nil, nil))
		page, _ := html.Parse(strings.NewReader(rendered(t, text)))
		for node := range page.Descendants() {
			if node.Type == html.TextNode {
				got += node.Data
			}
		}
		if !slices.Equal(strings.Fields(got), strings.Fields(want)) {
			t.Fatalf("%q became %q, which reads %q", want, text, got)
		}
	}
}

func FuzzPart(f *testing.F) {
	f.Add(`<p><pPr><numPr><numId val="1"/></numPr></pPr><r><t>Jo Real</t><footnoteReference id="1"/></r></p><tbl><tr><tc/></tr></tbl>`)
	f.Add(`<list><list-item><h>a<note><note-body><p>b</p></note-body></note></h></list-item></list><table><table-row><table-cell/></table-row></table>`)
	f.Fuzz(func(t *testing.T, body string) {
		for _, file := range [][]byte{open(body), word(body, "word/footnotes.xml", `<f><footnote id="1">`+body+"</footnote></f>", "word/numbering.xml", `<n><num numId="1"/></n>`, "docProps/core.xml", "<p><creator>Jo Real</creator></p>")} {
			if page, err := Convert("a.docx", sectionOf(file), nil); err == nil && (len(page.Text) == 0 || len(page.Text) > markdown.MaxSize) {
				t.Errorf("the page has %d bytes", len(page.Text))
			}
		}
	})
}

func BenchmarkANovel(b *testing.B) {
	paragraph := "<p>" + strings.Repeat(`<r><rPr><rFonts ascii="Times"/><sz val="24"/></rPr><t>The keeper did not go up that night, and the lamp burned. </t></r>`, 3) + "</p>"
	file := word(strings.Repeat(paragraph, 5000), "docProps/core.xml", "<p><creator>Jo Real</creator></p>")
	for b.Loop() {
		if _, err := Convert("a.docx", sectionOf(file), nil); err != nil {
			b.Fatal(err)
		}
	}
}
