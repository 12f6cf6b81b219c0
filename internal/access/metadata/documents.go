package metadata

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"io"
	"strings"
)

// Documents, sound and film are searched as plain bytes. Some of their kinds have no fixed start.
var (
	scannedStarts  = []string{`{\rtf`, "ID3", "fLaC", "OggS", "RIFF", "FORM", "\x1a\x45\xdf\xa3", "GIF8", "8BPS", "FUJIFILM", "%!PS"}
	scannedEndings = strings.Fields(".pdf .mp4 .m4v .m4a .mov .3gp .mp3")
)

// oldOffice starts the compound files of Word, Excel, PowerPoint and Outlook, which also wrap their encrypted documents,
// and the files of Word 1 and 2, Write and WordPerfect. They keep names in many places, among them text that was deleted,
// so none counts as clean.
var oldOffice = []string{"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1", "\x9b\xa5\x21\x00", "\xdb\xa5\x2d\x00", "\x31\xbe\x00\x00", "\x32\xbe\x00\x00", "\xffWPC"}

// Each pattern starts with fixed text, which lets the search skip through a large file.
var properties = patterns{
	authors: anyOf(
		`/Author\s*(\([^)]|<[0-9A-Fa-f]{2}|\d+ 0 R)`,                              // PDF
		`<dc:creator(\s[^>]*[^/>])?>(\s*<(rdf|cc|dc):[^>]*>)*\s*[^<\s]`,           // XMP, SVG, e-books and office documents
		`<cp:lastModifiedBy>[^<]`, `<meta:initial-creator>[^<]`, `w:author="[^"]`, // office documents
		`\{\\author [^}]`, // RTF
		"TPE1\x00\x00", "ART\x00\x00\x00.data", "\x00\x00\x00(ARTIST|artist)=", "IART.\x00\x00\x00", `ARTISTD`,
		"ART\x00[^\x00][\x00\x15U].[ -~]{2}", `com\.apple\.quicktime\.(author|artist)`, // sound and film
	),
	places: anyOf(
		`exif:GPSLatitude[=>]`, `photoshop:City(=["']|>)[^"'<]`, `<trkpt `, `<wpt `,
		`com\.apple\.quicktime\.location\.ISO6709`, `xyz(?s:.{2,4})[+-]\d\d\.\d`, "loci\x00\x00\x00\x00", `LOCATIOND`, // films from telephones
	),
}

var (
	// packedObjects starts a stream in which a PDF may keep its properties.
	packedObjects = lazily(`/ObjStm(?s:.{0,500}?)stream\r?\n`)
	// emptyAuthor is a PDF's ways to write an empty text in UTF-16.
	emptyAuthor = lazily(`/Author\s*(\(\x{FFFD}{2}\)|\(\\376\\377\)|<(?i:FEFF)>)`)
)

func (s *search) ends(content *io.SectionReader) {
	if content.Size() <= 2*reach {
		s.scan(readAt(content, 0, 2*reach))
		return
	}
	s.scan(readAt(content, 0, reach))
	s.scan(readAt(content, content.Size()-reach, reach))
}

// film also reads the ends of the box that describes it, which in a long film is far from either end of the file.
func (s *search) film(content *io.SectionReader) {
	s.ends(content)
	for at, boxes := int64(0), 0; boxes < 16 && content.Size() > 2*reach; boxes++ {
		header := readAt(content, at, 16)
		if len(header) < 16 {
			return
		}
		size := int64(binary.BigEndian.Uint32(header))
		if size == 1 {
			size = int64(binary.BigEndian.Uint64(header[8:]))
		}
		if size < 8 || size > content.Size()-at {
			return
		}
		if has(header, 4, "moov") {
			s.ends(io.NewSectionReader(content, at, size))
		}
		at += size
	}
}

func (s *search) scan(data []byte) {
	s.properties(data)
	s.embeddedExif(data)
	for _, header := range packedObjects().FindAllIndex(data, -1) {
		if objects, err := zlib.NewReader(bytes.NewReader(data[header[1]:])); err == nil && s.left > 0 {
			s.properties(s.unpack(objects, reach))
		}
	}
}

func (s *search) properties(data []byte) {
	if bytes.Contains(data, []byte("/Author")) {
		data = emptyAuthor().ReplaceAll(data, nil)
	}
	s.match(properties, data)
}
