// Package metadata finds what a file says about its author and where it was made, unseen by whoever opens it.
// Finding nothing proves nothing.
package metadata

import (
	"bytes"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// Edition rises whenever Find learns something new, so that what was remembered of its answers is dropped.
const Edition = 4

const (
	// reach bounds what is read of a file's start, of its end, and of each packed part. Metadata lies at one end.
	reach = 1 << 20
	// budget bounds what is unpacked of one file, and maxDepth how many packings are opened one inside another.
	budget   = 64 << 20
	maxDepth = 3
	// headSize is enough to tell a file's kind.
	headSize = 1 << 10
)

// Traces is what a file gives away.
type Traces struct {
	Author, Place bool
	// Perhaps says that no author was found, but there may well be one.
	Perhaps bool
}

func (t Traces) String() string {
	var told []string
	if t.Place {
		told = append(told, "a place")
	}
	if t.Author {
		told = slices.Insert(told, 0, "an author")
	} else if t.Perhaps {
		told = append(told, "perhaps an author")
	}
	return strings.Join(told, " and ")
}

// Find examines a file by its content. A name can only add to what is looked for. It passes over whatever
// it cannot make sense of.
func Find(name string, content *io.SectionReader) Traces {
	s := search{left: budget}
	s.file(name, content)
	s.Perhaps = s.Perhaps && !s.Author
	return s.Traces
}

type search struct {
	Traces
	left, depth int
}

func (s *search) file(name string, content *io.SectionReader) {
	extension, head := strings.ToLower(path.Ext(name)), readAt(content, 0, headSize)
	switch format, isPicture := pictureFormat(head); {
	case isPicture:
		s.picture(content, format)
	case has(head, 0, "PK\x03\x04"):
		s.zip(content)
	case has(head, 0, oldOffice...):
		s.Perhaps = true
		s.ends(content)
	case has(head, 0, "\x1f\x8b\x08"):
		s.gzip(name, content)
	case has(head, tarMagicAt, "ustar"):
		s.tar(content)
	case has(head, 4, "ftyp", "moov", "mdat", "wide", "free"):
		s.film(content)
	case has(head, 0, scannedStarts...) || bytes.Contains(head, []byte("%PDF-")) || slices.Contains(scannedEndings, extension):
		s.ends(content)
	}
	if isText(extension, head) {
		s.text(extension, head, content)
	}
}

// inner examines a file that is packed in another, as far as the budget goes.
func (s *search) inner(name string, packed io.Reader, limit int) {
	if s.depth == maxDepth {
		return
	}
	data := s.unpack(packed, limit)
	s.depth++
	s.file(name, io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))))
	s.depth--
}

func (s *search) unpack(packed io.Reader, limit int) []byte {
	data, _ := io.ReadAll(io.LimitReader(packed, int64(min(limit, s.left)))) // a damaged part still tells what comes before the damage
	s.left -= len(data) + headSize
	return data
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

func (s *search) match(p patterns, data []byte) {
	found := func(pattern func() *regexp.Regexp) bool { return pattern().Match(data) }
	s.Author = s.Author || slices.ContainsFunc(p.authors, found)
	s.Place = s.Place || slices.ContainsFunc(p.places, found)
}
