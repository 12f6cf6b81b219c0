package folder

import (
	"errors"
	"io"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// A Survey is what visitors would get, judged by the rules that answer them.
type Survey struct {
	Files   int
	Bytes   int64
	LeftOut map[LeftOutError][]string // paths from the top, of which folders' end in a slash
}

// Survey goes through all that is published, and shows each file to look.
func (h Handler) Survey(look func(name string, content *io.SectionReader)) (Survey, error) {
	t, err := h.openTree()
	if err != nil {
		return Survey{}, err
	}
	defer t.Close()
	top, err := t.open(t.start, "")
	if err != nil {
		return Survey{}, err
	}
	s := surveyor{Survey{LeftOut: map[LeftOutError][]string{}}, t, look}
	if h.OneFile {
		s.visit(filepath.Base(h.Path), top)
	} else {
		s.visit(".", top)
	}
	return s.Survey, nil
}

type surveyor struct {
	Survey
	tree *tree
	look func(string, *io.SectionReader)
}

func (s *surveyor) visit(name string, found *item) {
	defer found.Close()
	if !found.info.IsDir() {
		s.Files, s.Bytes = s.Files+1, s.Bytes+found.info.Size()
		s.look(name, io.NewSectionReader(found, 0, found.info.Size()))
		return
	}
	entries, err := found.ReadDir(-1)
	if err != nil {
		s.leaveOut(name+"/", err)
	}
	if hasFrontPage(entries) {
		if page, err := s.tree.frontPage(found.place, entries); err != nil {
			s.leaveOut(name+"/", err)
		} else {
			page.Close()
		}
	}
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
	for _, entry := range entries {
		inner := path.Join(name, entry.Name())
		switch child, err := s.tree.child(found.place, entry.Name()); {
		case err != nil && entry.IsDir():
			s.leaveOut(inner+"/", err)
		case err != nil:
			s.leaveOut(inner, err)
		case child.place != filepath.Join(found.place, entry.Name()): // a link to what is counted where it lies
			child.Close()
		default:
			s.visit(inner, child)
		}
	}
}

func (s *surveyor) leaveOut(name string, err error) {
	reason, ok := errors.AsType[LeftOutError](err)
	if !ok {
		reason = ErrUnreadable
	}
	s.LeftOut[reason] = append(s.LeftOut[reason], name)
}
