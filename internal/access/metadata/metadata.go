// Package metadata finds what a file says about its author and where it was made, unseen by whoever opens it.
// Finding nothing proves nothing.
package metadata

import (
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"io"
	"iter"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/andybalholm/brotli"

	"lanternwick.org/wick/internal/access/people"
	"lanternwick.org/wick/internal/member/naming"
)

// Edition rises whenever Find learns something new, so that what was remembered of its answers is dropped.
const Edition = 12

const (
	// reach bounds what is read of a file's start and of its end, in the kinds whose metadata lies at one end.
	reach = 1 << 20
	// budget bounds what is unpacked of one file, and maxDepth how many packings are opened one inside another.
	budget   = 64 << 20
	maxDepth = 5
	// headSize is enough to tell a file's kind.
	headSize = 1 << 10
)

// Traces is what a file gives away.
type Traces struct {
	Author, Place bool
	// Perhaps says that no author was found, but there may well be one.
	Perhaps bool
	// Former says that the file has its site's address outside the mesh, which is then among the Names.
	Former bool `json:",omitempty"`
	// Program says that it is the source of a page that a web server would run.
	Program bool `json:",omitempty"`
	// Unread says that nothing was found, but a part could not be examined: it is cut off, damaged, encrypted,
	// packed in an unknown way or too deeply, or too large.
	Unread bool
	// Names has those of the authors that could be read, one on each line.
	Names string
	// Unnamed says that they may not be all.
	Unnamed bool
}

// Authors returns the Names.
func (t Traces) Authors() []string {
	return strings.FieldsFunc(t.Names, func(r rune) bool { return r == '\n' })
}

// OnlyNames reports whether the file gives away its Names and nothing else.
func (t Traces) OnlyNames() bool { return t.Names != "" && !t.Unnamed && !t.Place && !t.Program }

// Within reports whether the file gives away nothing but some names, however those are typed.
func (t Traces) Within(names []string) bool {
	return t == Traces{} || t.OnlyNames() && !slices.ContainsFunc(t.Authors(), func(found string) bool { return !naming.Among(names, found) })
}

func (t Traces) String() string {
	if t.Unread {
		return "perhaps an author or a place, in a part that wick cannot read"
	}
	var told, quoted []string
	for _, name := range t.Authors() {
		quoted = append(quoted, strconv.QuoteToGraphic(name))
	}
	who := ""
	if len(quoted) > 0 && t.Unnamed {
		who = " (" + strings.Join(quoted, ", ") + ", and perhaps others)"
	} else if len(quoted) > 0 {
		who = " (" + strings.Join(quoted, ", ") + ")"
	}
	if t.Place {
		told = append(told, "a place")
	}
	if t.Program {
		told = append(told, "a program's source, with any password in it")
	}
	switch {
	case t.Former && (t.Author || t.Perhaps):
		told = slices.Insert(told, 0, "an author and the site's address outside the mesh"+who)
	case t.Former:
		told = slices.Insert(told, 0, "the site's address outside the mesh"+who)
	case t.Author:
		told = slices.Insert(told, 0, "an author"+who)
	case t.Perhaps:
		told = append(told, "perhaps an author"+who)
	}
	return strings.Join(told, " and ")
}

// Find examines a file by its content. A name can only add to what is looked for.
func Find(name string, content *io.SectionReader) Traces {
	traces, _ := Examine(name, content)
	return traces
}

// Examine is Find, and also tells which sites the file has a secret link to.
func Examine(name string, content *io.SectionReader) (Traces, Sites) {
	s := search{left: budget}
	s.file(name, content)
	s.Names, s.Unnamed = strings.Join(s.names, "\n"), len(s.names) > 0 && (s.Unnamed || s.Unread)
	s.Perhaps = s.Perhaps && !s.Author
	s.Unread = s.Unread && !s.Author && !s.Place && !s.Perhaps && !s.Former && !s.Program
	return s.Traces, Sites(strings.Join(s.sites, ""))
}

type search struct {
	Traces
	names       []string
	sites       []string // sorted addresses
	left, depth int
	member      *people.Names // once it is needed
}

