package metadata

import (
	"bytes"
	"encoding/hex"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"unicode/utf8"

	"golang.org/x/net/html"
	"golang.org/x/text/encoding/charmap"
)

var (
	// escape is a character in JSON or an address, or an accent in TeX.
	escape = lazily(`\A(?:\\u[\dA-Fa-f]{4}|%[\dA-Fa-f]{2}|\\['"^~` + "`" + `=.](?:\{\\?\pL|\\?\pL)\}?|\\[nrt])`)
	// rtfMark is a character with its stand-in, a byte, a control word, or a group's end.
	rtfMark = lazily(`\A(?:\\u-?\d+ ?(?:\\'[\dA-Fa-f]{2}|\?)?|\\'[\dA-Fa-f]{2}|\\[a-z]+-?\d* ?|[{}\r\n])`)

	// codePages are those of Windows for the scripts of Europe. A text does not say which is its own.
	codePages = []*charmap.Charmap{charmap.Windows1252, charmap.Windows1250, charmap.Windows1251, charmap.Windows1253, charmap.Windows1254}
)

// readings yields the words that a piece of a text may stand for: without its escapes, in each likely encoding, and with and without its tags.
func readings(piece []byte, isRTF bool) iter.Seq[string] {
	return func(yield func(string) bool) {
		spellings := [][]byte{piece}
		if isRTF {
			spellings = append(spellings, replace(piece, "\\{}\r\n", rtfMark(), fromRTF))
		} else if bytes.ContainsAny(piece, `\%`) {
			spellings = append(spellings, replace(bytes.ReplaceAll(piece, []byte(`{\`), []byte(`\`)), `\%`, escape(), unescape))
		}
		if last := spellings[len(spellings)-1]; bytes.Contains(last, []byte("</")) { // a tag may lie within a word, or between two
			texts := betweenTags(last)
			spellings = append(spellings, bytes.Join(texts, nil), bytes.Join(texts, []byte(" ")))
		}
		for _, spelling := range slices.CompactFunc(spellings, bytes.Equal) {
			for _, text := range decodings(spelling) {
				if !yield(html.UnescapeString(string(text))) {
					return
				}
			}
		}
	}
}

// replace tries a pattern only where one of some signs stands, which is several times as fast as searching for it.
func replace(text []byte, signs string, pattern *regexp.Regexp, with func([]byte) []byte) (out []byte) {
	const longestMark = 48
	for at := bytes.IndexAny(text, signs); at >= 0; at = bytes.IndexAny(text, signs) {
		out, text = append(out, text[:at]...), text[at:]
		if mark := pattern.Find(text[:min(len(text), longestMark)]); mark != nil {
			out, text = append(out, with(mark)...), text[len(mark):]
		} else {
			out, text = append(out, text[0]), text[1:]
		}
	}
	return append(out, text...)
}

func betweenTags(page []byte) (texts [][]byte) {
	for part := range bytes.SplitSeq(page, []byte("<")) {
		texts = append(texts, part[bytes.IndexByte(part, '>')+1:])
	}
	return texts
}

// decodings reads the bytes that are not UTF-8 in each code page. It bears with a character that is cut off at either end.
func decodings(text []byte) [][]byte {
	all := [][]byte{text}
	if len(text) > headSize {
		text = bytes.TrimFunc(text, func(r rune) bool { return r == utf8.RuneError })
	}
	if utf8.Valid(text) {
		return all
	}
	for _, page := range codePages {
		decoded := make([]byte, 0, len(text))
		for rest := text; len(rest) > 0; {
			r, size := utf8.DecodeRune(rest)
			if size == 1 {
				r = page.DecodeByte(rest[0])
			}
			decoded, rest = utf8.AppendRune(decoded, r), rest[size:]
		}
		all = append(all, decoded)
	}
	return all
}

func unescape(mark []byte) []byte {
	switch {
	case mark[0] == '%':
		one, _ := hex.AppendDecode(nil, mark[1:]) // the pattern has only digits
		return one
	case has(mark, 0, `\u`):
		code, _ := strconv.ParseUint(string(mark[2:]), 16, 16)
		return utf8.AppendRune(nil, rune(code))
	case len(mark) == 2:
		return []byte(" ")
	}
	letter, _ := utf8.DecodeLastRune(bytes.TrimRight(mark, "}")) // names are compared without their accents
	return utf8.AppendRune(nil, letter)
}

func fromRTF(mark []byte) []byte {
	if has(mark, 0, `\'`) {
		return unescape(append([]byte("%"), mark[2:]...))
	} else if has(mark, 0, `\par`, `\tab`, `\line`, `\cell`) {
		return []byte(" ")
	}
	digits, _, _ := bytes.Cut(bytes.TrimPrefix(mark, []byte(`\u`)), []byte(`\`))
	if code, err := strconv.Atoi(string(bytes.TrimRight(digits, " ?"))); err == nil {
		return utf8.AppendRune(nil, rune(uint16(code))) // it is signed
	}
	return nil
}
