package metadata

import (
	"bytes"
	"strings"

	"golang.org/x/net/html"
)

// Office programs, mail programs and add-ins write properties unasked, under names of their own.
// So any property that has text holds a document back, unless it is known to name nobody.

var (
	// propertyHolder starts the properties of Office Open XML, of OpenDocument, or of a page that Word has saved.
	propertyHolder = lazily(`<((?:\w+:)?(?:Properties|coreProperties|docVars)|office:meta|o:(?:Custom)?DocumentProperties)[\s>]`)
	// propertyPart is a start tag with its attributes, and any text that follows it.
	propertyPart = lazily(`<(?:\w+:)?([\w.-]+)((?:\s[^>]*)?)>([^<]*)`)
	propertyName = lazily(`\bname=["']([^"']*)`)
	propertyVal  = lazily(`\bval=["']([^"']*)`)

	harmlessProperty = lazily(`(?i)\A(?:title|subject|subtitle|keywords?|description|abstract|category|language|lang|contentStatus|contentType|version|revision|identifier|` +
		`created|modified|date|creation-date|print-date|lastPrinted|lastSaved|editing-\w+|generator|Application|AppVersion|Template|PresentationFormat|` +
		`TitlesOfParts|HeadingPairs|HLinks|ContentTypeId|KSOProductBuildVer|ICV|GrammarlyDocumentId|MSIP_Label_[\w-]+_(?:Enabled|SetDate|Method|SiteId|ActionId|ContentBits)|` +
		`creator|lastModifiedBy|initial-creator|printed-by|(?:Last)?Author)\z`) // the last few are read as authors
	personalProperty = lazily(`(?i)auth?or|auteur|owner|manager|editor|typist|translator|e-?mail|user|by\z`)
	// wordless is a figure, a date, a truth or an ID.
	wordless = lazily(`(?i)\A(?:[\d\s.,:+TZ/-]*|true|false|\{?[\da-f-]{32,}\}?)\z`)
)

func (s *search) officeProperties(text []byte) {
	if !officeSpace().Match(text[:min(len(text), 4*headSize)]) && !bytes.Contains(text, []byte("<o:DocumentProperties")) {
		return
	}
	for rest := text; ; {
		at := propertyHolder().FindSubmatchIndex(rest)
		if at == nil {
			return
		}
		var inside []byte
		holder := string(rest[at[2]:at[3]])
		inside, rest, _ = bytes.Cut(rest[at[1]:], []byte("</"+holder))
		s.propertiesIn(inside)
	}
}

// propertiesIn takes an element of the kind vt: for a value of the property before it.
func (s *search) propertiesIn(holder []byte) {
	key := ""
	for _, part := range propertyPart().FindAllSubmatch(holder, maxFinds) {
		if !has(part[0], 0, "<vt:") {
			key = string(part[1])
		}
		if named := propertyName().FindSubmatch(part[2]); named != nil {
			key = string(named[1])
		}
		value := part[3]
		if attribute := propertyVal().FindSubmatch(part[2]); attribute != nil {
			value = attribute[1]
		}
		s.property(key, html.UnescapeString(string(value)))
	}
}

func (s *search) property(key, value string) {
	switch text := strings.TrimSpace(value); {
	case wordless().MatchString(text), harmlessProperty().MatchString(key):
	case personalProperty().MatchString(key):
		s.perhaps(text)
	default:
		s.perhaps()
	}
}
