package metadata

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"encoding/base64"
	"image"
	"image/jpeg"
	"io"
	"strings"
	"testing"

	"github.com/bep/imagemeta"
	"golang.org/x/text/encoding/unicode"

	"lanternwick.org/wick/internal/harness/long"
)

// find leaves out the names, which authors_test.go is about.
func find(name, content string) Traces {
	found := findNames(name, content)
	found.Names, found.Unnamed = "", false
	return found
}

func findNames(name, content string) Traces {
	return Find(name, io.NewSectionReader(strings.NewReader(content), 0, int64(len(content))))
}

func photograph(t testing.TB, meta imagemeta.Meta) string {
	var plain, tagged bytes.Buffer
	if err := jpeg.Encode(&plain, image.NewGray(image.Rect(0, 0, 8, 8)), nil); err != nil {
		t.Fatal(err)
	}
	if err := imagemeta.Write(imagemeta.WriteOptions{R: bytes.NewReader(plain.Bytes()), W: &tagged, ImageFormat: imagemeta.JPEG, Meta: meta}); err != nil {
		t.Fatal(err)
	}
	return tagged.String()
}

func zipped(name, content string) string {
	var out bytes.Buffer
	archive := zip.NewWriter(&out)
	part, _ := archive.Create(name)
	_, _ = io.WriteString(part, content)
	archive.Close()
	return out.String()
}

func gzippedTar(content string) string {
	var out bytes.Buffer
	packer := gzip.NewWriter(&out)
	archive := tar.NewWriter(packer)
	_ = archive.WriteHeader(&tar.Header{Name: "a", Size: int64(len(content))})
	_, _ = io.WriteString(archive, content)
	archive.Close()
	packer.Close()
	return out.String()
}

func packedPDF(objects string) string {
	out := bytes.NewBufferString("%PDF-1.5\n1 0 obj <</Type/ObjStm/Filter/FlateDecode>>\nstream\n")
	packer := zlib.NewWriter(out)
	_, _ = io.WriteString(packer, strings.Repeat(objects, 20))
	packer.Close()
	return out.String() + "\nendstream"
}

type sample struct {
	name, content string
	want          Traces
}

func samples(t testing.TB) []sample {
	author, place := Traces{Author: true}, Traces{Place: true}
	located := photograph(t, imagemeta.Meta{LatLong: &imagemeta.LatLong{Lat: 51.5, Long: -0.1}})
	return []sample{
		{"a.JPG", located, place},
		{"b.jpg", photograph(t, imagemeta.Meta{Creator: "Ada"}), author},
		{"c.jpg", photograph(t, imagemeta.Meta{Title: "A cat"}), Traces{}},
		{"a.docx", zipped("docProps/core.xml", "<dc:creator>Ada</dc:creator>"), author},
		{"b.docx", zipped("docProps/core.xml", "<dc:creator></dc:creator><dc:title>Ada</dc:title>"), Traces{}},
		{"c.docx", zipped("word/media/image1.jpeg", located), place},
		{"d.docx", zipped("docProps/core.xml", "<dc:creator/><dc:title>Ada</dc:title>"), Traces{}},
		{"a.odt", zipped("meta.xml", "<meta:initial-creator>Ada</meta:initial-creator>"), author},
		{"a.pdf", strings.Repeat(" ", 3*reach) + "<</Author (Ada)>>", author},
		{"b.pdf", packedPDF("<</Author<FEFF0041>>>"), author},
		{"c.pdf", `<</Author()/Author(\376\377)/Author<FEFF>>>`, Traces{}},
		{"a.mp4", "\x00\x00\x00\x1e\xa9xyz\x00\x12\x15\xc7+51.5000-000.1000/", place},
		{"a.txt", "/Author (Ada)", Traces{}},
		{"d.pdf", "<</Author(\xfe\xff)>>", Traces{}},

		{"old.doc", oldOffice[0] + "A\x00d\x00a\x00", Traces{Perhaps: true}},
		{"minutes", zipped("a", oldOffice[0]+located), Traces{Perhaps: true, Place: true}},
		{"signed.html", "<p>Text<!-- Ada Example -->", Traces{Perhaps: true}},
		{"laid-out.html", `<!-- Opening Hours --><div class="opening">`, Traces{}},

		// The content decides, whatever the name.
		{"saved.jfif", located, place},
		{"renamed.png", located, place},
		{"noted.jpg", "\xff\xd8\xff\xfe\x00\x0ePhoto by Ada", author},
		{"a.mov", "\xa9ART\x00\x03U\xc4Ada", author},
		{"notes.txt", located, place},
		{"scan", "%PDF-1.4 <</Author (Ada)>>", author},
		{"draft.bin", zipped("docProps/core.xml", "<dc:creator>Ada</dc:creator>"), author},
		{"page", `<!doctype html><META content="Ada" NAME=Author>`, author},
		{"holiday.zip", zipped("inner.zip", zipped("a", located)), place},
		{"holiday.tgz", gzippedTar(located), place},
		{"e.pdf", "%PDF-1.4 stream\n" + located, place},
		{"inline.md", "![](data:image/jpeg;base64," + base64.StdEncoding.EncodeToString([]byte(located)) + ")", place},
		{"long", "\x00\x00\x00\x08ftyp\x00\x20\x00\x14moov" + strings.Repeat("\x00", 2*reach) + "\xa9xyz\x00\x12+51.50" + strings.Repeat("\x00", 2*reach), place},
		{"form.html", `<input name="author"><meta name=author content=" ">`, Traces{}},
		{"here.html", `<meta name="geo.position" content="51.5;-0.1">`, place},
	}
}

