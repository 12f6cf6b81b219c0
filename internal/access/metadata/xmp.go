package metadata

import (
	"bytes"
	"strings"

	"golang.org/x/net/html"
)

// XMP is the form in which pictures, films and PDFs keep properties as XML. Any program may add its own, such as the names of faces.

var (
	xmpAttribute = lazily(`\s([\w.-]+:[\w.-]+)=(?:"([^"]*)"|'([^']*)')`)
	xmpElement   = lazily(`<([\w.-]+:[\w.-]+)((?:\s[^>]*)?)>([^<]*)`)

	// harmlessXMP are the vocabularies of cameras' settings, of editing and of standards, and single properties that name programs and formats.
	harmlessXMP = lazily(`(?i)\A(?:(?:xmlns|xml|x|rdf|crs|crd|crss|exif|exifEX|tiff|aux|xmpMM|xapMM|stEvt|stRef|stDim|stFnt|stVer|stMfs|xmpG|xapG|xmpTPg|xapTPg|xmpGImg|xapGImg|xmpNote|` +
		`pdfa\w+|pdfuaid|pdfxid|illustrator|GIMP|darktable|hdrgm|GPano|GCamera|Container|Item|apple-fi|HDRGainMap|xmpidq|cc):.*|` +
		`\w+:(?:CreatorTool|Producer|format|type|PDFVersion|Trapped|ICCProfile|ColorMode|\w*Digest|DocumentAncestors|Marked|Label|Rating|\w*Date|\w*Time|\w*ID|Lens\w*|Camera\w*|` +
		`\w*Fullbanner|aggregationType|complianceProfile|DigitalSourceType))\z`)
	// isCaption is a property that has a sentence about the picture or the document.
	isCaption = lazily(`(?i)\A(?:\w+:)?(?:title|description|headline|comment|caption|usercomment|LayerName|LayerText)\z`)
	// isKeyword is one in which people tag a picture.
	isKeyword = lazily(`(?i)\A\w+:(?:subject|\w*keywords?\w*|hierarchicalSubject|TagsList)\z`)
	// readXMP are those that properties reads as authors.
	readXMP = lazily(`\A(?:dc:(?:creator|rights|contributor)|pdf:Author|tiff:Artist)\z`)
)

// xmp judges each property that has words, unless it is known to name nobody.
func (s *search) xmp(data []byte) {
	for rest := data; ; {
		_, packet, found := bytes.Cut(rest, []byte("<rdf:RDF"))
		if !found {
			return
		}
		packet, rest, _ = bytes.Cut(packet, []byte("</rdf:RDF"))
		if s.left -= len(packet); s.spent() {
			return
		}
		isDocument, key := bytes.Contains(packet, []byte("ns.adobe.com/pdf/")) || bytes.Contains(packet, []byte("<cc:Work")), ""
		for _, element := range xmpElement().FindAllSubmatch(packet, maxFinds) {
			if !has(element[1], 0, "rdf:") { // which only list the values of the property before them
				key = string(element[1])
			}
			s.xmpProperty(key, element[3], isDocument)
			for _, attribute := range xmpAttribute().FindAllSubmatch(element[2], maxFinds) {
				s.xmpProperty(string(attribute[1]), bytes.Join(attribute[2:], nil), isDocument)
			}
		}
	}
}

// xmpProperty trusts the title and keywords of a document, which its readers are shown, as those of an office document are.
func (s *search) xmpProperty(key string, spelt []byte, isDocument bool) {
	value := strings.TrimSpace(html.UnescapeString(string(spelt)))
	if value == "" || readXMP().MatchString(key) {
		return
	} else if found := accountsIn([]byte(`"`+value), inSource); found != nil {
		s.perhaps(found...)
	}
	switch _, name, _ := strings.Cut(key, ":"); {
	case isDocument && (isCaption().MatchString(key) || isKeyword().MatchString(key)):
	case isCaption().MatchString(key):
		s.remark([]byte(value))
	case isKeyword().MatchString(key):
		s.keywords([]byte(value))
	case !harmlessXMP().MatchString(key):
		s.property(name, value)
	}
}

var capitalised = anyOf(`(?:^|\PL)(\p{Lu}\p{Ll}+|\p{Lo}+)`)

// keywords takes each that has a capital, or is in a script that has none, for a name.
func (s *search) keywords(text []byte) {
	s.comment(text)
	(&namer{text: text}).in(text, capitalised, s.perhaps)
}
