// Package metadata finds what a file says about its author and where it was made, unseen by whoever opens it.
// Finding nothing proves nothing.
package metadata

import (
	"archive/zip"
	"bytes"
	"compress/zlib"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/bep/imagemeta"
)

// reach bounds what is read of a file's start, of its end, and of each packed part. Metadata lies at one end.
const reach = 1 << 20

// Edition rises whenever Find learns something new, so that what was remembered of its answers is dropped.
const Edition = 1

// Traces is what a file gives away.
type Traces struct{ Author, Place bool }

func (t Traces) String() string {
	return map[Traces]string{{Author: true}: "an author", {Place: true}: "a place", {true, true}: "an author and a place"}[t]
}

var pictures = map[string]imagemeta.ImageFormat{
	".jpg": imagemeta.JPEG, ".jpeg": imagemeta.JPEG, ".tif": imagemeta.TIFF, ".tiff": imagemeta.TIFF, ".png": imagemeta.PNG,
	".webp": imagemeta.WebP, ".heic": imagemeta.HEIF, ".heif": imagemeta.HEIF, ".avif": imagemeta.AVIF, ".jxl": imagemeta.JXL,
	".dng": imagemeta.DNG, ".cr2": imagemeta.CR2, ".nef": imagemeta.NEF, ".arw": imagemeta.ARW, ".pef": imagemeta.PEF,
}

var (
	archives = strings.Fields(".docx .docm .dotx .xlsx .xlsm .pptx .ppsx .odt .ott .ods .odp .odg .epub")
	scanned  = strings.Fields(".pdf .svg .rtf .html .htm .fodt .mp4 .m4v .m4a .mov .3gp .mp3 .flac .ogg .opus .png .gpx")
)

// Find examines a file. It passes over whatever it cannot make sense of.
func Find(name string, content *io.SectionReader) (t Traces) {
	extension := strings.ToLower(path.Ext(name))
	if format, ok := pictures[extension]; ok {
		t.readPicture(content, format)
	}
	if slices.Contains(archives, extension) {
		t.readArchive(content)
	}
	if slices.Contains(scanned, extension) {
		t.scan(readSome(io.NewSectionReader(content, 0, reach)))
		if content.Size() > reach {
			t.scan(readSome(io.NewSectionReader(content, content.Size()-reach, reach)))
		}
	}
	return t
}

func readSome(r io.Reader) []byte {
	data, _ := io.ReadAll(io.LimitReader(r, reach)) // a damaged part still tells what comes before the damage
	return data
}

func (t *Traces) readPicture(content io.ReadSeeker, format imagemeta.ImageFormat) {
	_, _ = imagemeta.Decode(imagemeta.Options{
		R: content, ImageFormat: format, Sources: imagemeta.EXIF | imagemeta.IPTC | imagemeta.XMP,
		ShouldHandleTag: func(imagemeta.TagInfo) bool { return true },
		HandleTag: func(tag imagemeta.TagInfo) error {
			if strings.Trim(fmt.Sprint(tag.Value), " \x00[]") == "" {
				return nil
			}
			switch strings.ToLower(tag.Tag) {
			case "artist", "xpauthor", "ownername", "cameraownername", "by-line", "creator", "copyright":
				t.Author = true
			case "gpslatitude", "city", "sub-location", "location":
				t.Place = true
			}
			return nil
		},
	})
}

// describing matches the parts of a document that hold its properties, comments and tracked changes.
var describing = regexp.MustCompile(`^(docProps/core|meta|content|word/(document|comments))\.xml$|\.opf$`)

func (t *Traces) readArchive(content *io.SectionReader) {
	archive, err := zip.NewReader(content, content.Size())
	if err != nil {
		return
	}
	for _, file := range archive.File {
		_, isPicture := pictures[strings.ToLower(path.Ext(file.Name))]
		if !isPicture && !describing.MatchString(file.Name) {
			continue
		}
		part, err := file.Open()
		if err != nil {
			continue
		}
		data := readSome(part)
		part.Close()
		if isPicture {
			inner := Find(file.Name, io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))))
			t.Author, t.Place = t.Author || inner.Author, t.Place || inner.Place
		} else {
			t.scan(data)
		}
	}
}

// Each pattern starts with fixed text, which lets the search skip through a large file.
var (
	authors = compile(
		`/Author\s*(\([^)]|<[0-9A-Fa-f]{2}|\d+ 0 R)`,                              // PDF
		`<dc:creator(\s[^>]*[^/>])?>(\s*<(rdf|cc|dc):[^>]*>)*\s*[^<\s]`,           // XMP, SVG, e-books and office documents
		`<cp:lastModifiedBy>[^<]`, `<meta:initial-creator>[^<]`, `w:author="[^"]`, // office documents
		`\{\\author [^}]`,                // RTF
		`name=["']?[Aa]uthor["' ]`,       // HTML
		"EXtAuthor\x00", "TXtAuthor\x00", // PNG
		"TPE1\x00\x00", "ART\x00\x00\x00.data", "\x00\x00\x00(ARTIST|artist)=", // sound and film
	)
	places = compile(
		`exif:GPSLatitude[=>]`, `<trkpt `,
		`com\.apple\.quicktime\.location\.ISO6709`, `xyz(?s:.{2,4})[+-]\d\d\.\d`, "loci\x00\x00\x00\x00", // films from telephones
	)
	// packedObjects starts a stream in which a PDF may keep its properties.
	packedObjects = regexp.MustCompile(`/ObjStm(?s:.*?)stream\r?\n`)
	// emptyAuthors are a PDF's ways to write an empty text in UTF-16.
	emptyAuthors = strings.NewReplacer("(\xfe\xff)", "()", `(\376\377)`, "()", "<FEFF>", "<>", "<feff>", "<>")
)

// compile waits for the first use, since routers run the same program and need none of this.
func compile(patterns ...string) func() []*regexp.Regexp {
	return sync.OnceValue(func() (compiled []*regexp.Regexp) {
		for _, pattern := range patterns {
			compiled = append(compiled, regexp.MustCompile(pattern))
		}
		return compiled
	})
}

func (t *Traces) scan(data []byte) {
	t.match(data)
	for _, header := range packedObjects.FindAllIndex(data, -1) {
		if objects, err := zlib.NewReader(bytes.NewReader(data[header[1]:])); err == nil {
			t.match(readSome(objects))
		}
	}
}

func (t *Traces) match(data []byte) {
	text := emptyAuthors.Replace(string(data))
	found := func(pattern *regexp.Regexp) bool { return pattern.MatchString(text) }
	t.Author = t.Author || slices.ContainsFunc(authors(), found)
	t.Place = t.Place || slices.ContainsFunc(places(), found)
}
