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
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/korean"
	"golang.org/x/text/encoding/simplifiedchinese"
	"golang.org/x/text/encoding/traditionalchinese"
	"golang.org/x/text/encoding/unicode"
)

var (
	// escape is a character in JSON or an address, or an accent in TeX.
	escape = lazily(`\A(?:\\u[\dA-Fa-f]{4}|%[\dA-Fa-f]{2}|\\['"^~` + "`" + `=.](?:\{\\?\pL|\\?\pL)\}?|\\[nrt])`)
	// rtfMark is a character with its stand-in, a byte, a control word, or a group's end.
	rtfMark = lazily(`\A(?:\\u-?\d+ ?(?:\\'[\dA-Fa-f]{2}|\?)?|\\'[\dA-Fa-f]{2}|\\[a-z]+-?\d* ?|[{}\r\n])`)

	// encodings are those that were usual before Unicode. A text need not say which is its own.
	encodings = []encoding.Encoding{
		charmap.Windows1252, charmap.Windows1250, charmap.Windows1251, charmap.Windows1253, charmap.Windows1254, charmap.Windows1255, charmap.Windows1256,
		charmap.Windows1257, charmap.Windows1258, charmap.ISO8859_2, plainPage{charmap.KOI8U}, charmap.Macintosh, plainPage{charmap.CodePage866}, plainPage{charmap.Windows874},
		japanese.ShiftJIS, japanese.EUCJP, japanese.ISO2022JP, simplifiedchinese.GB18030, traditionalchinese.Big5, korean.EUCKR,
	}
	wideEncodings = []encoding.Encoding{unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM), unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM)}
)

// A plainPage is never mixed with UTF-8, for which its pairs of letters would often pass.
type plainPage struct{ encoding.Encoding }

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

// decodings reads a text that is not UTF-8 in each of encodings. It bears with a character that is cut off at either end.
func decodings(text []byte) [][]byte {
	all := [][]byte{text}
	if len(text) > headSize {
		text = bytes.TrimFunc(text, func(r rune) bool { return r == utf8.RuneError })
	}
	if utf8.Valid(text) && !bytes.Contains(text, []byte("\x1b$")) { // which starts Japanese in seven bits
		return all
	}
	for _, e := range encodings {
		if page, isPage := e.(*charmap.Charmap); isPage {
			all = append(all, mendedBy(page, text))
		} else {
			decoded, _ := e.NewDecoder().Bytes(all[0]) // it replaces what it cannot read
			all = append(all, decoded)
		}
	}
	return all
}

// mendedBy keeps what is UTF-8, since one text may have both.
func mendedBy(page *charmap.Charmap, text []byte) []byte {
	decoded := make([]byte, 0, len(text))
	for len(text) > 0 {
		r, size := utf8.DecodeRune(text)
		if size == 1 {
			r = page.DecodeByte(text[0])
		}
		decoded, text = utf8.AppendRune(decoded, r), text[size:]
	}
	return decoded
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
