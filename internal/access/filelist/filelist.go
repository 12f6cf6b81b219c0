// Package filelist is the format in which a published folder lists its names, sizes and content hashes,
// and the requests by which a mirror copies it. docs/protocol/folders.md describes both.
package filelist

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/url"
	"strconv"
	"strings"

	"lanternwick.org/wick/internal/core/edition"
)

// MirrorFolder is the hidden folder in which a copy keeps its own files.
const MirrorFolder = ".wick-mirror"

// WithheldFront is the empty file that holders keep in place of a front page that cannot be shown, so that the names
// beside it stay hidden. No reader gets it.
const WithheldFront = "index.html-withheld"

// A mirror that has no file yet asks for the list with FirstQuery. The reply then goes on with the
// contents of the First files, which saves a round trip, and its LengthHeader says where they begin.
const (
	FirstQuery   = "first"
	LengthHeader = "Wick-List-Length"

	firstBytes   = 8 << 20
	largestFirst = 1 << 20
	mostFirst    = 4096
)

// First returns the small files at the start of a list.
func First(entries iter.Seq[Entry]) (first []Entry, size int64) {
	for e := range entries {
		if e.Size == 0 || e.Size > largestFirst || e.Pending() {
			continue
		} else if size+e.Size > firstBytes || len(first) == mostFirst {
			break
		}
		first, size = append(first, e), size+e.Size
	}
	return first, size
}

// IsEdition reports whether a text may be stored and sent as an edition.
func IsEdition(text string) bool {
	_, err := hex.DecodeString(text)
	return err == nil && text != "" && len(text) <= 256
}

// The limits of a list. They bound what a site can make a mirror hold.
const (
	MaxEntries = 2_000_000
	MaxBytes   = 256 << 20
	MaxName    = edition.MaxName
	MaxSize    = 1 << 44
)

const (
	heading = "wick-list 1"
	ending  = "end"
	noSum   = "-"
)

// ErrNotAList is the error for an answer that does not even begin like a list.
var ErrNotAList = errors.New("it is no list of files")

// A Sum is the SHA-256 hash of a file's content.
type Sum [sha256.Size]byte

func (s Sum) String() string { return hex.EncodeToString(s[:]) }

// MarshalText implements encoding.TextMarshaler.
func (s Sum) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Sum) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(s)) {
		return fmt.Errorf("a hash has %d digits", len(text))
	}
	_, err := hex.Decode(s[:], text)
	return err
}

// An Entry is one file or folder.
type Entry struct {
	Name string // its path from the top, with slashes; a folder's ends in one
	Size int64
	Sum  Sum // zero for a folder, and for a file that the site has yet to hash
}

// IsFolder reports whether the entry is a folder.
func (e Entry) IsFolder() bool { return strings.HasSuffix(e.Name, "/") }

// Pending reports whether the entry is a file whose hash is not ready.
func (e Entry) Pending() bool { return !e.IsFolder() && e.Sum == Sum{} }

// IsWithheldFront reports whether the entry only stands for a front page.
func (e Entry) IsWithheldFront() bool {
	return e.Size == 0 && strings.TrimRight(e.Name[strings.LastIndexByte(e.Name, '/')+1:], "-") == WithheldFront
}

// String returns the entry's line.
func (e Entry) String() string {
	sum := noSum
	if e.Sum != (Sum{}) {
		sum = e.Sum.String()
	}
	return sum + " " + strconv.FormatInt(e.Size, 10) + " " + Escape(e.Name)
}

// Escape spells a name as the path of a URL does.
func Escape(name string) string { return strings.ReplaceAll(url.PathEscape(name), "%2F", "/") }

// ParseEntry reads a line. It refuses any name that could lead out of a copy or into its hidden files.
func ParseEntry(line string) (e Entry, err error) {
	sum, rest, _ := strings.Cut(line, " ")
	size, name, _ := strings.Cut(rest, " ")
	if sum != noSum {
		if err := e.Sum.UnmarshalText([]byte(sum)); err != nil {
			return e, err
		}
	}
	if e.Size, err = strconv.ParseInt(size, 10, 64); err != nil || e.Size < 0 || e.Size > MaxSize {
		return e, fmt.Errorf("%.30q is no size of up to 16 TiB", size)
	}
	e.Name, err = url.PathUnescape(strings.Clone(name))
	if err != nil || !edition.ValidName(e.Name) {
		return e, fmt.Errorf("%.100q is no name that a folder publishes", name)
	}
	return e, nil
}

// Append writes a list of entries, which must be in the order of their names' bytes.
func Append(list []byte, entries []Entry) []byte {
	list = append(list, heading+"\n"...)
	for _, e := range entries {
		list = append(append(list, e.String()...), '\n')
	}
	return append(list, ending+"\n"...)
}

// Entries goes through a list that Append has written.
func Entries(list []byte) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for line := range bytes.Lines(list) {
			if e, err := ParseEntry(string(line[:len(line)-1])); err == nil && !yield(e) {
				return
			}
		}
	}
}

// Read reads a whole list. Each entry comes after the folder that holds it, and no name comes twice.
func Read(r io.Reader) (entries []Entry, _ error) {
	lines := bufio.NewScanner(r)
	if !lines.Scan() && lines.Err() != nil && !errors.Is(lines.Err(), bufio.ErrTooLong) {
		return nil, lines.Err()
	} else if first := lines.Text(); first != heading && strings.HasPrefix(first, "wick-list ") {
		return nil, fmt.Errorf("it has the format %.20q: upgrade wick", first)
	} else if first != heading {
		return nil, ErrNotAList
	}
	isFolder, previous, size := map[string]bool{"": true}, "", 0
	for lines.Scan() && lines.Err() == nil {
		if lines.Text() == ending {
			return entries, nil
		}
		size += len(lines.Bytes()) + 1
		if size > MaxBytes || len(entries) == MaxEntries {
			return nil, fmt.Errorf("it has more than %d entries or %d MiB", MaxEntries, MaxBytes>>20)
		}
		e, err := ParseEntry(lines.Text())
		name := strings.TrimSuffix(e.Name, "/")
		if _, taken := isFolder[name]; err == nil && (taken || e.Name <= previous || !isFolder[name[:max(0, strings.LastIndexByte(name, '/'))]]) {
			err = fmt.Errorf("%.100q is out of its place", e.Name)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", len(entries)+2, err)
		}
		entries, isFolder[name], previous = append(entries, e), e.IsFolder(), e.Name
	}
	return nil, errors.Join(io.ErrUnexpectedEOF, lines.Err())
}
