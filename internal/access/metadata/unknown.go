package metadata

import (
	"bytes"
	"compress/zlib"
	"io"
	"slices"
	"strings"
)

// namelessStarts are those of fonts, icons, plain bitmaps and WebAssembly, whose words are their makers' and not the member's,
// and of sound and film whose tags ends has read.
var namelessStarts = []string{
	"wOFF", "wOF2", "OTTO", "ttcf", "\x00\x01\x00\x00\x00", "\x00\x00\x01\x00", "\x00\x00\x02\x00", "BM", "\x00asm",
	"\xff\xfb", "\xff\xfa", "\xff\xf3", "\xff\xf2", "\xff\xe3", "\xff\xf1", "caff", "wvpk", "\x30\x26\xb2\x75", "\x00\x00\x00\x0cjP  ",
}

// unknown judges a file that is no text, and whose format wick does not parse. If it has words, nothing can tell whose they are.
func (s *search) unknown(extension string, head []byte, content *io.SectionReader) {
	const eotMarkAt = 34
	if has(head, 0, namelessStarts...) || has(head, eotMarkAt, "LP") {
		return
	}
	// The words with which a file begins are its format's name, or its title.
	start := bytes.TrimLeftFunc(readAt(content, 0, reach), func(r rune) bool { return r >= ' ' && r <= '~' })
	s.Unread = s.Unread || hasWords(start) || content.Size() > reach && hasWords(readAt(content, content.Size()-reach, reach))
	s.Unread = s.Unread || hasPackedStream(readAt(content, 0, packedReach)) || hasHeader(extension, head)
}

// packedReach is how far into a file a packed stream is sought.
const packedReach = 64 << 10

// hasPackedStream looks for the packings that most formats borrow. Noise has a stream that passes zlib's checksum too rarely to matter.
func hasPackedStream(data []byte) bool {
	for _, mark := range unopened {
		if len(mark) >= 6 && !strings.Contains(mark, "\x00\x00") && bytes.Contains(data, []byte(mark)) {
			return true
		}
	}
	for _, mark := range []string{"\x78\x01", "\x78\x5e", "\x78\x9c", "\x78\xda"} {
		tries := 0
		for rest := range after(data, mark) {
			if tries++; tries > maxNames {
				break
			}
			if unpacker, err := zlib.NewReader(io.MultiReader(strings.NewReader(mark), bytes.NewReader(rest))); err == nil {
				if _, err := io.Copy(io.Discard, io.LimitReader(unpacker, budget)); err == nil {
					return true
				}
			}
		}
	}
	return false
}

// hasHeader knows any other format by its header, whose lengths and flags have far more zeros than noise has.
// A file that is called plain data or text has no format, and nor has one that begins with nothing but zeros.
func hasHeader(extension string, head []byte) bool {
	const headerSize, fewestZeros = 64, 7
	header := head[:min(len(head), headerSize)]
	zeros := bytes.Count(header, []byte{0})
	return !slices.Contains([]string{"", ".bin", ".dat", ".txt"}, extension) && zeros >= fewestZeros && zeros < len(header)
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
