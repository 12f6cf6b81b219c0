package pdftext

import (
	"bytes"
	"compress/zlib"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
)

func stream(keys, content string) string {
	return fmt.Sprintf("<<%s/Length %d>>\nstream\n%s\nendstream", keys, len(content), content)
}

func packed(keys, content string) string {
	var out bytes.Buffer
	packer := zlib.NewWriter(&out)
	_, _ = packer.Write([]byte(content))
	_ = packer.Close()
	return stream(keys+"/Filter/FlateDecode", out.String())
}

// saved appends a version to a file. Its objects are numbered from 1.
func saved(file, trailer string, objects ...string) string {
	table := fmt.Sprintf("xref\n0 %d\n0000000000 65535 f \n", len(objects)+1)
	for i, object := range objects {
		table += fmt.Sprintf("%010d 00000 n \n", len(file))
		file += fmt.Sprintf("%d 0 obj\n%s\nendobj\n", i+1, object)
	}
	return fmt.Sprintf("%s%strailer\n<</Root 1 0 R/Size %d%s>>\nstartxref\n%d\n%%%%EOF\n", file, table, len(objects)+1, trailer, len(file))
}

// onePage has the font F, and the form X, which is the first of the further objects. Those are numbered from 5.
func onePage(font, content string, further ...string) []string {
	return append([]string{
		"<</Type/Catalog/Pages 2 0 R>>", "<</Type/Pages/Count 1/Kids[3 0 R]/Resources<</Font<</F<<" + font + ">>>>/XObject<</X 5 0 R>>>>>>",
		"<</Type/Page/Parent 2 0 R/Contents 4 0 R>>", content,
	}, further...)
}

func pdfOf(font, program string, further ...string) string {
	return saved("%PDF-1.4\n", "", onePage(font, packed("", program), further...)...)
}

// packedObject returns a file whose third object lies in a stream of objects.
func packedObject(object string) string {
	file := "%PDF-1.5\n1 0 obj\n<</Type/Catalog>>\nendobj\n"
	table := string([]byte{0, 0, 0, 0, 1, 0, 9, 0, 1, 0, byte(len(file)), 0, 2, 0, 2, 0})
	file += "2 0 obj\n" + packed("/Type/ObjStm/N 1/First 4", "3 0 "+object) + "\nendobj\n"
	return fmt.Sprintf("%s4 0 obj\n%s\nendobj\nstartxref\n%d\n%%%%EOF\n", file, stream("/Type/XRef/Root 1 0 R/Size 4/W[1 2 1]", table), len(file))
}

func read(file string, ends ...int64) (string, error) {
	var all []string
	err := Reader{
		Page: func(text string) { all = append(all, strings.Fields(text)...) },
		Text: func(key, text string, isProperty bool) {
			all = append(all, fmt.Sprintf("%s=%s(%t)", key, text, isProperty))
		},
	}.Read(strings.NewReader(file), append(ends, int64(len(file))))
	return strings.Join(all, " "), err
}

const (
	plainFont  = "/Subtype/Type1/BaseFont/Times-Roman/Encoding/WinAnsiEncoding"
	mappedFont = "/Subtype/Type0/Encoding/Identity-H/ToUnicode 5 0 R"
)

var readable = map[string]string{
	"Ada Müller (b)": pdfOf(plainFont, `BT /F 9 Tf [(A)20(da)-300(M\374ller)]TJ T* <28 62 29> Tj ET % (no) Tj`),
	"after":          pdfOf(plainFont, "BI /W 1 ID \x00(no) Tj (EI\x00\xff\nEI\nBT /F 9 Tf (after) Tj ET"),
	"fie2ж*":         pdfOf("/Subtype/Type1/Encoding<</Differences[1/f_i/eacute/two/afii10072/parenleftbig]>>", "/F 9 Tf <0102030405> Tj"),
	"office":         pdfOf("/Subtype/Type1/FontDescriptor<</FontFile 5 0 R>>", `/F 9 Tf (o\001ce) Tj`, stream("", "dup 1 /ffi put eexec")),
	"fine":           pdfOf("/Subtype/Type1/Encoding<</Differences[12/a12 101/a101]>>", `/F 9 Tf (\014ne) Tj`),
	"山bcfiz": pdfOf(mappedFont, "/F 9 Tf <00010003000400050006> Tj",
		stream("", "1 beginbfchar <0001> <5C71> endbfchar 2 beginbfrange <0002> <0004> <0061> <0005> <0006> [<00660069> <007A>] endbfrange")),
	"山田":         pdfOf("/Subtype/Type0/Encoding/90ms-RKSJ-H", "/F 9 Tf <8E529363> Tj"),
	"page form":  pdfOf(plainFont, "/F 9 Tf q /None 9 Tf Q (page) Tj /X Do", stream("/Subtype/Form", "(form) Tj /X Do")),
	"A=a(false)": packedObject("<</A(a)>>"),
	"by \ufffd\ufffd c d by मि c d by मिc d": pdfOf(plainFont, "/F 9 Tf (by ) Tj /Span<</ActualText<FEFF092E093F>>> BDC /P BMC <01> Tj EMC <02> Tj EMC 5 0 Td (c) Tj 0 -9 Td (d) Tj"),
	"left over":                      pdfOf(plainFont, "/F 9 Tf (left) Tj", "null", stream("/Subtype/Form/Resources<</Font<</G<<"+plainFont+">>>>>>", "/G 9 Tf (over) Tj")),
	"\ufffd\ufffd\ufffd\ufffd\ufffd": pdfOf("/Subtype/Type0/Encoding/Identity-H", "/F 9 Tf <00010001000100010001> Tj"),
	"Company=Quill(true) Title=Ä(true) URI=a(false)": saved("%PDF-1.4\n", "/Info 5 0 R",
		onePage(plainFont, stream("", ""), "<</Title<FEFF00C4>/Company(Quill)>>", "<</A<</URI(a)>>>>")...),
}

