package metadata

import (
	"archive/tar"
	"archive/zip"
	"compress/gzip"
	"io"
	"slices"
	"strings"
)

const tarMagicAt = 257

// describing matches the parts of a document that hold its properties, comments and tracked changes.
var describing = lazily(`^(docProps/core|meta|content|word/(document|comments))\.xml$|\.opf$`)

// zip reads office documents, e-books and plain archives alike.
func (s *search) zip(content *io.SectionReader) {
	archive, _ := zip.NewReader(content, content.Size()) // it also complains of names, which do not matter here
	if archive == nil {
		return
	}
	telling := slices.DeleteFunc(slices.Clone(archive.File), func(f *zip.File) bool { return !describing().MatchString(f.Name) })
	for i, file := range append(telling, archive.File...) {
		if s.left <= 0 {
			return
		}
		if part, err := file.Open(); err == nil && i < len(telling) {
			s.scan(s.unpack(part, reach))
		} else if err == nil {
			s.inner(file.Name, part, reach)
		}
	}
}

func (s *search) gzip(name string, content *io.SectionReader) {
	if unpacker, err := gzip.NewReader(io.NewSectionReader(content, 0, content.Size())); err == nil {
		s.inner(strings.TrimSuffix(name, ".gz"), unpacker, 4*reach)
	}
}

func (s *search) tar(content *io.SectionReader) {
	archive := tar.NewReader(io.NewSectionReader(content, 0, content.Size()))
	for header, _ := archive.Next(); header != nil && s.left > 0; header, _ = archive.Next() {
		s.inner(header.Name, archive, reach)
	}
}
