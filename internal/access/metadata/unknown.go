package metadata

import (
	"bytes"
	"io"
)

// namelessStarts are those of fonts, icons, plain bitmaps and WebAssembly, whose words are their makers' and not the member's,
// and of sound and film whose tags ends has read.
var namelessStarts = []string{
	"wOFF", "wOF2", "OTTO", "ttcf", "\x00\x01\x00\x00\x00", "\x00\x00\x01\x00", "\x00\x00\x02\x00", "BM", "\x00asm",
	"\xff\xfb", "\xff\xfa", "\xff\xf3", "\xff\xf2", "\xff\xe3", "\xff\xf1", "caff", "wvpk", "FLV", "\x30\x26\xb2\x75", "\x00\x00\x00\x0cjP  ",
}

// unknown judges a file that is no text, and whose format wick does not parse. If it has words, nothing can tell whose they are.
func (s *search) unknown(head []byte, content *io.SectionReader) {
	const eotMarkAt = 34
	if has(head, 0, namelessStarts...) || has(head, eotMarkAt, "LP") {
		return
	}
	// The words with which a file begins are its format's name, or its title.
	start := bytes.TrimLeftFunc(readAt(content, 0, reach), func(r rune) bool { return r >= ' ' && r <= '~' })
	s.Unread = s.Unread || hasWords(start) || content.Size() > reach && hasWords(readAt(content, content.Size()-reach, reach))
}

// hasWords looks for a phrase in ASCII or UTF-16, which is too long to occur in noise.
func hasWords(data []byte) bool {
	const shortestPhrase = 20
	run, spaced := 0, false
	for i, c := range data {
		switch {
		case c|0x20 >= 'a' && c|0x20 <= 'z', c == '.', c == ',':
			run++
		case c == ' ' && run > 0 && data[i-1] != ' ':
			run, spaced = run+1, true
		case c == 0 && i > 0 && data[i-1] != 0:
		default:
			run, spaced = 0, false
		}
		if run >= shortestPhrase && spaced {
			return true
		}
	}
	return false
}