func (s *search) file(name string, content *io.SectionReader) {
	s.memberInText(name) // readers see its path
	extension, head := endingOf(name), readAt(content, 0, headSize)
	switch format, isPicture := pictureFormat(head); {
	case isPicture:
		s.picture(content, format)
	case has(head, 0, "PK\x03\x04") && len(head) > zipHeader:
		s.zip(head, content)
	case has(head, 0, oldOffice...):
		s.perhaps()
		s.ends(content)
	case has(head, 0, "\x1f\x8b\x08"):
		if unpacker, err := gzip.NewReader(fromStart(content)); err != nil {
			s.Unread = true
		} else {
			s.stream(strings.TrimSuffix(name, ".gz"), unpacker)
		}
	case has(head, 0, "BZh") && has(head, 4, "1AY&SY"):
		s.stream(strings.TrimSuffix(name, ".bz2"), bzip2.NewReader(fromStart(content)))
	case has(head, 0, "\x28\xb5\x2f\xfd"):
		s.zstandard(strings.TrimSuffix(name, ".zst"), content)
	case extension == ".br": // Brotli has no mark
		s.stream(name[:len(name)-len(extension)], brotli.NewReader(fromStart(content)))
	case isTar(head):
		s.tar(fromStart(content))
	case has(head, 0, unopened...) || has(head, 0, bigTIFF...) || has(head, 0, unwalked...) || has(head, 60, "BOOKMOBI"):
		s.Unread = true
		s.ends(content)
	case has(head, 0, "AT&TFORM"):
		s.djvu(content)
	case has(head, 4, "ftyp", "moov", "mdat", "wide", "free"):
		s.film(content)
	case has(head, 0, "ID3"):
		s.id3(head, content)
	case has(head, 0, `{\rtf`):
		s.rtf(content)
	case bytes.Contains(head, []byte("%PDF-")) || extension == ".pdf":
		s.pdf(content)
		s.pdfWords(content)
	case has(head, 0, scannedStarts...) || slices.Contains(scannedEndings, extension):
		s.ends(content)
	case !isText(extension, head):
		s.ends(content)
		s.unknown(extension, head, content)
	}
	s.walkTags(head, content)
	if !has(head, 0, "PK\x03\x04") && !isTar(head) {
		s.zipAtEnd(content)
	}
	if isText(extension, head) {
		s.text(name, extension, head, content)
		s.linksInText(content)
	}
}

// endingOf looks past the ending that generators add to a copy of a page's source, as in essay.rst.txt.
func endingOf(name string) string {
	name = strings.ToLower(name)
	if inner := path.Ext(strings.TrimSuffix(name, ".txt")); commentsBy[inner] != nil || slices.Contains(slices.Concat(markdownEndings, pageEndings, dataEndings), inner) {
		return inner
	}
	return path.Ext(name)
}

// Files of these kinds are searched as plain bytes even if they start like a text.
var (
	scannedStarts  = []string{"fLaC", "OggS", "RIFF", "FORM", "\x1a\x45\xdf\xa3", "GIF8", "8BPS", "%!PS"}
	scannedEndings = strings.Fields(".mp4 .m4v .m4a .mov .3gp .mp3")
)

// inner examines a file that is packed in another.
func (s *search) inner(name string, packed io.Reader) {
	data := s.unpack(packed)
	if s.depth == maxDepth {
		s.Unread = true
		return
	}
	s.depth++
	s.file(name, io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))))
	s.depth--
}

// unpack reads a part to its end, or as far as it can: a damaged part still tells what comes before the damage.
func (s *search) unpack(packed io.Reader) []byte {
	data, err := io.ReadAll(io.LimitReader(packed, int64(s.left)))
	s.left -= len(data) + headSize
	s.Unread = s.spent() || s.Unread || err != nil
	return data
}

// spent reports whether the budget has run out, which leaves the rest unread.
func (s *search) spent() bool {
	s.Unread = s.Unread || s.left <= 0
	return s.left <= 0
}

func fromStart(content *io.SectionReader) *io.SectionReader {
	return io.NewSectionReader(content, 0, content.Size())
}

// windows yields all of a file in pieces, with their offsets. They overlap by more than the length of a photograph's tags.
func windows(content *io.SectionReader) iter.Seq2[int64, []byte] {
	const overlap = 128 << 10
	return func(yield func(int64, []byte) bool) {
		for at := int64(0); at < content.Size(); at += reach {
			if data := readAt(content, at, reach+overlap); len(data) == 0 || !yield(at, data) {
				return
			}
		}
	}
}

// after yields what follows each occurrence of a mark.
func after(data []byte, mark string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest, found := data, true; found; {
			if _, rest, found = bytes.Cut(rest, []byte(mark)); found && !yield(rest) {
				return
			}
		}
	}
}

func readAt(content *io.SectionReader, offset, size int64) []byte {
	data := make([]byte, max(0, min(size, content.Size()-offset)))
	n, _ := content.ReadAt(data, offset) // the caller knows of its reader's errors
	return data[:n]
}

// has reports whether data has one of some marks at an offset.
func has(data []byte, offset int, marks ...string) bool {
	return len(data) > offset && slices.ContainsFunc(marks, func(mark string) bool { return bytes.HasPrefix(data[offset:], []byte(mark)) })
}

// lazily waits for the first use, since most routers publish no folder.
func lazily(pattern string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}

// patterns tell an author or a place if one of them matches.
type patterns struct{ authors, places []func() *regexp.Regexp }

func anyOf(sources ...string) (compiled []func() *regexp.Regexp) {
	for _, source := range sources {
		compiled = append(compiled, lazily(source))
	}
	return compiled
}

func (s *search) match(p patterns, data []byte, read nameReader) {
	s.authors(p.authors, data, read)
	s.Place = s.Place || matchesAny(p.places, data)
}

func matchesAny(patterns []func() *regexp.Regexp, data []byte) bool {
	return slices.ContainsFunc(patterns, func(pattern func() *regexp.Regexp) bool { return pattern().Match(data) })
}
