package metadata

import (
	"archive/tar"
	"archive/zip"
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/klauspost/compress/zstd"
)

const (
	tarMagicAt = 257
	// zipHeader is the fixed part of what stands before each file in a ZIP.
	zipHeader = 30
	// mostListed bounds a ZIP's directory, which takes several times as much memory. The budget ends after 65,536 files anyway.
	mostListed = 8 << 20
)

// unopened starts the packings that are not read: xz, LZMA, lzip, LZ4, compress, 7z, RAR, CAB, a ZIP in parts,
// FLIF, Apple's lists, LZO, Snappy, LZFSE, ZPAQ, StuffIt and age.
var unopened = []string{
	"\xfd7zXZ\x00", "\x5d\x00\x00\x80\x00", "\x5d\x00\x00\x00\x01", "\x5d\x00\x00\x00\x02", "\x5d\x00\x00\x00\x04",
	"LZIP\x01", "\x04\x22\x4d\x18", "\x1f\x9d\x90",
	"7z\xbc\xaf\x27\x1c", "Rar!\x1a\x07", "MSCF\x00\x00\x00\x00", "PK\x07\x08",
	"FLIF", "bplist00", "\x89LZO\x00", "\xff\x06\x00\x00sNaPpY", "bvx2", "7kSt", "StuffIt", "age-encryption.org/",
}

// zip reads office documents, e-books and plain archives alike.
func (s *search) zip(head []byte, content *io.SectionReader) {
	archive := s.openZIP(content)
	if archive == nil || !listsFirst(archive, head) {
		s.Unread = true
		s.ends(content)
		return
	}
	s.zipped(archive)
}

// zipAtEnd reads a ZIP that follows something else, such as the program that unpacks it.
func (s *search) zipAtEnd(content *io.SectionReader) {
	if archive := s.openZIP(content); archive != nil {
		s.zipped(archive)
	}
}

// openZIP returns nil for what is no ZIP, and for one whose directory is too long to be read.
func (s *search) openZIP(content *io.SectionReader) *zip.Reader {
	listing := &rationed{content, mostListed}
	archive, _ := zip.NewReader(listing, content.Size()) // it also complains of names, which do not matter here
	s.Unread = s.Unread || listing.left < 0
	listing.left = math.MaxInt64
	return archive
}

// rationed gives only so many bytes, from anywhere in a file.
type rationed struct {
	io.ReaderAt
	left int64
}

func (r *rationed) ReadAt(p []byte, at int64) (int, error) {
	if r.left -= int64(len(p)); r.left < 0 {
		return 0, bytes.ErrTooLarge
	}
	return r.ReaderAt.ReadAt(p, at)
}

func (s *search) zipped(archive *zip.Reader) {
	s.comment([]byte(archive.Comment))
	for _, file := range archive.File {
		part, err := file.Open()
		if err != nil || s.spent() {
			s.Unread = true
			continue
		}
		s.inner(file.Name, part)
	}
}

// listsFirst reports whether a ZIP's directory has the file with which the ZIP begins.
// One that is half written has no directory, but may end with that of a ZIP inside it.
func listsFirst(archive *zip.Reader, head []byte) bool {
	const lengthsAt = 26
	first := zipHeader + int64(binary.LittleEndian.Uint16(head[lengthsAt:])) + int64(binary.LittleEndian.Uint16(head[lengthsAt+2:]))
	return slices.ContainsFunc(archive.File, func(file *zip.File) bool {
		at, err := file.DataOffset()
		return err == nil && at == first
	})
}

func (s *search) zstandard(name string, content *io.SectionReader) {
	unpacker, err := zstd.NewReader(fromStart(content), zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true), zstd.WithDecoderMaxWindow(budget))
	if err != nil {
		s.Unread = true
		return
	}
	defer unpacker.Close()
	s.stream(name, unpacker)
}

// stream examines a packing that has one file.
func (s *search) stream(name string, unpacker io.Reader) {
	unpacked := bufio.NewReader(unpacker)
	head, err := unpacked.Peek(headSize)
	s.Unread = s.Unread || err != nil && !errors.Is(err, io.EOF)
	if isTar(head) {
		s.tar(unpacked)
	} else {
		s.inner(name, unpacked)
	}
}

// isTar knows the oldest form, which has no mark, by its header's checksum.
func isTar(head []byte) bool {
	header, _ := tar.NewReader(bytes.NewReader(head)).Next()
	return header != nil || has(head, tarMagicAt, "ustar")
}

func (s *search) tar(content io.Reader) {
	bounded := &io.LimitedReader{R: content, N: 2 * budget} // headers can be of any length too
	for archive := tar.NewReader(bounded); !s.spent(); {
		header, err := archive.Next()
		if header == nil {
			// Only zeros may follow the end, where a second archive could have been appended.
			s.Unread = s.Unread || !errors.Is(err, io.EOF) || len(bytes.Trim(s.unpack(bounded), "\x00")) > 0 || bounded.N == 0
			return
		}
		if header.Uname != "" && header.Uname != "root" { // the account of whoever owned the file
			s.perhaps(header.Uname)
		}
		s.inner(header.Name, archive)
	}
}