func TestTheWordsOfEveryPageFormAndObjectAreRead(t *testing.T) {
	for want, file := range readable {
		if got, err := read(file); got != want || err != nil {
			t.Errorf("got %q and %v, not %q", got, err, want)
		}
	}
}

func TestAnEarlierVersionIsReadToo(t *testing.T) {
	first := pdfOf(plainFont, "/F 9 Tf (Ada) Tj")
	second := saved(first, fmt.Sprint("/Prev ", strings.Index(first, "xref")), onePage(plainFont, packed("", "/F 9 Tf (Anon) Tj"))...)
	if got, err := read(second, int64(len(first))); got != "Anon Ada" || err != nil {
		t.Errorf("got %q and %v", got, err)
	}
}

func TestWhatCannotBeReadIsAnError(t *testing.T) {
	long.Test(t)
	whole := pdfOf(plainFont, "/F 9 Tf (Ada) Tj")
	for name, c := range map[string]struct {
		file string
		want error
	}{
		"a font without letters":   {pdfOf("/Subtype/Type0/Encoding/Identity-H", "/F 9 Tf <0001000200030004> Tj"), ErrNoWords},
		"numbered shapes":          {pdfOf("/Subtype/Type3/Encoding<</Differences[97/g1/g2/g3/g4]>>", "/F 9 Tf (abcd) Tj"), ErrNoWords},
		"a bare TrueType font":     {pdfOf("/Subtype/TrueType/FontDescriptor<</FontFile2 5 0 R>>", "/F 9 Tf (abcd) Tj", stream("", "a")), ErrNoWords},
		"one unknown letter":       {pdfOf("/Subtype/Type3/Encoding<</Differences[87/W 101/e 105/i 255/a255]>>", `/F 9 Tf (Wei\377) Tj`), ErrNoWords},
		"an unknown capital":       {pdfOf("/Subtype/Type3/Encoding<</Differences[117/u 138/a138]>>", `/F 9 Tf [(\212)9(u)] TJ`), ErrNoWords},
		"a vowel out of order":     {pdfOf(mappedFont, "/F 9 Tf <00010002> Tj", stream("", "beginbfchar <0001> <093F> <0002> <092E> endbfchar")), ErrNoWords},
		"a radical":                {pdfOf(mappedFont, "/F 9 Tf <0001> Tj", stream("", "beginbfchar <0001> <2EE2> endbfchar")), ErrNoWords},
		"a flood of values":        {pdfOf(plainFont, "", slices.Repeat([]string{"[" + strings.Repeat("<<>>", 600_000) + "]"}, 2)...), ErrTooLarge},
		"a flood of packed values": {packedObject("[" + strings.Repeat("<<>>", 1_200_000) + "]"), ErrTooLarge},
		"a font of bitmaps":        {pdfOf("/Subtype/Type3/Encoding<</Differences[97/a97/a98/a99/a100]>>", "/F 9 Tf (abcd) Tj"), ErrNoWords},
		"no font":                  {pdfOf(plainFont, "(abcd) Tj"), ErrNoWords},
		"an endless range":         {pdfOf(mappedFont, "/F 9 Tf", stream("", "beginbfrange <00000000> <FFFFFFFF> <0061> endbfrange")), ErrTooLarge},
		"endless codes":            {pdfOf(mappedFont, "/F 9 Tf", stream("", "beginbfrange <"+strings.Repeat("00", 999)+"> <FF> <0061> endbfrange")), ErrTooLarge},
		"a flood of objects":       {pdfOf(plainFont, "", slices.Repeat([]string{"[" + strings.Repeat("[]", 1<<20) + "]"}, 9)...), ErrTooLarge},
		"a page that swells":       {pdfOf(plainFont, strings.Repeat(" ", largestStream+1)), nil},
		"an unknown packing":       {saved("%PDF-1.4\n", "", onePage(plainFont, stream("/Filter/Other", "a"))...), nil},
		"half a file":              {strings.Split(whole, "endstream")[0], nil},
		"too many objects":         {strings.Replace(whole, "xref\n0 5", "xref\n2000000000 5", 1), nil},
	} {
		if _, err := read(c.file); err == nil || c.want != nil && !errors.Is(err, c.want) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func FuzzRead(f *testing.F) {
	for _, file := range readable {
		f.Add(file, "/F 9 Tf [(a)-300<62>]TJ", "beginbfrange <61> <62> [<0061>] endbfrange")
	}
	f.Fuzz(func(t *testing.T, file, program, table string) {
		_, _ = read(file)
		// The parser has no part in these, so a panic is this package's.
		if _, err := read(pdfOf(plainFont+"/ToUnicode 5 0 R", program, stream("", table))); err != nil && strings.Contains(err.Error(), "damaged") {
			t.Error(err)
		}
	})
}
