// Package manuscript makes a Markdown page of a Word or OpenDocument text.
//
// It cleans nothing. It writes a new text from the elements and properties that it knows, so that whatever it has never heard of
// stays behind. A page has the words and numbers that the document shows, or an Omission quotes the place where it may not.
// See journal/pages-from-documents.md and journal/pages-that-keep-their-words.md.
package manuscript

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/markdown"
	"lanternwick.org/wick/internal/access/metadata"
)

const (
	// MaxFile is the size of the largest document, with its pictures.
	MaxFile = 200e6
	// maxUnpacked bounds the XML that is read of one document. A long novel has a third of that.
	maxUnpacked = 24 << 20
)

// The refusals.
var (
	ErrDamaged  = errors.New("it is damaged, or is no Word or OpenDocument text. Save it again from your word processor")
	ErrLocked   = errors.New("it has a password, or is in Word's old format. Save a copy as .docx or .odt, with no password")
	ErrTooLarge = errors.New("it is too large for one page. Save each chapter as a document of its own")
	ErrEmpty    = errors.New("it has no text that a page could take")
	ErrCovered  = errors.New("it has a box that is drawn over its text, and a page would show the words beneath. Delete those words and the box in a copy")
	ErrAltered  = errors.New("the page would not show your words as they are")
)

// A Page is what is made of a document.
type Page struct {
	Name    string // of its file
	Text    []byte
	LeftOut []Omission
	// Struck are the names of the document's authors that stood in its text or its file's name, and do so no more.
	Struck []string
	// Echoes are single words of such names that are still there, since they may be ordinary words.
	Echoes []string
	// Folders are those on the way to the page that have such a word in their names.
	Folders []string
	// HeldBack is what the page itself would be held back for, such as a first line that begins with "Author:".
	HeldBack string
}

// Takes reports whether a file's name is that of a document which could become a page.
func Takes(name string) bool {
	return slices.Contains([]string{".docx", ".odt"}, strings.ToLower(filepath.Ext(name)))
}

// Convert only reads the file, whose path is given as far as readers will see it. Of the authors whom that names, only those among penNames may be named by the page.
func Convert(path string, file *io.SectionReader, penNames []string) (Page, error) {
	folders, name := filepath.Split(path)
	d, err := read(file)
	if err != nil {
		return Page{}, err
	}
	names := newStriker(slices.Concat(d.authors, metadata.Find(name, file).Authors(), metadata.MemberNames()), penNames)
	page := Page{Name: names.pageName(name), LeftOut: d.list()}
	text, meant := d.markdown(names)
	switch {
	case strings.TrimSpace(meant) == "":
		return Page{}, ErrEmpty
	case len(text) > markdown.MaxSize:
		return Page{}, ErrTooLarge
	}
	if err := readBack(text, meant); err != nil {
		return Page{}, err
	}
	page.Text, page.Folders = text, slices.DeleteFunc(strings.Split(filepath.ToSlash(folders), "/"), names.lacks)
	page.Struck, page.Echoes = slices.Sorted(maps.Keys(names.struck)), slices.Sorted(maps.Keys(names.echoes))
	if found := metadata.Find(page.Name, io.NewSectionReader(bytes.NewReader(text), 0, int64(len(text)))); !found.Within(penNames) {
		page.HeldBack = found.String()
	}
	return page, nil
}

// PageName returns the name that Convert gives the page of a document with some authors. It reads no file.
func PageName(document string, authors []string) string {
	return newStriker(slices.Concat(authors, metadata.MemberNames()), nil).pageName(document)
}

func (s *striker) pageName(document string) string {
	return s.fromFileName(strings.TrimSuffix(document, filepath.Ext(document))) + ".md"
}

// compoundFile starts Word's old format, in which it also wraps a document that has a password.
var compoundFile = []byte{0xd0, 0xcf, 0x11, 0xe0}

func read(file *io.SectionReader) (*document, error) {
	head := make([]byte, len(compoundFile))
	if _, err := file.ReadAt(head, 0); err == nil && bytes.Equal(head, compoundFile) {
		return nil, ErrLocked
	} else if file.Size() > MaxFile {
		return nil, fmt.Errorf("it is over %d MB. Save a copy without its pictures, which a page leaves out anyway", int(MaxFile/1e6))
	}
	packed, err := zip.NewReader(file, file.Size())
	if err != nil {
		return nil, ErrDamaged
	}
	a, d := &archive{Reader: packed, left: maxUnpacked}, &document{omissions: newOmissions(), fonts: fonts{}, room: markdown.MaxSize}
	if a.find("content.xml") != nil {
		readOpenDocument(a, d)
	} else {
		readWord(a, d)
	}
	if a.err == nil && d.room < 0 {
		return nil, ErrTooLarge
	} else if a.err == nil && d.hasCover {
		return nil, ErrCovered
	}
	return d, a.err
}
