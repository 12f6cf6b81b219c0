package metadata

import (
	"archive/zip"
	"bytes"
	"compress/zlib"
	"image"
	"image/jpeg"
	"io"
	"strings"
	"testing"

	"github.com/bep/imagemeta"
)

func find(name, content string) Traces {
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
	}
}

func TestAuthorsAndPlaces(t *testing.T) {
	for _, s := range samples(t) {
		if got := find(s.name, s.content); got != s.want {
			t.Errorf("%s has %q, not %q", s.name, got, s.want)
		}
	}
}

func FuzzFind(f *testing.F) {
	for _, s := range samples(f) {
		f.Add(s.name, s.content[:min(len(s.content), 4096)])
	}
	f.Fuzz(func(t *testing.T, name, content string) {
		if got := find(name, content); content == "" && got != (Traces{}) {
			t.Errorf("an empty file has %v", got)
		}
	})
}
