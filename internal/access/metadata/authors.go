package metadata

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/html"
	"golang.org/x/text/encoding/charmap"
)

// A member can allow a name, and that must let no other through. So each reader in this file takes all of
// a value, too much rather than too little, and an author whose name cannot be read is never allowed.

const (
	// MaxName is the length of the longest name that is read, in characters.
	MaxName  = 100
	maxNames = 32
	// maxFinds bounds the matches of one pattern in one part, and valueReach how far a value is followed.
	maxFinds   = 100_000
	valueReach = 2 << 10
)

// A nameReader returns the names that belong to a match, given what stands on its line before it, and what follows its start.
type nameReader func(before, match, from []byte) []string

// authors records all matches of some patterns.
func (s *search) authors(patterns []func() *regexp.Regexp, data []byte, read nameReader) {
	for _, pattern := range patterns {
		finds := pattern().FindAllIndex(data, maxFinds)
		for _, at := range finds {
			if s.Unnamed && len(s.names) > 0 || len(finds) == maxFinds { // no more would change the verdict
				s.author()
				return
			}
			before := data[max(0, at[0]-valueReach):at[0]]
			s.author(read(before[bytes.LastIndexByte(before, '\n')+1:], data[at[0]:at[1]], data[at[0]:min(len(data), at[1]+valueReach)])...)
		}
	}
}

// author records one, with the names that were read.
func (s *search) author(names ...string) {
	s.Author = true
	s.name(names...)
}

// perhaps is author for what may be none.
func (s *search) perhaps(names ...string) {
	s.Perhaps = true
	s.name(names...)
}

var copyrightMark = lazily(`(?i)^(?:©|\(c\)|copyright\b)(?:©|\(c\)|[\s\d,–-])*`)

func (s *search) name(names ...string) {
	read := false
	for _, name := range names {
		name = copyrightMark().ReplaceAllString(strings.Join(strings.Fields(name), " "), "")
		switch {
		case name == "":
			continue
		case slices.Contains(s.names, name):
		case len(s.names) == maxNames, utf8.RuneCountInString(name) > MaxName, !utf8.ValidString(name), strings.ContainsFunc(name, unicode.IsControl):
			s.Unnamed = true
		default:
			s.names = append(s.names, name)
		}
		read = true
	}
	s.Unnamed = s.Unnamed || !read
}

var (
	fieldKey = lazily(`(?i)\A[^\n]*?(?:` + authorKeys + `)(?:[_ -]?names?)?(?:\(s\))?["']?(?:[ \t]*[:=：]|\]+)[ \t]*`)
	// inlineValue is one that ends before the next key of its object.
	inlineValue = lazily(`\A("[^"\\]*"|\{[^{}]*\}|\[[^\[\]]*\])(?:\s*,\s*"[^"]*"\s*:|\s*\}|[ \t]*\r?\n|\z)`)
	separators  = lazily(`\n|["'}]\s*,|,\s*["'{]`)
	// syntax is what stands around a name in YAML, TOML and JSON.
	syntax = lazily(`(?i)\A[\s\[{"'>|-]*(?:@type"\s*:\s*"\w+|name["']?\s*[:=][\s"']*)?|[\s\]}"']+\z`)
)

// fieldNames reads the rest of the line, and the lines that belong under it.
func fieldNames(before, _, from []byte) (names []string) {
	key := fieldKey().Find(from)
	if key == nil {
		return nil
	}
	value := from[len(key):]
	if inline := inlineValue().FindSubmatch(value); inline != nil {
		value = inline[1]
	} else {
		value = linesUnder(indentOf(slices.Concat(before, key)), has(key, 0, "["), value)
	}
	if len(value) > valueReach/2 || unclosed(value) { // it may go on
		return nil
	}
	if has(value, 0, "[") && !bytes.ContainsAny(value, `"'`) {
		value = bytes.ReplaceAll(value, []byte(","), []byte("\n"))
	}
	for _, part := range separators().Split(string(value), -1) {
		names = append(names, syntax().ReplaceAllString(part, ""))
	}
	return names
}

func unclosed(value []byte) bool {
	count := func(mark string) int { return bytes.Count(value, []byte(mark)) }
	return count("[") > count("]") || count("{") > count("}") || count(`"`)%2 == 1 || count("'''")%2 == 1
}

func indentOf(line []byte) int { return len(line) - len(bytes.TrimLeft(line, " \t")) }

// linesUnder cuts a value off at the first line that starts another key, or after a TOML table another table.
func linesUnder(indent int, table bool, value []byte) []byte {
	end := 0
	for line := range bytes.Lines(value) {
		text := bytes.TrimSpace(line)
		inside := len(text) == 0 || indentOf(line) > indent || has(text, 0, "-", "#") && !has(text, 0, "--", "#+")
		if end > 0 && (table && has(text, 0, "[") || !table && !inside) {
			break
		}
		end += len(line)
	}
	return value[:end]
}

