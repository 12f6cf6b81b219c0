package metadata

import (
	"bytes"
	"compress/zlib"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"lanternwick.org/wick/internal/access/pdftext"
)

var (
	// pdfStreams start the streams in which a PDF may pack its objects and its properties, and attached files that say what they are.
	pdfStreams = lazily(`/Type\s*/(ObjStm|Metadata|EmbeddedFile)\b((?s:.{0,1000}?))stream\r?\n`)
	// pdfFiles name the objects that hold attached files, which need not say so themselves.
	pdfFiles     = lazily(`/U?F\s+(\d+)\s+\d+\s+R\b`)
	pdfNumber    = lazily(`(\d+)\s+\d+\s+$`)
	pdfAnyStream = lazily(`\A\s*<<(?s:.*?)>>\s*stream\r?\n`)
	pdfEnd       = lazily(`\A\s+(\d+)\s+%%EOF`)
	// pdfProperty is one that names a program or a standard.
	pdfProperty = lazily(`(?i)\A(?:Producer|CreationDate|ModDate|Trapped|PTEX\.Fullbanner|GTS_PDFX\w*|AAPL:Keywords|PXCViewerInfo)\z`)
	pdfLength   = lazily(`/Length\s+(\d+)\s*[/>]`)
	// pdfAccent is one that TeX draws as a shape of its own, with the spaces around it. A dot or a comma may lie below a letter.
	pdfAccent = lazily(`( *)[*^~\x60¨¯´¸\x{2c6}-\x{2dd}\x{300}-\x{36f}\x{fffd}]+( *)| [.,] `)
)

// pdf reads all of it, since a comment or a photograph may lie anywhere.
func (s *search) pdf(content *io.SectionReader) {
	attached := map[string]bool{}
	objects := func(data []byte) {
		s.properties(data)
		for _, found := range pdfFiles().FindAllSubmatch(data, -1) {
			if !attached[string(found[1])] && !s.spent() {
				attached[string(found[1])], s.left = true, s.left-headSize
			}
		}
	}
	for at, data := range windows(content) {
		objects(data)
		s.embeddedTags(data)
		for _, found := range pdfStreams().FindAllSubmatchIndex(data, -1) {
			if found[0] >= reach || s.spent() { // the next window starts at reach
				break
			}
			dictionary := data[max(0, found[0]-headSize):found[1]]
			dictionary = dictionary[max(0, bytes.LastIndex(dictionary, []byte("obj"))):]
			if has(data, found[2], "EmbeddedFile") {
				s.attachment(content, at+int64(found[1]), dictionary)
			} else if unpacker := s.pdfUnpacker(content, at+int64(found[1]), dictionary); unpacker != nil {
				objects(s.unpack(unpacker))
			}
		}
	}
	if len(attached) > 0 {
		s.unmarkedAttachments(content, attached)
	}
}

// pdfWords reads what a PDF shows, and each text that its objects have. A file without a stream shows no words.
func (s *search) pdfWords(content *io.SectionReader) {
	ends, hasStreams := pdfEnds(content)
	if !hasStreams || s.spent() {
		return
	}
	var texts bytes.Buffer
	search := func() {
		s.shown(texts.String())
		if found := accountsIn(texts.Bytes(), inSource); found != nil {
			s.perhaps(found...)
		}
		texts.Reset()
	}
	err := pdftext.Reader{
		Page: s.shown,
		Text: func(key, text string, isProperty bool) {
			if isProperty && !pdfProperty().MatchString(key) {
				s.property(key, text)
			}
			if texts.WriteString(`"` + text + "\"\n"); texts.Len() > reach {
				search()
			}
		},
	}.Read(content, ends)
	search()
	if s.depth > 0 { // an archive has one budget for all its files
		s.left -= len(ends) * int(min(content.Size(), budget)) / 2
	}
	s.Unread = s.Unread || err != nil
}

// pdfEnds returns where each saved version of a PDF ends. A file that is arranged for the web begins with a part that ends like one.
func pdfEnds(content *io.SectionReader) (ends []int64, hasStreams bool) {
	const endReach = 64
	for at, data := range windows(content) {
		hasStreams = hasStreams || bytes.Contains(data, []byte("stream"))
		for rest := range after(data, "startxref") {
			found, start := pdfEnd().FindSubmatch(rest[:min(len(rest), endReach)]), len(data)-len(rest)
			if found != nil && start < reach && string(found[1]) != "0" && len(ends) < maxFinds {
				ends = append(ends, at+int64(start+len(found[0])))
			}
		}
	}
	return append(ends[:max(0, len(ends)-1)], content.Size()), hasStreams
}

// shown searches text in which a space may stand within a word, and whose scripts all run from left to right.
func (s *search) shown(text string) {
	if len(MemberNames()) > 0 && pdfAccent().MatchString(text) { // the pen's moves around an accent may be within a word, or between two
		s.memberInText(norm.NFKC.String(pdfAccent().ReplaceAllString(text, "")))
		s.memberInText(norm.NFKC.String(pdfAccent().ReplaceAllString(text, "$1$2")))
	}
	text = norm.NFKC.String(text) // which parts ligatures
	s.links([]byte(text))
	s.foldedLinks([]byte(text))
	s.memberInText(text)
	s.memberInText(strings.ReplaceAll(text, " ", ""))
	if strings.ContainsFunc(text, func(r rune) bool { return r >= 0x590 && unicode.In(r, unicode.Hebrew, unicode.Arabic) }) {
		backward := []rune(text)
		slices.Reverse(backward)
		s.memberInText(string(backward))
	}
}

func (s *search) unmarkedAttachments(content *io.SectionReader, attached map[string]bool) {
	const longestNumber = 32
	for at, data := range windows(content) {
		for rest := range after(data, "obj") {
			end := len(data) - len(rest) - len("obj")
			if at > 0 && end < longestNumber || end >= reach+longestNumber || s.spent() { // another window has it whole
				continue
			}
			if number := pdfNumber().FindSubmatch(data[max(0, end-longestNumber):end]); number == nil || !attached[string(number[1])] {
				continue
			}
			object, _, _ := bytes.Cut(rest[:min(len(rest), 4*headSize)], []byte("endobj"))
			if dictionary := pdfAnyStream().Find(object); dictionary != nil && !bytes.Contains(dictionary, []byte("/EmbeddedFile")) {
				s.attachment(content, at+int64(len(data)-len(rest)+len(dictionary)), dictionary)
			}
		}
	}
}

func (s *search) attachment(content *io.SectionReader, start int64, dictionary []byte) {
	if unpacker := s.pdfUnpacker(content, start, dictionary); unpacker != nil {
		s.inner("", unpacker)
	} else if length := pdfLength().FindSubmatch(dictionary); length != nil {
		size, _ := strconv.ParseInt(string(length[1]), 10, 64) // the largest, if it is too large
		s.inner("", io.NewSectionReader(content, start, min(size, content.Size()-start)))
	} else if data, _, whole := bytes.Cut(readAt(content, start, reach), []byte("endstream")); whole { // its length is in another object
		s.inner("", bytes.NewReader(data))
	} else {
		s.Unread = true
	}
}

// pdfUnpacker returns nil for a stream that is not packed, or in a way that is not read.
func (s *search) pdfUnpacker(content *io.SectionReader, start int64, dictionary []byte) io.Reader {
	unpacker, err := zlib.NewReader(io.NewSectionReader(content, start, content.Size()-start))
	if err != nil {
		s.Unread = s.Unread || bytes.Contains(dictionary, []byte("/Filter"))
		return nil
	}
	return unpacker
}