func TestAuthorsAndPlaces(t *testing.T) {
	for _, s := range samples(t) {
		if got := find(s.name, s.content); got != s.want {
			t.Errorf("%s has %q, not %q", s.name, got, s.want)
		}
	}
}

var texts = map[Traces][]string{
	{Author: true}: {
		"---\ntitle: Lamps\nauthor: Ada\n---\nText", "\n--- \n# note\n\"Authors\" :\n- Ada\n...\n", "---\nparams:\n  author:\n\n    name: Ada\n---",
		"---\nmeta: {a: 1, author: Ada}\n---\n", "---\nauthor: >\n  Ada\n---\n", "---\nАвтор: Ада\n---\n", "---\nlast_modified_by: ada\n---\n",
		"+++\nauthor = 'Ada'\n+++\n", "+++\n[[authors]]\nname = 'Ada'\n+++\n", "{\n  \"author\": \"Ada\"\n}\nText", "---\nauthor: Ada\n\nNever closed",
		"Title: Lamps\nAuthor: Ada\n\nText", "% Lamps\n% Ada\n\nText", "#+TITLE: Lamps\n#+AUTHOR: Ada\n",
		"Text <!-- author: Ada --> more", "<!--\nWritten by Ada\n-->", "Text\n\n<!-- ask ada@example.org", "<!-- © 2026 Ada -->", "<!-- by Ada -->",
		"[//]: # (Author: Ada)", "[comment]: <> (draft by Ada)", "%% author: Ada %%", "<meta name=author content=Ada>",
		strings.Repeat("Words.\n", reach/4) + "<!-- author: Ada -->" + strings.Repeat("Words.\n", reach/4),
	},
	{Place: true}: {
		"---\nlocation: Exampleton\n---\n", "---\nlatitude: 51.5\n---\n", "---\ngeo:\n  - 51.5\n---\n",
		"<!-- location: Exampleton -->", "<!-- taken in Exampleton -->", "<!-- 51.5007, -0.1246 -->",
	},
	{Author: true, Place: true}: {"<!-- Written by Ada Example in Exampleton -->", "---\nauthor: Ada\nplace: Exampleton\n---\n"},
	{Perhaps: true}: {
		"Text <!-- Ada --> more", "<!-- Ada Example -->", "<!--\n  A. van der Berg, 2026-03-01\n-->", "<!-- Анна Петрова -->", "<!-- Example, Ada -->x <!-- Seán O'Brien -->",
		"<!-- is this too long? -- Ada -->", "<!-- Ada: check the date -->", "<!-- TODO(ada) shorten -->", "<!-- ask Ada about this -->",
		"<!-- this is what Ada Example saw -->", "%% Ada %%", "[//]: # (Ada Example)",
	},
	{}: {
		"<!-- Main Content --> <!-- End Header --> <!-- Google Analytics --> <!-- Note: keep short --> <!-- TOC -->", "<!-- Lamps --> All about lamps.",
		"---\ntitle: The author of lamps\ndate: 2026-01-01\ntags: [place, author]\n---\nText", "---\nauthor:\ntitle: Lamps\nlocation: \"\"\nauthors: [] # none\n---\n",
		"---\nauthor: anonymous\nauthor_profile: true\nauthority: x\nreplace: y\n---\n", "# Lamps\n\nThe author: a friend. Written by Ada in Exampleton.",
		"<!-- more --> <!-- prettier-ignore --> <!-- TODO: shorten this by half --> <!-- Generated by Hugo -->", "```\n<!-- author: Ada -->\n```\n`<meta name=author content=Ada>`",
		"---\n\nA rule.\n\n---\n", "[top]: #top",
	},
}

func TestTextsHoweverTheyAreSaved(t *testing.T) {
	long.Test(t)
	for want, list := range texts {
		for _, text := range list {
			windows := strings.ReplaceAll(text, "\n", "\r\n")
			wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)
			for how, saved := range map[string]string{"plainly": text, "on Windows": "\uFEFF" + windows, "as UTF-16": wide,
				"with odd spaces": strings.ReplaceAll(text, " ", "\u00a0") + "\x00", "on an old Mac": strings.ReplaceAll(text, "\n", "\r")} {
				if got := find("a.md", saved); got != want {
					t.Errorf("%.80q saved %s has %q, not %q", text, how, got, want)
				}
			}
		}
	}
	if find("changelog", "Fix <!-- parsing"+strings.Repeat("\nby Ada", headSize)+"\nFix -->").Author {
		t.Error("a log that speaks of comments is taken for one")
	}
	for _, text := range []string{"---\nauthor: Ada\n---\n", "Text <!-- author: Ada -->"} {
		if !find("notes", text).Author {
			t.Errorf("%q is overlooked under another name", text)
		}
	}
}

func FuzzFind(f *testing.F) {
	for _, text := range texts[Traces{Author: true}] {
		f.Add("a.md", text[:min(len(text), 4096)])
	}
	for _, s := range samples(f) {
		f.Add(s.name, s.content[:min(len(s.content), 4096)])
	}
	f.Fuzz(func(t *testing.T, name, content string) {
		if got := find(name, content); content == "" && got != (Traces{}) {
			t.Errorf("an empty file has %v", got)
		}
	})
}
