package news

import (
	"cmp"
	"encoding/xml"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html"
)

const (
	atomSpace       = "http://www.w3.org/2005/Atom"
	dublinCoreSpace = "http://purl.org/dc/elements/1.1/"
)

// A field is an element of a feed, with the text of all that is inside it.
type field struct {
	space, text                           string
	kind, rel, href, url, base, permalink string // its attributes
	nested                                bool   // it holds elements, so its text is no markup
}

// fields are the first mostFields elements of one name in an item.
type fields []field

const mostFields = 64

// UnmarshalXML implements xml.Unmarshaler.
func (fs *fields) UnmarshalXML(decoder *xml.Decoder, start xml.StartElement) error {
	if len(*fs) == mostFields {
		return decoder.Skip()
	}
	*fs = append(*fs, field{})
	return (*fs)[len(*fs)-1].UnmarshalXML(decoder, start)
}

// UnmarshalXML implements xml.Unmarshaler.
func (f *field) UnmarshalXML(decoder *xml.Decoder, start xml.StartElement) error {
	*f = field{
		space: start.Name.Space, kind: attributeOf(start, "type"), rel: attributeOf(start, "rel"), href: attributeOf(start, "href"),
		url: attributeOf(start, "url"), base: attributeOf(start, "base"), permalink: attributeOf(start, "isPermaLink"),
	}
	var text strings.Builder
	for depth := 1; depth > 0; {
		token, err := decoder.Token()
		switch token := token.(type) {
		case nil:
			return err
		case xml.CharData:
			text.Write(token)
		case xml.StartElement:
			depth, f.nested = depth+1, true
			text.WriteString(gapAt(token.Name.Local))
		case xml.EndElement:
			depth--
		}
	}
	f.text = text.String()
	return nil
}

func attributeOf(start xml.StartElement, name string) string {
	if at := slices.IndexFunc(start.Attr, func(a xml.Attr) bool { return strings.EqualFold(a.Name.Local, name) }); at >= 0 {
		return start.Attr[at].Value
	}
	return ""
}

func (f field) target() string { return strings.TrimSpace(cmp.Or(f.href, f.text)) }

// isAlternate reports whether a link leads to its item itself. Atom lets it say that by a whole address.
func (f field) isAlternate() bool {
	return f.rel == "" || strings.EqualFold(strings.TrimPrefix(strings.TrimSpace(f.rel), "http://www.iana.org/assignments/relation/"), "alternate")
}

// markup matches the end of the formatting that writers put into titles. Other tags are more likely to be a title's subject.
var markup = regexp.MustCompile(`(?i)</(b|i|u|s|p|q|em|strong|cite|code|span|small|su[bp]|abbr)>|<br\s*/?>`)

// entity leaves out the forms with no semicolon, which would make "R&copy" a sign.
var entity = regexp.MustCompile(`&#?\w+;`)

// words returns the field as a title. Atom says which texts are HTML. RSS does not, and has both kinds.
func (f field) words(rss bool) string {
	switch {
	case f.nested:
	case f.kind == "html", f.kind == "text/html", rss && markup.MatchString(f.text):
		return tidy(withoutTags(f.text))
	case rss:
		return tidy(entity.ReplaceAllStringFunc(f.text, html.UnescapeString))
	}
	return tidy(f.text)
}

func withoutTags(fragment string) string {
	var text strings.Builder
	hidden := false
	for tokens := html.NewTokenizer(strings.NewReader(fragment)); tokens.Next() != html.ErrorToken; {
		switch token := tokens.Token(); {
		case token.Type != html.TextToken:
			hidden = token.Type == html.StartTagToken && (token.Data == "script" || token.Data == "style")
			text.WriteString(gapAt(token.Data))
		case !hidden:
			text.WriteString(token.Data)
		}
	}
	return text.String()
}

// gapAt returns the space that an element puts between words.
func gapAt(element string) string {
	if slices.Contains(lineElements, element) {
		return " "
	}
	return ""
}
