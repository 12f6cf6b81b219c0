package news

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var declaration = regexp.MustCompile(`^\s*<\?xml[^>]*\sencoding\s*=\s*["']([^"']+)`)

// inUTF8 decodes a document as a browser does: by its byte order mark, its Content-Type, or its own declaration.
// XML's declaration comes before the Content-Type, in which many servers put UTF-8 for every file.
func inUTF8(text []byte, contentType string) []byte {
	encoding, name, certain := charset.DetermineEncoding(text, contentType)
	if !certain && name == "windows-1252" && utf8.Valid(text) { // its guess for a text that starts in ASCII
		encoding = unicode.UTF8
	}
	if label := declaration.FindSubmatch(text); label != nil {
		if declared, name := charset.Lookup(string(label[1])); declared != nil && !strings.HasPrefix(name, "utf-16") { // which would not have matched
			encoding = declared
		}
	}
	decoded, _, _ := transform.Bytes(unicode.BOMOverride(encoding.NewDecoder()), text) // it puts a mark for what it cannot read
	return decoded
}