var mailAddress = lazily(`\A[^\s@]@`)

// remarkNames reads the rest of the line from the capital with which the match ends, or the address around it.
func remarkNames(before, match, from []byte) []string {
	if mailAddress().Match(match) {
		return []string{string(before[bytes.LastIndexAny(before, " \t")+1:]) + string(bytes.Fields(from)[0])}
	}
	_, capital := utf8.DecodeLastRune(match)
	line, _, _ := bytes.Cut(from[len(match)-capital:], []byte("\n"))
	return []string{strings.TrimRight(string(line), ". \t\r")}
}

var (
	xmlAttribute = lazily(`\A[\w:]+=(?:"([^"]*)"|'([^']*)')`)
	xmlElement   = lazily(`\A<?([\w:-]+)[\s>]`)
	// xmlText also matches the attribute in which an e-book has its author's name once more.
	xmlText   = lazily(`>([^<]+)|file-as=["']([^"']*)`)
	rtfText   = lazily(`\A\{\\\S+ ([^{}\\]*)\}`)
	pdfText   = lazily(`\A/Author\s*(?:\(((?s:[^()\\]|\\.)*)\)|<([0-9A-Fa-f]*)>)`)
	pdfEscape = lazily(`\\(?:[0-7]{1,3}|[()\\])`)
)

func propertyNames(_, match, from []byte) (names []string) {
	if text := pdfText().FindSubmatch(from); text != nil {
		spelt, _ := hex.AppendDecode(nil, text[2]) // an odd digit is left over
		return []string{textOf(append(spelt, pdfEscape().ReplaceAllFunc(text[1], unescapePDF)...))}
	}
	if text := rtfText().FindSubmatch(from); text != nil {
		return []string{textOf(text[1])}
	}
	if value := xmlAttribute().FindSubmatch(from); value != nil && !has(match, 0, "w15:") { // which stands beside an account's name
		return []string{html.UnescapeString(string(value[1]) + string(value[2]))}
	}
	if tag := xmlElement().FindSubmatch(from); tag != nil && bytes.Contains(match, []byte(">")) {
		content, _, closed := bytes.Cut(from[len(tag[0])-1:], slices.Concat([]byte("</"), tag[1], []byte(">")))
		if !closed || bytes.Contains(content, []byte("<!")) {
			return nil
		}
		for _, text := range xmlText().FindAllSubmatch(content, -1) {
			names = append(names, html.UnescapeString(string(text[1])+string(text[2])))
		}
	}
	return names
}

var (
	creatorID = lazily(`<dc:creator\s[^>]*?\bid=["']([^"']+)`)
	// refinement has an element's attributes, the ID among them, and its text.
	refinement = lazily(`meta(\s[^>]*?\brefines=["']#([^"']+)[^>]*)>([^<]+)`)
)

// sortNames records the names under which EPUB 3 files its authors. Editors leave those as they were when an author is renamed.
func (s *search) sortNames(data []byte) {
	creators := map[string]bool{}
	for _, found := range creatorID().FindAllSubmatch(data, maxFinds) {
		creators[string(found[1])] = true
	}
	if len(creators) == 0 {
		return
	}
	for _, found := range refinement().FindAllSubmatch(data, maxFinds) {
		if creators[string(found[2])] && bytes.Contains(found[1], []byte("file-as")) {
			s.author(html.UnescapeString(string(found[3])))
		}
	}
}

func unescapePDF(escape []byte) []byte {
	if code, err := strconv.ParseUint(string(escape[1:]), 8, 8); err == nil {
		return []byte{byte(code)}
	}
	return escape[1:]
}

// textOf reads UTF-16 with its mark, UTF-8 or Latin-1, which tags have.
func textOf(raw []byte) string {
	text := decode(raw)
	if !utf8.Valid(text) {
		text, _ = charmap.ISO8859_1.NewDecoder().Bytes(text) // every byte is a character
	}
	return string(text)
}

// taggedName reads what follows the name of a tag in ID3, MP4 or WAV. It returns "" for any other.
func taggedName(tag string, rest []byte) string {
	start, end := 0, 0
	switch {
	case len(rest) < 8:
	case tag == "IART":
		start, end = 4, 4+int(binary.LittleEndian.Uint16(rest))
	case has(rest, 4, "data"):
		start, end = 16, int(binary.BigEndian.Uint16(rest[2:]))
		if has(rest, end+4, "data") { // a second value
			return ""
		}
	case tag[0] == 'T' && rest[2] == 0:
		start, end = 7, 6+int(rest[3])
	}
	if start >= end || end > min(len(rest), valueReach) {
		return ""
	}
	return textOf(rest[start:end])
}

func iptcNames(_, _, from []byte) []string {
	const lengthAt = 4
	if end := lengthAt + 1 + int(from[lengthAt]); end <= len(from) {
		return []string{textOf(from[lengthAt+1 : end])}
	}
	return nil
}
