package pdftext

import (
	"bytes"
	"cmp"
	"iter"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/korean"
	"golang.org/x/text/encoding/simplifiedchinese"
	"golang.org/x/text/encoding/traditionalchinese"
	wide "golang.org/x/text/encoding/unicode"
)

// unknown stands for a shape whose letters the file does not give.
const unknown = "\ufffd"

// A font says which letters the codes of its shapes stand for.
type font struct {
	width   int               // of a code, in bytes
	letters map[string]string // by code
	// standard is the encoding of a font whose codes are those of a plain text.
	standard encoding.Encoding
}

var utf16 = wide.UTF16(wide.BigEndian, wide.IgnoreBOM)

// standardEncodings are known by a part of their names. The first that matches counts.
var standardEncodings = []struct {
	part string
	encoding.Encoding
}{
	{"UCS2", utf16}, {"UTF16", utf16}, {"UTF8", wide.UTF8}, {"RKSJ", japanese.ShiftJIS}, {"GB", simplifiedchinese.GB18030},
	{"B5", traditionalchinese.Big5}, {"KSC", korean.EUCKR}, {"EUC", japanese.EUCJP},
}

// read yields each code of a text with its letters. A text in no font is taken for one of unknown shapes.
func (f *font) read(shown []byte) iter.Seq2[string, string] {
	if f == nil {
		f = &font{width: 1}
	}
	return func(yield func(string, string) bool) {
		if f.standard != nil {
			letters, _ := f.standard.NewDecoder().Bytes(shown) // it replaces what it cannot read
			yield("", string(letters))
			return
		}
		for all := string(shown); all != ""; {
			code := all[:min(f.width, len(all))]
			letters, known := f.letters[code]
			if all = all[len(code):]; !known {
				letters = unknown
			}
			if !yield(code, letters) {
				return
			}
		}
	}
}

func (d *document) fontOf(object types.Object) *font {
	reference, isShared := object.(types.IndirectRef)
	if known := d.fonts[reference.ObjectNumber]; known != nil && isShared {
		return known
	}
	described := d.dict(object)
	if described == nil {
		return nil
	}
	f := &font{width: 1, letters: map[string]string{}}
	if d.name(described["Subtype"]) == "Type0" {
		f.width = 2
		for _, e := range standardEncodings {
			if f.standard == nil && strings.Contains(d.name(described["Encoding"]), e.part) {
				f.standard = e.Encoding
			}
		}
	} else {
		d.readEncoding(f, described)
	}
	if table, ok := d.resolve(described["ToUnicode"]).(types.StreamDict); ok {
		d.readTable(f, d.unpack(table))
	}
	if isShared {
		d.fonts[reference.ObjectNumber] = f
	}
	return f
}

// learn charges much for an entry, which bounds the memory of all fonts together.
func (d *document) learn(f *font, code []byte, letters string) bool {
	const entryWork, longest = 512, 32
	if f.width == 1 && len(code) == 2 && code[0] == 0 { // as some programs write the codes of one byte
		code = code[1:]
	}
	first, _ := utf8.DecodeRuneInString(letters) // a shape that is part of another has no letters
	if letters != unknown && len(letters) <= longest && (first >= ' ' || unicode.IsSpace(first)) {
		f.letters[string(code)] = letters
	}
	return d.spend(entryWork)
}

// readTable reads the table in which a font gives the letters of its codes: of one code, or of a range by its first or by a list.
func (d *document) readTable(f *font, table []byte) {
	const longestEntry = 256
	var section string
	var codes [][]byte // those of the entry in hand
	var inList bool
	learn := func(code, letters []byte) bool {
		if len(letters) == 1 {
			letters = []byte{0, letters[0]}
		}
		spelt, _ := utf16.NewDecoder().Bytes(letters) // it replaces what it cannot read
		return d.learn(f, code, string(spelt))
	}
	for t := range tokensOf(table) {
		switch {
		case t.kind == operator:
			section, codes = string(t.value), nil
		case t.kind == bracket:
			if inList = string(t.value) == "["; !inList {
				codes = nil
			}
		case len(t.value) > longestEntry && strings.HasPrefix(section, "beginbf"):
			d.fail(ErrTooLarge)
			return
		case t.kind != text, section != "beginbfchar" && section != "beginbfrange":
		case len(codes) == 0, len(codes) == 1 && section == "beginbfrange":
			codes = append(codes, t.value)
		case inList:
			learn(codes[0], t.value)
			increment(codes[0])
		default:
			for learn(codes[0], t.value) && bytes.Compare(codes[0], codes[len(codes)-1]) < 0 {
				increment(codes[0])
				increment(t.value)
			}
			codes = nil
		}
	}
}

func increment(number []byte) {
	for at := len(number) - 1; at >= 0; at-- {
		if number[at]++; number[at] != 0 {
			return
		}
	}
}

var (
	// builtIn is a line of the encoding with which the program of a Type 1 font begins.
	builtIn = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`dup (\d+) ?/(\S+) put`) })
	// texLigatures have their places in TeX's two encodings, which a font need not name.
	texLigatures = map[byte]string{11: "ff", 12: "fi", 13: "fl", 14: "ffi", 15: "ffl", 27: "ff", 28: "fi", 29: "fl", 30: "ffi", 31: "ffl"}
)

// readEncoding reads a font of one byte for each shape, whose shapes have names.
func (d *document) readEncoding(f *font, described types.Dict) {
	changes := d.dict(described["Encoding"])
	base, page := d.name(described["Encoding"])+d.name(changes["BaseEncoding"]), charmap.Windows1252
	if base == "MacRomanEncoding" {
		page = charmap.Macintosh
	}
	descriptor := d.dict(described["FontDescriptor"])
	// A TrueType font that lies in the file and has no encoding numbers its shapes as it likes.
	if base != "" || descriptor["FontFile2"] == nil {
		for code := range 256 {
			d.learn(f, []byte{byte(code)}, cmp.Or(texLigatures[byte(code)], string(page.DecodeByte(byte(code)))))
		}
	}
	if base == "" && !strings.Contains(d.name(described["BaseFont"]), "CM") { // Adobe's standard encoding
		f.letters["\xae"], f.letters["\xaf"] = "fi", "fl"
	} else if base == "" { // older drivers move the first codes of TeX's fonts
		for code := byte(11); code <= 15; code++ {
			f.letters[string([]byte{code + 163})] = texLigatures[code]
		}
	}
	// Only the names of such a font's shapes count. One code is a Latin letter in some of TeX's fonts of bitmaps, and a Greek one in others.
	if d.name(described["Subtype"]) == "Type3" {
		clear(f.letters)
	}
	rename := func(code int, shape string) {
		if letters := lettersOf(shape); letters != "" {
			d.learn(f, []byte{byte(code)}, letters)
		} else if !isNumberOf(shape, code) {
			delete(f.letters, string([]byte{byte(code)}))
		}
	}
	if program, ok := d.resolve(descriptor["FontFile"]).(types.StreamDict); ok && base == "" {
		start, _, _ := bytes.Cut(d.unpack(program), []byte("eexec"))
		for _, line := range builtIn().FindAllSubmatch(start, 256) {
			code, _ := strconv.Atoi(string(line[1])) // the pattern has only digits
			rename(code, string(line[2]))
		}
	}
	differences, _ := d.resolve(changes["Differences"]).(types.Array)
	code := 0
	for _, entry := range differences {
		switch entry := d.resolve(entry).(type) {
		case types.Integer:
			code = entry.Value()
		case types.Name:
			rename(code, entry.Value())
			code++
		}
	}
}
