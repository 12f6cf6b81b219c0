package metadata

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
)

// saved returns the files that testdata/make.sh had real programs save.
func saved(t *testing.T) map[string]string { return filesIn(t, "testdata/saved.tar.gz", 150) }

func filesIn(t *testing.T, path string, fewest int) map[string]string {
	packed, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	unpacker, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		t.Fatal(err)
	}
	files, archive := map[string]string{}, tar.NewReader(unpacker)
	for header, _ := archive.Next(); header != nil; header, _ = archive.Next() {
		if content, _ := io.ReadAll(archive); header.Typeflag == tar.TypeReg {
			files[header.Name] = string(content)
		}
	}
	if len(files) < fewest {
		t.Fatalf("there are only %d files", len(files))
	}
	return files
}

func heldBack(content string) bool { return find("", content) != Traces{} }

func noise(size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return string(data)
}

// stored makes a ZIP that does not compress its files.
func stored(files ...string) string {
	var out bytes.Buffer
	archive := zip.NewWriter(&out)
	for _, content := range files {
		part, _ := archive.CreateHeader(&zip.FileHeader{Name: "a"})
		_, _ = io.WriteString(part, content)
	}
	archive.Close()
	return out.String()
}

func TestFilesThatRealProgramsSaved(t *testing.T) {
	for name, content := range saved(t) {
		for how, got := range map[string]Traces{"under its name": find(name, content), "with no name": find("", content), "in a ZIP": find("", zipped("a", content))} {
			if (got == Traces{}) != strings.HasPrefix(name, "clean/") {
				t.Errorf("%s has %q %s", name, got, how)
			}
		}
	}
}

func TestAHalfWrittenArchiveIsHeldBack(t *testing.T) {
	files := saved(t)
	photo := files["telling/EXIF-Artist.jpg"]
	// The second ZIP has, for a while, the directory of a clean document at its end.
	for _, whole := range []string{photo, stored(photo, noise(500)), stored(photo, zipped("a", "Lamps"), noise(500))} {
		for size := strings.Index(whole, "Ada") + 1; size <= len(whole); size++ {
			if !heldBack(whole[:size]) {
				t.Fatalf("%d of %d bytes are served", size, len(whole))
			}
		}
	}
	for _, name := range []string{"telling/packed.tar.gz", "telling/packed.tar.bz2", "telling/comment.docx"} {
		for size := 100; size < len(files[name]); size += 97 {
			if !heldBack(files[name][:size]) {
				t.Fatalf("%d bytes of %s are served", size, name)
			}
		}
	}
}

func TestWhatLiesFarInsideIsFound(t *testing.T) {
	long.Test(t)
	files, filler := saved(t), noise(5*reach)
	photo, essay := files["telling/EXIF-GPSLatitude.jpg"], files["telling/comment.docx"]
	long := "<w:body>" + strings.Repeat("<w:p>Lamps</w:p>", reach/8)
	for name, c := range map[string]struct {
		content string
		want    Traces
	}{
		"a late photograph":         {gzippedTar(stored(filler, photo)), Traces{Place: true}},
		"a large document":          {stored(stored(essay, filler)), Traces{Author: true}},
		"a large film's end":        {stored("\x00\x00\x00\x08ftyp" + filler + "\xa9ART\x00\x03U\xc4Ada"), Traces{Author: true}},
		"a late change":             {zipped("word/document.xml", long+`<w:ins w:author="Ada">`), Traces{Author: true}},
		"the middle of a PDF":       {"%PDF-1.6\n" + filler + photo + filler, Traces{Place: true}},
		"an artist after the cover": {"ID3\x03\x00\x00\x01\x00\x10\x00" + filler[:2*reach] + "TPE1\x00\x00\x00\x04" + filler, Traces{Author: true}},
		"a fourth packing":          {stored(stored(stored(stored(photo)))), Traces{Place: true}},
		"a sixth packing":           {stored(stored(stored(stored(stored(stored(photo)))))), Traces{Unread: true}},
		"more than the budget":      {stored(strings.Repeat("\x00", budget), photo), Traces{Unread: true}},
		"an appended tar":           {files["clean/packed.tar"] + files["telling/packed.tar"], Traces{Unread: true}},
		"an encrypted PDF":          {"%PDF-1.6\ntrailer <</Encrypt 9 0 R>>", Traces{Unread: true}},
		"a large clean archive":     {gzippedTar(stored(filler, zipped("word/document.xml", long))), Traces{}},
		"a large clean PDF":         {"%PDF-1.6\n" + filler, Traces{}},
		"a PDF's form":              {"%PDF-1.6\n<</Subtype/Widget/T(surname)>>", Traces{}},
	} {
		if got := find("", c.content); got != c.want {
			t.Errorf("%s has %q, not %q", name, got, c.want)
		}
	}
}
