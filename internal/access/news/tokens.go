package news

import (
	"bytes"
	"encoding/xml"
	"regexp"
	"strconv"
	"unicode"
	"unicode/utf8"
)

// Many feeds are written by templates, and are not quite XML. What follows reads them as their writers meant,
// and keeps the work and the memory in proportion to their length.
const (
	maxDepth = 100      // an element that lies deeper gives only its text
	maxTag   = 64 << 10 // a longer one loses its attributes
)

// newDecoder returns a decoder whose elements are nested rightly, whatever the text has.
func newDecoder(text []byte) *xml.Decoder {
	text = mend(text)
	count := func(start string) int {
		return bytes.Count(text, []byte(start+"item")) + bytes.Count(text, []byte(start+"entry"))
	}
	raw := xml.NewDecoder(bytes.NewReader(text))
	raw.Strict, raw.Entity = false, xml.HTMLEntity
	return xml.NewTokenDecoder(&nester{raw: raw, count: map[xml.Name]int{}, leavesOpen: count("</") < count("<")})
}

// A nester ends the elements that a text leaves open, and drops the end of one that is not open.
type nester struct {
	raw   *xml.Decoder
	open  []xml.Name
	count map[xml.Name]int // of each name in open
	held  xml.Token        // comes once the elements before it have ended
	// leavesOpen says that the text does not end all its entries, so one within another is the next.
	leavesOpen bool
}

// Token implements xml.TokenReader.
func (n *nester) Token() (token xml.Token, err error) {
	for {
		if token, n.held = n.held, nil; token == nil {
			if token, err = n.raw.RawToken(); err != nil {
				return nil, err
			}
		}
		switch t := token.(type) {
		case xml.StartElement:
			if n.leavesOpen && isItem(t.Name) && t.Name.Space == "" && n.count[t.Name] > 0 {
				n.held = token
				return n.end(), nil
			} else if len(n.open) == maxDepth {
				continue
			}
			n.open = append(n.open, t.Name)
			n.count[t.Name]++
		case xml.EndElement:
			if n.count[t.Name] == 0 {
				continue
			} else if t.Name != n.open[len(n.open)-1] {
				n.held = token
			}
			return n.end(), nil
		}
		return token, nil
	}
}

func (n *nester) end() xml.EndElement {
	name := n.open[len(n.open)-1]
	n.open = n.open[:len(n.open)-1]
	if n.count[name]--; n.count[name] == 0 {
		delete(n.count, name)
	}
	return xml.EndElement{Name: name}
}

// mend drops comments, instructions and the letters that XML forbids, and escapes each sign that cannot be markup.
func mend(text []byte) []byte {
	text = bytes.Map(func(r rune) rune {
		if isForbidden(r) {
			return -1
		}
		return r
	}, text)
	mended := make([]byte, 0, len(text))
	for len(text) > 0 {
		next := 1 + lengthBefore(text[1:], "<")
		switch tag := tagAt(text[:next]); {
		case bytes.HasPrefix(text, []byte("<![CDATA[")):
			next = lengthThrough(text, "]]>")
			mended = append(mended, text[:next]...)
		case bytes.HasPrefix(text, []byte("<!--")):
			next = lengthThrough(text, "-->")
		case bytes.HasPrefix(text, []byte("<?")), bytes.HasPrefix(text, []byte("<!")):
			next = lengthThrough(text[:next], ">")
		case len(tag) > maxTag:
			name, end := tag[:bytes.IndexAny(tag, " \t\r\n>")], tag[len(bytes.TrimSuffix(tag[:len(tag)-1], []byte("/"))):]
			next, mended = len(tag), append(append(mended, name...), end...)
		case tag != nil:
			next, mended = len(tag), appendLegal(mended, tag)
		default:
			mended = appendLegal(mended, bytes.ReplaceAll(bytes.ReplaceAll(text[:next], []byte("<"), []byte("&lt;")), []byte("]]>"), []byte("]]&gt;")))
		}
		text = text[next:]
	}
	return mended
}

func isForbidden(r rune) bool {
	return r < ' ' && r != '\t' && r != '\n' && r != '\r' || r == 0xfffe || r == 0xffff
}

// lengthBefore returns the whole length if the text lacks the sign. So does lengthThrough.
func lengthBefore(text []byte, sign string) int {
	before, _, _ := bytes.Cut(text, []byte(sign))
	return len(before)
}

func lengthThrough(text []byte, sign string) int {
	return min(lengthBefore(text, sign)+len(sign), len(text))
}

// tagAt returns the tag with which a text begins, or nil.
func tagAt(text []byte) []byte {
	first, _ := utf8.DecodeRune(bytes.TrimPrefix(text[1:], []byte("/")))
	if text[0] != '<' || !unicode.IsLetter(first) && first != '_' {
		return nil
	}
	var quote byte
	for i, b := range text {
		switch {
		case quote == 0 && b == '>':
			return text[:i+1]
		case quote == 0 && (b == '"' || b == '\''):
			quote = b
		case quote == b:
			quote = 0
		}
	}
	return nil
}

var reference = regexp.MustCompile(`&#(?:x[[:xdigit:]]+|\d+);`)

// appendLegal puts a space for each reference to a letter that XML forbids. Those are mostly a word processor's breaks.
func appendLegal(mended, text []byte) []byte {
	if !bytes.Contains(text, []byte("&#")) {
		return append(mended, text...)
	}
	return append(mended, reference.ReplaceAllFunc(text, func(written []byte) []byte {
		digits, isHex := bytes.CutPrefix(written[len("&#"):len(written)-1], []byte("x"))
		base := 10
		if isHex {
			base = 16
		}
		if letter, err := strconv.ParseInt(string(digits), base, 32); err == nil && isForbidden(rune(letter)) {
			return []byte(" ")
		}
		return written
	})...)
}
