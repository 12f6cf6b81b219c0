package metadata

import (
	"bytes"
	"encoding/hex"
	"io"
)

// oldOffice starts the compound files of Word, Excel, PowerPoint and Outlook, which also wrap their encrypted documents,
// and the files of Word 1 and 2, Write and WordPerfect. They keep names in many places, among them text that was deleted,
// so none counts as clean.
var oldOffice = []string{"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1", "\x9b\xa5\x21\x00", "\xdb\xa5\x2d\x00", "\x31\xbe\x00\x00", "\x32\xbe\x00\x00", "\xffWPC"}

// xmpValue follows a property of XMP that is set, as an attribute, an element or a list.
const xmpValue = `(=["'][^"']|>(\s*<rdf:[^>]*>)*\s*[^<\s])`

// Each pattern starts with fixed text, which lets the search skip through a large file.
var properties = patterns{
	authors: anyOf(
		`/Author\s*(\([^)]|<[0-9A-Fa-f]{2}|\d+ 0 R)`,                    // PDF
		`<dc:creator(\s[^>]*[^/>])?>(\s*<(rdf|cc|dc):[^>]*>)*\s*[^<\s]`, // XMP, SVG, e-books and office documents
		`<dc:rights>(\s*<rdf:[^>]*>)+\s*[^<\s]`, `dc:creator=["'][^"']`, `pdf:Author`+xmpValue, `tiff:Artist`+xmpValue,
		`xmp(:Author|DM:artist|Rights:Owner)`+xmpValue, `photoshop:(Credit|CaptionWriter)`+xmpValue, `OwnerName`+xmpValue,
		`dc:contributor>(\s*<rdf:[^>]*>)+\s*[^<\s]`, `Iptc4xmpCore:Ci(EmailWork|TelWork)`+xmpValue,
		`<cp:lastModifiedBy>[^<]`, `<meta:(initial-creator|printed-by)>[^<]`, `<o:(Last)?Author>[^<]`, // office documents
		`w:author="[^"]`, `w15:author="[^"]`, `<p(188)?:(cmAuthor|author)\s[^>]*\bname="[^"]`, // their comments and tracked changes
		`person\s[^>]*\bdisplayName="[^"]`, `<header guid=[^>]*\buserName="[^"]`,
		`<author>(\s*<([\w-]+\s*/?|/\w+-name)>)*\s*[^<\s][^<]*</`,                                    // spreadsheets' comments, FictionBook and feeds
		`<managingEditor>\s*[^<\s]`, `<webMaster>\s*[^<\s]`, `<itunes:(author|name|email)>\s*[^<\s]`, // feeds
		`<owner(Name|Email)>\s*[^<\s]`, `<contrib[\s>]`, `<docAuthor>\s*[^<\s]`, // OPML, JATS and TEI
		`<sf:authors>\s*<sf:string sfa:string="[^"]`, `Author</key>\s*<string>[^<]`, // Apple's documents and lists
		`\{\\(author|manager|operator|\*\\atnauthor)( [^}]|\\['u])`, `\\revtbl\s*\{[^;}]`, // RTF
	),
	places: anyOf(
		`exif:GPSLatitude[=>]`, `photoshop:City`+xmpValue, `<trkpt `, `<wpt\s+l`, `<coordinates>\s*[-\d]`,
		`Iptc4xmp(Ext|Core):(City|Sublocation|Location|LocationName|ProvinceState|CiAdrCity|CiAdrExtadr)`+xmpValue,
	),
}

// emptyText is a PDF's ways to write an empty text in UTF-16.
const emptyText = `\s*(\(\x{FFFD}{2}\)|\(\\376\\377\)|<(?i:FEFF)>)`

var (
	// nobody is what programs write where they know no name.
	nobody = anyOf(`/(Author|T)`+emptyText, `\{Unknown;\}`)

	// A comment in a PDF has its author under the key that other objects use for a title.
	pdfComment = lazily(`/Subtype\s*/(Text|FreeText|Line|Square|Circle|Polygon|PolyLine|Highlight|Underline|Squiggly|StrikeOut|Caret|Stamp|Ink|FileAttachment|Sound|Redact)\b`)
	pdfTitle   = lazily(`/T(\s*(\([^)]|<[0-9A-Fa-f]{2})|\s+\d+ 0 R)`)
	// sealed is what cannot be read: an encrypted PDF or OpenDocument, a photograph that is packed twice, and a document inside a PDF.
	sealed = anyOf(`/Encrypt\s*(\d+ 0 R|<<)`, `<manifest:encryption-data`, `Decode\s*/DCTDecode`, `stream\r?\nPK\x03\x04`)

	// literal is a short text that XML need not escape, as WordPress writes every name.
	literal = lazily(`<!\[CDATA\[([^<>\]]{0,200})\]\]>`)

	djvuAuthor = lazily(`\([Aa]uthor\s+"[^"]`)
	// rtfByline is the centred line in which Pandoc writes the author, or else the date.
	rtfByline  = lazily(`\{\\pard \\qc \\f0 \\sa180 \\li0 \\fi0  ([^\d\s][^{}]*?)\\par\}`)
	rtfPicture = lazily(`blip\b[^}]*?(?:\}\s*)?((?i:ffd8ff|89504e47)[0-9A-Fa-f\s]*)`)
)

func (s *search) properties(data []byte) {
	s.links(data)
	for _, blank := range nobody {
		if blank().Match(data) {
			data = blank().ReplaceAll(data, nil)
		}
	}
	if bytes.Contains(data, []byte("<![CDATA[")) {
		data = literal().ReplaceAll(data, []byte("$1"))
	}
	s.match(properties, data, propertyNames)
	s.sortNames(data)
	s.xmp(data)
	if pdfComment().Match(data) && pdfTitle().Match(data) {
		s.perhaps()
	}
	s.Unread = s.Unread || matchesAny(sealed, data)
}

// rtf also reads its pictures, which are spelt in hexadecimal digits.
func (s *search) rtf(content *io.SectionReader) {
	data := s.unpack(fromStart(content))
	s.properties(data)
	s.Unread = s.Unread || bytes.Contains(data, []byte(`\objdata`)) || bytes.Contains(data, []byte(`{\propname`)) // an old office document, or custom properties
	if line := rtfByline().FindSubmatch(data); line != nil {
		s.perhaps(textOf(line[1]))
	}
	for _, found := range rtfPicture().FindAllSubmatch(data, -1) {
		picture, _ := hex.AppendDecode(nil, bytes.Join(bytes.Fields(found[1]), nil)) // an odd digit is left over
		s.inner("", bytes.NewReader(picture))
	}
}

// djvu cannot read the packed annotations, among which a book's properties are.
func (s *search) djvu(content *io.SectionReader) {
	for _, data := range windows(content) {
		s.properties(data)
		if djvuAuthor().Match(data) {
			s.author()
		}
		s.Unread = s.Unread || bytes.Contains(data, []byte("ANTz\x00"))
	}
}
