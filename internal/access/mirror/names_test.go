//go:build unix

package mirror

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/folder"
)

func (s *scene) rename(from, to string) {
	must(s, os.Rename(filepath.Join(s.site.Path, from), filepath.Join(s.site.Path, to)))
}

func TestALinkInTheCopyStandsForNoFolder(t *testing.T) {
	s := newScene(t, files{"photos/a": "1", "dropped/b": "2"})
	s.sync(s.mirror())
	for _, name := range []string{"photos", "dropped"} {
		must(t, errors.Join(os.Rename(filepath.Join(s.copy, name), filepath.Join(s.copy, "my "+name)), os.Symlink("my "+name, filepath.Join(s.copy, name))))
	}
	s.drop("dropped")
	s.sync(s.deleting())
	s.expect(files{"photos/a": "1", "my photos/a": "1", "my dropped/b": "2"})
}

func TestAHolderThatCannotShowItsOrderOnlyAdds(t *testing.T) {
	for what, unordered := range map[string]func(*scene){
		"that names no edition": func(s *scene) { s.site = &folder.Handler{Path: s.site.Path, Listed: true} },
		"with another seal": func(s *scene) {
			s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
				if r.URL.RawQuery != "" {
					w.Header().Set(filelist.UnorderedHeader, "1")
				}
				return false
			})
		},
	} {
		s := newScene(t, files{"a": "later", "b": "only"})
		s.name()
		s.sync(s.mirror())
		unordered(s)
		write(t, s.site.Path, files{"c": "added"})
		s.sync(s.deleting())
		for _, setBack := range []func(){func() { write(t, s.site.Path, files{"a": "older"}) }, func() { write(t, s.site.Path, files{"a": "later"}); s.drop("b") }} {
			setBack()
			if _, err := s.deleting().Sync(t.Context()); !errors.Is(err, ErrUnordered) {
				t.Errorf("a holder %s gives %v", what, err)
			}
			s.expect(files{"a": "later", "b": "only", "c": "added"})
		}
		m := s.deleting()
		m.Older = true
		s.sync(m)
		s.expect(files{"a": "later", "c": "added"})
		s.sync(s.deleting())
	}
}

func TestAFileTakesThePlaceOfNestedFolders(t *testing.T) {
	s := newScene(t, files{"notes/1920/may": "old"})
	s.sync(s.mirror())
	s.drop("notes")
	write(t, s.site.Path, files{"notes": "new"})
	s.sync(s.deleting())
	s.expect(files{"notes": "new"})
	s.expectBin("notes/1920/may=old")
}
